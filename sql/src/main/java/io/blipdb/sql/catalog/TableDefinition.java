package io.blipdb.sql.catalog;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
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
 * @param collationVersion absent in the records of release 0.1.0
 * @param rulesVersion derived for the records of releases up to 0.3.0
 * @param declaredStorage absent in the records of releases up to 0.2.0, which tell only of RANGE and LIST partitions
 * @param triggers in the order in which those of one event fire; absent if there are none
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
        RulesVersion rulesVersion,
        DeclaredStorage declaredStorage,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Trigger> triggers) {
    public TableDefinition {
        triggers = List.copyOf(requireNonNullElse(triggers, List.of()));
        collationVersion = requireNonNullElse(collationVersion, CollationVersion.VERSION_1);
        rulesVersion = requireNonNullElse(rulesVersion, deriveRulesVersion(collationVersion, columns));
        columns = List.copyOf(columns);
        indexes = List.copyOf(indexes);
        foreignKeys = List.copyOf(foreignKeys);
        checks = List.copyOf(checks);
        declaredStorage = requireNonNullElse(
                declaredStorage,
                DeclaredStorage.DEFAULT.withPartitioning(!checks.stream().allMatch(CheckConstraint::isDeclared)));
    }

    public TableDefinition withPendingChange(@Nullable SchemaChange change) {
        return withState(indexes, change, collationVersion, migrationFailure, rulesVersion);
    }

    public TableDefinition withMigrationFailure(@Nullable MigrationFailure failure) {
        return withState(indexes, pendingChange, collationVersion, failure, rulesVersion);
    }

    /** {@code newIndexes} must have empty keyspaces wherever the current collations change the keys. */
    public TableDefinition withCurrentKeys(List<Index> newIndexes) {
        return withState(newIndexes, pendingChange, CollationVersion.VERSION_2, null, rulesVersion);
    }

    public TableDefinition withRulesVersion(RulesVersion version) {
        return withState(indexes, pendingChange, collationVersion, migrationFailure, version);
    }

    public TableDefinition withColumns(List<Column> newColumns) {
        return withContents(newColumns, triggers, autoIncrementId);
    }

    public TableDefinition withTriggers(List<Trigger> newTriggers) {
        return withContents(columns, newTriggers, autoIncrementId);
    }

    public TableDefinition withAutoIncrementId(int newAutoIncrementId) {
        return withContents(columns, triggers, newAutoIncrementId);
    }

    private TableDefinition withContents(List<Column> newColumns, List<Trigger> newTriggers, int newAutoIncrementId) {
        return new TableDefinition(
                name,
                newColumns,
                indexes,
                foreignKeys,
                checks,
                collation,
                comment,
                nextSlot,
                newAutoIncrementId,
                creationEpochSecond,
                pendingChange,
                collationVersion,
                migrationFailure,
                rulesVersion,
                declaredStorage,
                newTriggers);
    }

    private TableDefinition withState(
            List<Index> newIndexes,
            @Nullable SchemaChange change,
            CollationVersion version,
            @Nullable MigrationFailure failure,
            RulesVersion newRulesVersion) {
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
                newRulesVersion,
                declaredStorage,
                triggers);
    }

    private static RulesVersion deriveRulesVersion(CollationVersion collationVersion, List<Column> columns) {
        if (collationVersion == CollationVersion.VERSION_1) {
            return RulesVersion.RELEASE_0_1;
        }
        return columns.stream()
                        .filter(Column::isGenerated)
                        .allMatch(column -> Boolean.TRUE.equals(column.source().hasCurrentRules()))
                ? RulesVersion.RELEASE_0_3
                : RulesVersion.RELEASE_0_2;
    }
}
