package io.blipdb.sql.ddl.online;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.sql.catalog.AutoIncrementCounter;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.CatalogKeys;
import io.blipdb.sql.catalog.IndexLayout;
import io.blipdb.sql.catalog.Progress;
import io.blipdb.sql.catalog.SchemaChange;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.TableDefinition;
import io.blipdb.sql.ddl.edit.CatalogEditor;
import io.blipdb.sql.ddl.edit.CatalogTransactions;
import io.blipdb.sql.ddl.edit.TableEdits;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.codec.KeyPart;
import io.blipdb.sql.type.codec.KeyReader;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Starts schema changes, and executes them for the session that waits for the outcome. */
public final class SchemaChanges {
    private SchemaChanges() {}

    /**
     * Records {@code change} as pending if it visits rows or lowers the AUTO_INCREMENT counter. Otherwise applies it at once, and
     * returns false.
     */
    public static boolean startChange(CatalogEditor editor, Table table, SchemaChange change) {
        Table changingTable = new Table(table.getDefinition().withPendingChange(change));
        new TableEdits(editor).validateTable(new Table(change.target()));
        Progress.Phase phase = findFirstPhase(editor, table, change);
        if (phase == Progress.Phase.PUBLISH
                && !(SchemaChange.replacesCounter(changingTable)
                        && lowersCounter(editor.getTransaction(), table, new Table(change.target())))) {
            publishTarget(editor, table, new Table(change.target()), change);
            return false;
        }
        if (change.tableLock() != null) {
            editor.lockTable(table);
        }
        editor.putTable(changingTable);
        editor.setLoggedStatement(null);
        Progress.startPhase(phase, 0).writeTo(editor.getTransaction(), change.id());
        return true;
    }

    public static boolean visitsRows(CatalogEditor editor, Table table, SchemaChange change) {
        return findFirstPhase(editor, table, change) != Progress.Phase.PUBLISH;
    }

    private static Progress.Phase findFirstPhase(CatalogEditor editor, Table table, SchemaChange change) {
        return new ChangePlan(new Table(table.getDefinition().withPendingChange(change)), editor.getOriginalCatalog())
                .skipEmptyPhases(Progress.Phase.BACKFILL);
    }

    /**
     * Executes a pending change and returns the number of rows that it has visited, or throws its error.
     *
     * @param interruptCheck runs between batches; if it throws an {@link SqlException}, the change is cancelled
     */
    @CanIgnoreReturnValue
    public static long finishChange(
            CatalogTransactions transactions, int changeId, LoadProbe loadProbe, Runnable interruptCheck) {
        var runner = new SchemaChangeRunner(transactions, changeId, loadProbe);
        Progress remainder;
        try {
            executeSteps(runner, interruptCheck);
            remainder = transactions
                    .manager()
                    .<@Nullable Progress>executeBlocking(transaction ->
                            removeProgress(transaction, transactions.cache().getCatalog(transaction), changeId));
        } catch (TransactionException failure) {
            // Another node will finish the change, so an error that implies a rollback would be false.
            throw new TransactionException(
                    TransactionException.Reason.OUTCOME_UNKNOWN,
                    "The schema change continues without this session: " + failure.getMessage());
        }
        if (remainder != null) {
            // A change that left its progress without a failure was cancelled by DROP TABLE.
            Progress.Failure failure = remainder.failure();
            throw failure == null ? new SqlException(ErrorCode.QUERY_INTERRUPTED) : failure.toException();
        }
        return runner.getVisitedRowCount();
    }

    static void publishTarget(CatalogEditor editor, Table table, Table target, SchemaChange change) {
        lockChangedKeys(editor, table, target);
        if (target.getDefinition().autoIncrementId() != table.getDefinition().autoIncrementId()) {
            initializeCounter(editor, table, target, change);
        }
        new TableEdits(editor).publishTable(target, change.newName());
        editor.setLoggedStatement(change.loggedStatement());
    }

