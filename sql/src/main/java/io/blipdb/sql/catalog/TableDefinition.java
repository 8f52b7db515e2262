package io.blipdb.sql.catalog;

import static java.util.Objects.requireNonNullElse;

import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.CollationVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a {@link Table}.
 *
 * @param indexes the primary index first
 * @param nextSlot the slot of the next column to be added
 * @param autoIncrementId identifies the AUTO_INCREMENT counter; a new id invalidates the blocks that nodes have
 *     reserved
 * @param collationVersion the version of the collations of {@code columns}; absent in the records of release 0.1.0
 * @param hasCurrentCaseMapping true if no virtual column holds a result of release 0.1.0's UPPER or LOWER, which the
 *     migration of release 0.2.0 could keep; absent in the records of both
 * @param declaredStorage absent in the records of both too, which tell only of RANGE and LIST partitions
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
        @Nullable SchemaChange pendingChange,
        CollationVersion collationVersion,
        @Nullable MigrationFailure migrationFailure,
        @Nullable Boolean hasCurrentCaseMapping,
        DeclaredStorage declaredStorage) {

    public TableDefinition {
        CollationVersion version = requireNonNullElse(collationVersion, CollationVersion.VERSION_1);
        collationVersion = version;
        columns = columns.stream()
                .map(column -> column.atCollationVersion(version))
                .toList();
        indexes = List.copyOf(indexes);
        foreignKeys = List.copyOf(foreignKeys);
        checks = List.copyOf(checks);
        declaredStorage = requireNonNullElse(
                declaredStorage,
                DeclaredStorage.DEFAULT.withPartitioning(!checks.stream().allMatch(CheckConstraint::isDeclared)));
    }

    public TableDefinition withPendingChange(@Nullable SchemaChange change) {
        return withState(indexes, change, collationVersion, migrationFailure, hasCurrentCaseMapping);
    }

    public TableDefinition withMigrationFailure(@Nullable MigrationFailure failure) {
        return withState(indexes, pendingChange, collationVersion, failure, hasCurrentCaseMapping);
    }

    /** {@code newIndexes} must have empty keyspaces wherever {@code version} changes the keys. */
    public TableDefinition withCollationVersion(CollationVersion version, List<Index> newIndexes) {
        return withState(newIndexes, pendingChange, version, null, hasCurrentCaseMapping);
    }

    public TableDefinition withCurrentCaseMapping(boolean isCurrent) {
        return withState(indexes, pendingChange, collationVersion, migrationFailure, isCurrent);
    }

    public TableDefinition withColumns(List<Column> newColumns) {
        return new TableDefinition(
                name,
                newColumns,
                indexes,
                foreignKeys,
                checks,
                collation,
                comment,
                nextSlot,
                autoIncrementId,
                creationEpochSecond,
                pendingChange,
                collationVersion,
                migrationFailure,
                hasCurrentCaseMapping,
                declaredStorage);
    }

    private TableDefinition withState(
            List<Index> newIndexes,
            @Nullable SchemaChange change,
            CollationVersion version,
            @Nullable MigrationFailure failure,
            @Nullable Boolean isCaseMappingCurrent) {
        return new TableDefinition(
                name,
                columns,
                newIndexes,
                foreignKeys,
                checks,
                collation,
                comment,
                nextSlot,
                autoIncrementId,
                creationEpochSecond,
                change,
                version,
                failure,
                isCaseMappingCurrent,
                declaredStorage);
    }
}
