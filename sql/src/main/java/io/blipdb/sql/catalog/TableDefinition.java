package io.blipdb.sql.catalog;

import io.blipdb.sql.type.Collation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a {@link Table}.
 *
 * @param indexes the primary index first
 * @param nextSlot the slot of the next column to be added
 * @param autoIncrementId identifies the AUTO_INCREMENT counter; a new id invalidates the blocks that nodes have
 *     reserved
 */
public record TableDefinition(
        QualifiedName name,
        List<Column> columns,
        List<Index> indexes,
        List<ForeignKey> foreignKeys,
        List<CheckConstraint> checks,
        Collation collation,
        String comment,
        int nextSlot,
        int autoIncrementId,
        long creationEpochSecond,
        @Nullable SchemaChange pendingChange) {

    public TableDefinition {
        columns = List.copyOf(columns);
        indexes = List.copyOf(indexes);
        foreignKeys = List.copyOf(foreignKeys);
        checks = List.copyOf(checks);
    }

    public TableDefinition withPendingChange(@Nullable SchemaChange change) {
        return new TableDefinition(
                name,
                columns,
                indexes,
                foreignKeys,
                checks,
                collation,
                comment,
                nextSlot,
                autoIncrementId,
                creationEpochSecond,
                change);
    }
}
