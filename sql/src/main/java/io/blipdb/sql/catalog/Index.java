package io.blipdb.sql.catalog;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;

/**
 * A complete index, stored in its own keyspace. The primary index holds the rows.
 *
 * @param visible whether the planner may choose the index; writes maintain it either way
 * @param implicit whether the index was created for a foreign key, so that a declared index may replace it
 * @param formerKeyspaceIds its keyspaces before the table copies of release 0.3.0, which alone writes them. They stay until
 *     ALTER TABLE replaces the index, because a follower's fingerprint of an interrupted change covers them.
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

    public Index {
        parts = List.copyOf(parts);
        formerKeyspaceIds = List.copyOf(requireNonNullElse(formerKeyspaceIds, List.of()));
    }

    public boolean isPrimary() {
        return name.equals(PRIMARY_NAME);
    }

    public Index withKeyspaceId(int newKeyspaceId) {
        return new Index(name, newKeyspaceId, unique, parts, visible, implicit, comment, List.of());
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