    /** A lock names a key by its keyspace and bytes, so it would not exclude through the new keys of {@code target}. */
    static void lockChangedKeys(CatalogEditor editor, Table table, Table target) {
        if (!Set.copyOf(table.listKeyspaceIds()).equals(Set.copyOf(target.listKeyspaceIds()))) {
            editor.lockTable(table);
        }
    }

    /** An open transaction may have generated a higher value than any committed row has, so lowering the counter locks the table. */
    private static void initializeCounter(CatalogEditor editor, Table source, Table target, SchemaChange change) {
        Transaction transaction = editor.getTransaction();
        byte[] temporaryCounter =
                transaction.get(RowConverter.getCounterKey(change), ColumnMask.ALL, LockMode.EXCLUSIVE);
        if (temporaryCounter != null || lowersCounter(transaction, source, target)) {
            editor.lockTable(source);
            advanceCounterPastRows(transaction, target);
        }
    }

    /** Returns {@code target} with the counter of {@code source} if it would lower that, and skips the ids below the requested value. */
    static TableDefinition preventLowering(Transaction transaction, Table source, TableDefinition target) {
        Table targetTable = new Table(target);
        if (!lowersCounter(transaction, source, targetTable)
                || !AutoIncrementCounter.canContinue(source.getColumns(), target.columns())) {
            return target;
        }
        int counterId = source.getDefinition().autoIncrementId();
        long requestedValue = AutoIncrementCounter.readNextValue(transaction, targetTable, LockMode.PLAIN);
        transaction.raiseMaximum(CatalogKeys.encodeHighestValueKey(counterId), requestedValue - 1);
        return target.withAutoIncrementId(counterId);
    }

    private static boolean lowersCounter(Transaction transaction, Table source, Table target) {
        long oldValue = AutoIncrementCounter.readNextValue(transaction, source, LockMode.PLAIN);
        long requestedValue = AutoIncrementCounter.readNextValue(transaction, target, LockMode.PLAIN);
        return Long.compareUnsigned(requestedValue, oldValue) < 0;
    }

    private static void advanceCounterPastRows(Transaction transaction, Table table) {
        int position = table.findAutoIncrementPosition();
        if (position < 0) {
            return;
        }
        IndexLayout index = Iterables.find(
                table.getLayout().getIndexLayouts(), layout -> layout.getIndex().startsWithColumns(List.of(position)));
        KeyPart part = index.getKeyParts().getFirst();
        int keyspaceId = index.getIndex().keyspaceId();
        try (Cursor cursor = transaction.scan(
                Keys.getKeyspaceStart(keyspaceId),
                Keys.getKeyspaceEnd(keyspaceId),
                !part.descending(),
                ColumnMask.EXISTENCE,
                LockMode.PLAIN)) {
            if (cursor.next()
                    && new KeyReader(cursor.getKey(), Keys.KEYSPACE_ID_BYTES).readValue(part) instanceof Long maximum) {
                long nextValue = AutoIncrementCounter.readNextValue(transaction, table, LockMode.EXCLUSIVE);
                AutoIncrementCounter.writeNextValue(
                        transaction, table, AutoIncrementCounter.advancePast(nextValue, maximum, part.type()));
            }
        }
    }

    private static void executeSteps(SchemaChangeRunner runner, Runnable interruptCheck) {
        while (runner.executeStep(interruptCheck)) {
            try {
                interruptCheck.run();
            } catch (SqlException interruption) {
                runner.cancelChange(interruption, interruptCheck);
                return;
            }
        }
    }

    /** Keeps the progress of a failed change whose target has not been discarded yet. */
    private static @Nullable Progress removeProgress(Transaction transaction, Catalog catalog, int changeId) {
        Progress progress = Progress.readFrom(transaction, changeId);
        if (progress != null
                && catalog.getChangingTables().stream()
                        .noneMatch(table ->
                                requireNonNull(table.getPendingChange()).id() == changeId)) {
            transaction.delete(CatalogKeys.encodeProgressKey(changeId));
        }
        return progress;
    }
}
