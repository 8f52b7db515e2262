package io.blipdb.sql.ddl.table;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.blipdb.sql.catalog.AutoIncrementCounter;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.StoredValues;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.ValueSource;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Values;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Decides which stored data of an altered table stays valid. Whatever does not gets a new keyspace, to be filled. */
final class StorageAssignment {
    private final @Nullable Table source;
    private final List<Column> columns;
    private final List<Index> indexes;
    private final IntSupplier idAllocator;
    private final boolean forcesCopy;

    /** The properties that determine the bytes of an index's entries. */
    private record EntryFormat(boolean primary, boolean unique, List<PartFormat> parts) {
        static EntryFormat of(Index index, List<Column> columns) {
            List<PartFormat> parts = index.parts().stream()
                    .map(part -> new PartFormat(
                            columns.get(part.columnPosition()).slot(), part.prefixLength(), part.descending()))
                    .toList();
            return new EntryFormat(index.isPrimary(), index.unique(), parts);
        }
    }

    private record PartFormat(int slot, int prefixLength, boolean descending) {}

    StorageAssignment(
            @Nullable Table source,
            List<Column> columns,
            List<Index> indexes,
            IntSupplier idAllocator,
            boolean forcesCopy) {
        this.forcesCopy = forcesCopy;
        this.source = source;
        this.columns = columns;
        this.indexes = indexes;
        this.idAllocator = idAllocator;
    }

    List<Index> assignKeyspaces() {
        ListMultimap<EntryFormat, Index> predecessors = ArrayListMultimap.create();
        if (source != null && !forcesCopy && !needsRebuild(source)) {
            source.getIndexes().forEach(index -> predecessors.put(EntryFormat.of(index, source.getColumns()), index));
        }
        List<Index> assigned = new ArrayList<>();
        for (Index index : indexes) {
            List<Index> candidates = predecessors.get(EntryFormat.of(index, columns));
            assigned.add(index.withKeyspaceId(
                    candidates.isEmpty()
                            ? idAllocator.getAsInt()
                            : candidates.removeFirst().keyspaceId()));
        }
        return assigned;
    }

    int assignAutoIncrementId(boolean reset) {
        if (source == null || reset) {
            return idAllocator.getAsInt();
        }
        return AutoIncrementCounter.canContinue(source.getColumns(), columns)
                ? source.getDefinition().autoIncrementId()
                : idAllocator.getAsInt();
    }

    private boolean needsRebuild(Table table) {
        return !EntryFormat.of(table.getPrimaryIndex(), table.getColumns())
                        .equals(EntryFormat.of(indexes.getFirst(), columns))
                || columns.stream().anyMatch(new ColumnChanges(table, columns)::needsNewValues);
    }

    /**
     * Returns the final {@code column} with the value of the rows of {@code source} that do not store it. If its stored
     * format changes, every row is rewritten and needs none.
     */
    static Column assignMissingValue(Table source, Column column) {
        for (Column oldColumn : source.getColumns()) {
            if (oldColumn.slot() == column.slot()) {
                boolean storedAlike = isStoredAlike(oldColumn.type(), column.type());
                return column.withSlot(column.slot(), storedAlike ? oldColumn.encodedMissingValue() : null);
            }
        }
        // A primary key can make an added column NOT NULL.
        return column.source().kind() == ValueSource.Kind.NONE && !column.nullable()
                ? column.withSlot(
                        column.slot(),
                        StoredValues.encodeValue(column.type(), Values.getImplicitDefault(column.type())))
                : column;
    }

    /** Returns whether every value of {@code oldType} is valid for {@code newType}, with the same row and key bytes. */
    static boolean isStoredAlike(SqlType oldType, SqlType newType) {
        if (oldType.isInteger() && newType.isInteger()) {
            int widening = newType.kind().compareTo(oldType.kind());
            return oldType.unsigned() == newType.unsigned() ? widening >= 0 : oldType.unsigned() && widening > 0;
        }
        if (oldType.kind() != newType.kind()
                || oldType.collation() != newType.collation()
                || oldType.scale() != newType.scale()
                || oldType.unsigned() != newType.unsigned()) {
            return false;
        }
        return switch (oldType.kind()) {
            case VARCHAR, VARBINARY, TEXT, BLOB -> newType.length() >= oldType.length();
            case ENUM, SET -> Collections.indexOfSubList(newType.members(), oldType.members()) == 0;
            default -> oldType.equals(newType);
        };
    }
}
