package io.blipdb.sql.ddl.online;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.Keys;
import io.blipdb.sql.binder.table.OutdatedValues;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.MigrationFailure;
import io.blipdb.sql.catalog.Progress;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.RulesVersion;
import io.blipdb.sql.catalog.SchemaChange;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.TableDefinition;
import io.blipdb.sql.ddl.edit.CatalogEditor;
import io.blipdb.sql.ddl.edit.CatalogTransactions;
import io.blipdb.sql.ddl.edit.PendingChangeException;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.write.table.MigrationGate;
import java.time.Clock;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the {@link MigrationSteps} that take the tables of earlier releases to the current rules. Each is a schema change,
 * so any node can continue it. One that finds a duplicate, an orphan or another stored value is cancelled like any other,
 * and leaves the rows as they are.
 */
final class TableMigration {
    private static final Logger LOGGER = LoggerFactory.getLogger(TableMigration.class);
    static final Duration RETRY_INTERVAL = Duration.ofHours(6);

    private final CatalogTransactions transactions;
    private final Clock clock;

    TableMigration(CatalogTransactions transactions, Clock clock) {
        this.transactions = transactions;
        this.clock = clock;
    }

    /** Migrates tables until one needs its rows visited, and returns the id of its pending change. */
    OptionalInt startNextChange() {
        for (QualifiedName name : listDueTables(transactions.cache().getLocalCatalog())) {
            try {
                OptionalInt changeId = transactions.executeEdit(editor -> startChange(editor, name));
                if (changeId.isPresent()) {
                    LOGGER.info("Schema change {} migrates table {}", changeId.getAsInt(), name);
                    return changeId;
                }
            } catch (PendingChangeException _) {
                LOGGER.debug("The migration of table {} waits for the change of a related table", name);
            }
        }
        return OptionalInt.empty();
    }

    /** Returns whether an earlier release has started the migration {@code change}, by rules that no longer hold. */
    static boolean isObsolete(SchemaChange change) {
        return change.isMigration()
                && !change.verifiesRules()
                && change.target().rulesVersion() != RulesVersion.RELEASE_0_1;
    }

    /** Leaves the rows and keys of {@code table} as they are, without a pending change. */
    static void recordFailure(CatalogEditor editor, Table table, MigrationFailure failure) {
        // The message can hold a row's values, which do not belong in the log.
        if (failure.hasOutdatedVirtualValue()) {
            LOGGER.warn("Table {} will be copied to compute its virtual columns again", table.getQualifiedName());
        } else if (!failure.isTransient()) {
            LOGGER.warn(
                    "Table {} is not migrated; see performance_schema.blipdb_schema_changes", table.getQualifiedName());
        }
        TableDefinition definition =
                table.getDefinition().withPendingChange(null).withMigrationFailure(failure);
        boolean isMismatch = failure.hasOutdatedVirtualValue() || failure.code() == ErrorCode.TABLE_NEEDS_REBUILD;
        editor.putTable(new Table(
                isMismatch && RulesVersion.MISMATCHED.isBefore(definition.rulesVersion())
                        ? definition.withRulesVersion(RulesVersion.MISMATCHED)
                        : definition));
    }

    /** The tables for which writes wait come first, and otherwise the smaller ones. */
    private List<QualifiedName> listDueTables(Catalog catalog) {
        record Candidate(QualifiedName name, boolean isWritable, long sizeBytes) {}
        return catalog.getTables().stream()
                .filter(table -> isDue(table, catalog))
                .map(table -> new Candidate(
                        table.getQualifiedName(),
                        !restrictsUse(table, catalog),
                        estimateBytes(List.of(table.getPrimaryIndex()))))
                .sorted(Comparator.comparing(Candidate::isWritable).thenComparingLong(Candidate::sizeBytes))
                .map(Candidate::name)
                .toList();
    }

    /** One change at a time bounds the load and the disk space. A restricted table waits only for others of its kind. */
    private boolean isDue(Table table, Catalog catalog) {
        MigrationFailure failure = OutdatedValues.findFailure(table);
        if (!OutdatedValues.awaitsMigration(table)
                || table.getPendingChange() != null
                || (failure != null && clock.millis() - failure.epochMillis() < RETRY_INTERVAL.toMillis())
                || new MigrationSteps(table, catalog).awaitsParent()) {
            return false;
        }
        List<Table> changingTables = catalog.getChangingTables();
        return changingTables.isEmpty()
                || (changingTables.stream()
                                .noneMatch(other ->
                                        requireNonNull(other.getPendingChange()).isMigration()
                                                && restrictsUse(other, catalog))
                        && restrictsUse(table, catalog));
    }

    /** Returns whether writes wait for the migration of {@code table}, or queries cannot use one of its indexes. */
    private static boolean restrictsUse(Table table, Catalog catalog) {
        return MigrationGate.listBlockingTables(table, catalog).contains(table)
                || table.getIndexes().stream()
                        .anyMatch(index -> OutdatedValues.hasOutdatedColumn(table, index.getColumnPositions()));
    }

    private OptionalInt startChange(CatalogEditor editor, QualifiedName name) {
        Catalog catalog = editor.getOriginalCatalog();
        Table table = catalog.findTable(name);
        if (table == null || !isDue(table, catalog)) {
            return OptionalInt.empty();
        }
        try {
            var steps = new MigrationSteps(table, catalog);
            steps.checkExpressions();
            checkDiskHeadroom(steps.listRebuiltIndexes());
            SchemaChange change = steps.createChange(editor::allocateId, clock.millis());
            Table changingTable =
                    new Table(table.getDefinition().withMigrationFailure(null).withPendingChange(change));
            Progress.Phase phase = new ChangePlan(changingTable, catalog).skipEmptyPhases(Progress.Phase.BACKFILL);
            if (phase == Progress.Phase.PUBLISH) {
                editor.putTable(new Table(change.target()));
                return OptionalInt.empty();
            }
            editor.putTable(changingTable);
            Progress.startPhase(phase, 0).writeTo(editor.getTransaction(), change.id());
            return OptionalInt.of(change.id());
        } catch (SqlException error) {
            recordFailure(editor, table, MigrationFailure.of(error, clock.millis()));
            return OptionalInt.empty();
        }
    }

    /** Nobody asked for the migration at this time, so it must not use up the space that clients' writes need. */
    private void checkDiskHeadroom(List<Index> rebuiltIndexes) {
        long requiredBytes = estimateBytes(rebuiltIndexes) * 3 / 2;
        if (requiredBytes > 0 && requiredBytes > transactions.manager().getClusterDiskHeadroomBytes()) {
            throw SqlException.withMessage(
                    ErrorCode.RECORD_FILE_FULL,
                    "The migration needs %d MiB of disk headroom on every member".formatted(requiredBytes >> 20));
        }
    }

    private long estimateBytes(List<Index> indexes) {
        return indexes.stream()
                .mapToLong(index -> transactions
                        .manager()
                        .estimateRange(
                                Keys.getKeyspaceStart(index.keyspaceId()), Keys.getKeyspaceEnd(index.keyspaceId()))
                        .sizeBytes())
                .sum();
    }
}
