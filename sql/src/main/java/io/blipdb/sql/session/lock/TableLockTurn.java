package io.blipdb.sql.session.lock;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.catalog.TableLock;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Orders the statements that lock, create or alter a table. Each queues for a row lock that stands for its table, and holds that until
 * it ends, so later READ locks cannot starve a WRITE lock. Losing the row lock only loses the order.
 */
final class TableLockTurn implements AutoCloseable {
    private final TransactionManager manager;
    private final Transaction transaction;

    TableLockTurn(TransactionManager manager) {
        this.manager = manager;
        transaction = manager.begin(IsolationLevel.READ_COMMITTED, Runnable::run);
    }

    /** Throws error 1205 once {@code timer} has expired. */
    void awaitTurn(List<TableUse> uses, LockWaitTimer timer) {
        timer.awaitStep(transaction, requestTurn(uses, timer));
    }

    /**
     * Like {@link #awaitTurn}, but also returns once a node is impaired. Earlier waiters may be on that node or wait for it, and
     * unlike them DDL does not need it. The request stays queued, so later waiters follow it.
     */
    void awaitTurnOrFault(List<TableUse> uses, LockWaitTimer timer) {
        var _ = timer.tryAwaitStep(
                transaction,
                requestTurn(uses, timer),
                () -> manager.hasImpairedNode() || manager.hasSupersededProcess());
    }

    private CompletableFuture<?> requestTurn(List<TableUse> uses, LockWaitTimer timer) {
        LockWaitTimer.disableRowLockTimeout(transaction);
        timer.awaitStep(transaction, transaction.getStatementControl().beginStatement());
        for (TableUse use : uses) {
            byte[] key = Bytes.concat(
                    Keys.getKeyspaceStart(Keys.TURN_KEYSPACE_ID),
                    TableLock.getLockName(use.table()).getBytes(UTF_8));
            var _ = transaction.lockRow(
                    key, use.exclusive() ? LockMode.EXCLUSIVE : LockMode.SHARED, LockWaitPolicy.WAIT);
        }
        return transaction.getStatementControl().acquireLocksAndValidate().exceptionally(_ -> null);
    }

    @Override
    public void close() {
        transaction.close();
    }
}
