package io.blipdb.sql.ddl.online;

import static java.util.Objects.requireNonNull;

import io.blipdb.group.VersionRange;
import io.blipdb.replication.Keys;
import io.blipdb.sql.binder.table.CollationVersions;
import io.blipdb.sql.binder.table.OutdatedValues;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.MigrationFailure;
import io.blipdb.sql.catalog.Progress;
import io.blipdb.sql.catalog.SchemaChange;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.TableDefinition;
import io.blipdb.sql.ddl.edit.CatalogEditor;
import io.blipdb.sql.ddl.edit.CatalogTransactions;
import io.blipdb.sql.type.CollationVersion;
import java.time.Clock;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the schema changes that take tables from {@link CollationVersion#VERSION_1} to version 2, one group of
 * {@linkplain CollationVersions#listGroups linked tables} at a time. A table's comparisons and keys switch together
 * when its change is published. If version 2 would make two rows duplicates, separate a row from its parent or fail a
 * check, the change is cancelled like any other, so the group stays whole at version 1.
 */
final class CollationMigration {
    private static final Logger LOGGER = LoggerFactory.getLogger(CollationMigration.class);
    static final Duration RETRY_INTERVAL = Duration.ofHours(6);

    private final CatalogTransactions transactions;
    private final Clock clock;

    CollationMigration(CatalogTransactions transactions, Clock clock) {
        this.transactions = transactions;
        this.clock = clock;
    }

    /** Migrates groups until one needs its rows visited, and returns the group id of its pending changes. */
    OptionalInt startNextGroup() {
        if (!transactions.manager().hasReachedVersion3()
                || listDueGroups(transactions.cache().getLocalCatalog()).isEmpty()) {
            return OptionalInt.empty();
        }
        OptionalInt groupId = transactions.executeEdit(editor -> {
            for (List<Table> group : listDueGroups(editor.getOriginalCatalog())) {
                OptionalInt startedId = startGroup(editor, group);
                if (startedId.isPresent()) {
                    return startedId;
                }
            }
            return OptionalInt.empty();
        });
        groupId.ifPresent(id -> LOGGER.info("Schema change {} rebuilds keys for collation version 2", id));
        return groupId;
    }

    /** Waiting for all other changes bounds the load, and the disk space of the new keyspaces. */
    private List<List<Table>> listDueGroups(Catalog catalog) {
        return catalog.getChangingTables().isEmpty()
                ? CollationVersions.listGroups(catalog).stream()
                        .filter(group -> group.stream().anyMatch(this::isDue))
                        .toList()
                : List.of();
    }

    /** Leaves {@code table} at version 1, without a pending change. */
    static void recordFailure(CatalogEditor editor, Table table, MigrationFailure failure) {
        // The message can hold a row's values, which do not belong in the log.
        LOGGER.warn(
                "Table {} keeps the collations of release 0.1.0; see performance_schema.blipdb_schema_changes",
                table.getQualifiedName());
        editor.putTable(new Table(table.getDefinition().withPendingChange(null).withMigrationFailure(failure)));
    }

    /** Nobody asked for the migration at this time, so it must not use up the space that clients' writes need. */
    private long estimateRequiredBytes(Table table) {
        long rebuiltBytes = listRebuiltIndexes(table).stream()
                .mapToLong(index -> transactions
                        .manager()
                        .estimateRange(
                                Keys.getKeyspaceStart(index.keyspaceId()), Keys.getKeyspaceEnd(index.keyspaceId()))
                        .sizeBytes())
                .sum();
        return rebuiltBytes + rebuiltBytes / 2;
    }

    private boolean isDue(Table table) {
        MigrationFailure failure = table.getDefinition().migrationFailure();
        if (table.getDefinition().collationVersion() != CollationVersion.VERSION_1 && !recomputesCaseMapping()) {
            return false;
        }
        return failure == null || clock.millis() - failure.epochMillis() >= RETRY_INTERVAL.toMillis();
    }

    /** Any node may continue a migration, and one of release 0.2.0 keeps old results of UPPER and LOWER. */
    private boolean recomputesCaseMapping() {
        return transactions.manager().getClusterVersion() >= VersionRange.VERSION_4;
    }

    private OptionalInt startGroup(CatalogEditor editor, List<Table> group) {
        long requiredBytes =
                group.stream().mapToLong(this::estimateRequiredBytes).sum();
        if (requiredBytes > 0 && requiredBytes > transactions.manager().getClusterDiskHeadroomBytes()) {
            String message =
                    "The migration needs %d MiB of disk headroom on every member".formatted(requiredBytes >> 20);
            group.forEach(table -> recordFailure(editor, table, new MigrationFailure(message, clock.millis())));
            return OptionalInt.empty();
        }
        int groupId = editor.allocateId();
        List<Table> changingTables = new ArrayList<>();
        for (Table table : group) {
            var change = new SchemaChange(
                    editor.allocateId(),
                    createTarget(table, editor).withCurrentCaseMapping(recomputesCaseMapping()),
                    table.getQualifiedName(),
                    ZoneOffset.UTC.getId(),
                    clock.millis(),
                    List.of(),
                    false,
                    groupId,
                    null,
                    null,
                    null,
                    null);
            changingTables.add(
                    new Table(table.getDefinition().withMigrationFailure(null).withPendingChange(change)));
        }
        boolean isComplete =
                changingTables.stream().allMatch(table -> findFirstPhase(table, editor) == Progress.Phase.PUBLISH);
        for (Table table : changingTables) {
            SchemaChange change = requireNonNull(table.getPendingChange());
            if (isComplete) {
                editor.putTable(new Table(change.target()));
            } else {
                editor.putTable(table);
                Progress.startPhase(findFirstPhase(table, editor), 0).writeTo(editor.getTransaction(), change.id());
            }
        }
        return isComplete ? OptionalInt.empty() : OptionalInt.of(groupId);
    }

    private static Progress.Phase findFirstPhase(Table changingTable, CatalogEditor editor) {
        return new ChangePlan(changingTable, editor.getOriginalCatalog()).skipEmptyPhases(Progress.Phase.BACKFILL);
    }

    private TableDefinition createTarget(Table table, CatalogEditor editor) {
        List<Index> rebuiltIndexes = listRebuiltIndexes(table);
        List<Index> indexes = new ArrayList<>(table.getIndexes());
        indexes.replaceAll(index -> rebuiltIndexes.contains(index)
                ? index.withKeyspaceId(editor.allocateId()).withPredecessor(index)
                : index);
        List<Column> columns = new ArrayList<>(table.getDefinition().columns());
        if (transactions.manager().getClusterVersion() >= VersionRange.VERSION_4) {
            columns.replaceAll(column -> OutdatedValues.getsCurrentRules(column, table)
                    ? column.withSource(column.source().withCurrentRules(true))
                    : column);
        }
        return table.getDefinition().withColumns(columns).withCollationVersion(CollationVersion.VERSION_2, indexes);
    }

    /** Rows are copied only if their primary key or a generated value can change. */
    private static List<Index> listRebuiltIndexes(Table table) {
        boolean copiesRows = hasVersionedKeys(table, table.getPrimaryIndex())
                || table.getColumns().stream()
                        .anyMatch(column -> OutdatedValues.isRecomputedByMigration(column, table));
        return table.getIndexes().stream()
                .filter(index -> copiesRows || hasVersionedKeys(table, index))
                .toList();
    }

    /** The key of an ENUM or SET value is its number. */
    private static boolean hasVersionedKeys(Table table, Index index) {
        return index.getColumnPositions().stream()
                .map(table.getColumns()::get)
                .map(Column::type)
                .anyMatch(type -> type.collation().isSuperseded() && !type.hasMembers());
    }
}
