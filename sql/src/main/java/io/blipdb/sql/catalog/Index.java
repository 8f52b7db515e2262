package io.blipdb.sql.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A complete index, stored in its own keyspace. The primary index holds the rows.
 *
 * @param visible whether the planner may choose the index; writes maintain it either way
 * @param implicit whether the index was created for a foreign key, so that a declared index may replace it
 * @param formerKeyspaceIds its keyspaces before the latest table copies, newest first, in which open transactions may
 *     still hold locks; absent in the records of earlier releases
 */
public record Index(
        String name,
        int keyspaceId,
        boolean unique,
        List<IndexPart> parts,
        boolean visible,
        boolean implicit,
        String comment,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> formerKeyspaceIds) {
    public static final String PRIMARY_NAME = "PRIMARY";

    /** Bounds the record of a table that is copied often. */
    private static final int MAX_FORMER_KEYSPACE_COUNT = 16;

    public Index {
        parts = List.copyOf(parts);
        formerKeyspaceIds = List.copyOf(Objects.requireNonNullElse(formerKeyspaceIds, List.of()));
    }

    public Index(
            String name,
            int keyspaceId,
            boolean unique,
            List<IndexPart> parts,
            boolean visible,
            boolean implicit,
            String comment) {
        this(name, keyspaceId, unique, parts, visible, implicit, comment, List.of());
    }

    public boolean isPrimary() {
        return name.equals(PRIMARY_NAME);
    }

    public Index withKeyspaceId(int newKeyspaceId) {
        return new Index(name, newKeyspaceId, unique, parts, visible, implicit, comment);
    }

    /** Returns this index as the replacement of {@code predecessor}, whose locks continue to exclude. */
    public Index withPredecessor(Index predecessor) {
        List<Integer> formerIds = predecessor.listLockKeyspaceIds().stream()
                .filter(id -> id != keyspaceId)
                .limit(MAX_FORMER_KEYSPACE_COUNT)
                .toList();
        return new Index(name, keyspaceId, unique, parts, visible, implicit, comment, formerIds);
    }

    /** Returns the keyspaces in which transactions may hold locks on its keys. */
    public List<Integer> listLockKeyspaceIds() {
        return Stream.concat(Stream.of(keyspaceId), formerKeyspaceIds.stream()).toList();
    }

    public List<Integer> getColumnPositions() {
        return parts.stream().map(IndexPart::columnPosition).toList();
    }

    /** Returns whether the leading parts are exactly {@code columnPositions}, each without a prefix length. */
    public boolean startsWithColumns(List<Integer> columnPositions) {
        return parts.stream()
                .limit(columnPositions.size())
                .filter(part -> part.prefixLength() == 0)
                .map(IndexPart::columnPosition)
                .toList()
                .equals(columnPositions);
    }
}
