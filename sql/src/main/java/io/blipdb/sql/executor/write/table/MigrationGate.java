package io.blipdb.sql.executor.write.table;

import com.google.common.base.Stopwatch;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.binder.table.OutdatedValues;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.catalog.MigrationFailure;
import io.blipdb.sql.catalog.ResolvedForeignKey;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.TableDefinition;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.parser.tree.VariableScope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds back the writes of a table while its unique and foreign keys cannot be enforced by the current rules. */
public final class MigrationGate {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final List<Table> blockingTables;
    private final TransactionManager manager;

    private MigrationGate(List<Table> blockingTables, TransactionManager manager) {
        this.blockingTables = blockingTables;
        this.manager = manager;
    }

    /** Returns null if {@code table} can be written. */
    static @Nullable MigrationGate findGate(Table table, WriterPlanningContext context) {
        List<Table> blockingTables = listBlockingTables(table, context.getCatalog());
        return blockingTables.isEmpty() ? null : new MigrationGate(blockingTables, context.getTransactionManager());
    }

    /** Returns those of {@code table}, its parents and its children whose migration its writes need. */
    public static List<Table> listBlockingTables(Table table, Catalog catalog) {
        List<Table> tables = new ArrayList<>();
        if (OutdatedValues.hasOutdatedKeys(table)
                || table.getIndexes().stream()
                        .anyMatch(index -> index.unique() && OutdatedValues.mayHaveDuplicates(table, index))) {
            tables.add(table);
        }
        Stream.concat(catalog.getOutgoingForeignKeys(table).stream(), catalog.getIncomingForeignKeys(table).stream())
                .forEach(key -> {
                    if (OutdatedValues.mayHaveOrphans(key.child().table(), key.definition())) {
                        tables.add(key.child().table());
                    }
                    Stream.of(key.child(), key.parent())
                            .filter(Objects::nonNull)
                            .filter(MigrationGate::isOutdated)
                            .forEach(side -> tables.add(side.table()));
                });
        return tables;
    }

    private static boolean isOutdated(ResolvedForeignKey.Side side) {
        return OutdatedValues.hasOutdatedKeys(side.table(), side.index().getIndex())
                || OutdatedValues.hasOutdatedColumn(side.table(), side.columnPositions());
    }

    /**
     * Waits until a migration has advanced, and returns the conflict that repeats the transaction on the new definitions.
     * The transaction may hold locks that the migration waits for, so {@code innodb_lock_wait_timeout} applies.
     */
    RuntimeException awaitMigration(StatementContext statement) {
        Object timeoutSeconds = statement
                .getSession()
                .getSystemVariable(VariableScope.SESSION, "innodb_lock_wait_timeout")
                .value();
        Duration timeout = Duration.ofSeconds((Long) Objects.requireNonNull(timeoutSeconds));
        statement.requireWorkerThread();
        Stopwatch stopwatch = Stopwatch.createStarted(manager.getLockWaitTicker());
        while (isStillBlocked()) {
            for (Table table : blockingTables) {
                MigrationFailure failure = OutdatedValues.findFailure(table);
                if (failure != null) {
                    return SqlException.unsupported(
                            "this write until table %s is repaired, whose migration has failed; %s"
                                    .formatted(
                                            table.getQualifiedName(), "see performance_schema.blipdb_schema_changes"));
                }
            }
            if (stopwatch.elapsed().compareTo(timeout) >= 0) {
                return SqlException.withMessage(
                        ErrorCode.LOCK_WAIT_TIMEOUT,
                        "Lock wait timeout exceeded; table %s is being migrated"
                                .formatted(blockingTables.getFirst().getQualifiedName()));
            }
            statement.getSession().sleep(POLL_INTERVAL);
        }
        return new TransactionException(TransactionException.Reason.CONFLICT, "A migration has changed the table");
    }

    /**
     * The start of a migration step changes nothing for writers, so only its outcome and other DDL count. A writer also sleeps
     * through the steps of release 0.1.0: a second replay would lock rows, and the next step would wait for those locks.
     */
    private boolean isStillBlocked() {
        boolean areUnchanged = true;
        boolean hasRemainingStep = false;
        try (Transaction snapshot = manager.beginLocalRead()) {
            for (Table table : blockingTables) {
                byte[] stored = snapshot.getUncertified(table.getDescriptorKey());
                if (stored == null) {
                    return false;
                }
                Table current = new Table(CatalogCodec.decodeRecord(stored, TableDefinition.class));
                if (!Arrays.equals(encodeState(current.getDefinition()), encodeState(table.getDefinition()))) {
                    if (OutdatedValues.findFailure(current) != null) {
                        return false;
                    }
                    areUnchanged = false;
                }
                hasRemainingStep |= OutdatedValues.hasOutdatedKeys(current)
                        || current.getForeignKeys().stream()
                                .anyMatch(key -> OutdatedValues.mayHaveOrphans(current, key));
            }
        }
        return areUnchanged || hasRemainingStep;
    }

    private static byte[] encodeState(TableDefinition definition) {
        return CatalogCodec.encodeRecord(definition.withPendingChange(null));
    }
}
