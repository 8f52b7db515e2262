package io.blipdb.sql.session.lock;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.catalog.TableLock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Orders the statements that lock or create a table. Each queues for a row lock that stands for its table, and holds that until
 * it ends, so later READ locks cannot starve a WRITE lock. Losing the row lock only loses the order.
 */
final class TableLockTurn implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

    private final Transaction transaction;

    TableLockTurn(TransactionManager manager) {
        transaction = manager.begin(IsolationLevel.READ_COMMITTED, Runnable::run);
    }

    /** Returns false after {@code timeout}. {@code sleeper} throws if the statement is interrupted. */
    boolean awaitTurn(List<TableUse> uses, Duration timeout, Consumer<Duration> sleeper) {
        transaction.getStatementControl().updateLockPolicy(policy -> policy.withWaitTimeout(timeout));
        BlockingTransactions.awaitCompletion(transaction.getStatementControl().beginStatement());
        for (TableUse use : uses) {
            byte[] key = Bytes.concat(
                    Keys.getKeyspaceStart(Keys.TURN_KEYSPACE_ID),
                    TableLock.getLockName(use.table()).getBytes(UTF_8));
            var _ = transaction.lockRow(
                    key, use.exclusive() ? LockMode.EXCLUSIVE : LockMode.SHARED, LockWaitPolicy.WAIT);
        }
        CompletableFuture<?> grant = transaction.getStatementControl().acquireLocksAndValidate();
        while (!grant.isDone()) {
            sleeper.accept(POLL_INTERVAL);
        }
        return !grant.isCompletedExceptionally()
                || !(grant.exceptionNow() instanceof TransactionException failure)
                || failure.getReason() != TransactionException.Reason.LOCK_WAIT_TIMEOUT;
    }

    @Override
    public void close() {
        transaction.close();
    }
}
