package io.blipdb.sql.session.lock;

import com.google.common.base.Stopwatch;
import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Ends the waits of one statement for row locks at its {@code lock_wait_timeout}, which does not count a blip. */
final class LockWaitTimer {
    private final TransactionManager manager;
    private final Duration timeout;
    private final Consumer<Duration> sleeper;
    private final Stopwatch stopwatch;
    private final Stopwatch realStopwatch = Stopwatch.createStarted();

    /** {@code sleeper} throws if the statement is interrupted. */
    LockWaitTimer(TransactionManager manager, Duration timeout, Consumer<Duration> sleeper) {
        this.manager = manager;
        this.timeout = timeout;
        this.sleeper = sleeper;
        stopwatch = Stopwatch.createStarted(manager.getLockWaitTicker());
    }

    /** The timeout of a row lock counts a blip, and a repeated request would lose its position in the queue. */
    static void disableRowLockTimeout(Transaction transaction) {
        transaction
                .getStatementControl()
                .updateLockPolicy(policy -> policy.withWaitTimeout(ChronoUnit.FOREVER.getDuration()));
    }

    boolean isExpired() {
        return stopwatch.elapsed().compareTo(timeout) >= 0;
    }

    /** Returns whether only a node's fault keeps the timer from expiring. The statement must then not block others. */
    boolean isExtendedByFault() {
        return realStopwatch.elapsed().compareTo(timeout) >= 0 && manager.hasImpairedNode();
    }

    /** Awaits a step of {@code transaction}. Throws error 1205 if that is queued for a lock after the timeout. */
    void awaitStep(Transaction transaction, CompletableFuture<?> step) {
        var _ = tryAwaitStep(transaction, step, () -> false);
    }

    /** Like {@link #awaitStep}, but returns false once {@code shouldStop} is true while the step is queued for a lock. */
    boolean tryAwaitStep(Transaction transaction, CompletableFuture<?> step, BooleanSupplier shouldStop) {
        var stop = new CompletableFuture<Boolean>();
        BlockingTransactions.awaitInterruptibly(CompletableFuture.anyOf(step, stop), () -> {
            sleeper.accept(Duration.ZERO);
            boolean isExpired = isExpired();
            if (!step.isDone() && (isExpired || shouldStop.getAsBoolean()) && isQueued(transaction)) {
                if (isExpired) {
                    throw new SqlException(ErrorCode.LOCK_WAIT_TIMEOUT);
                }
                stop.complete(true);
            }
        });
        return !stop.isDone();
    }

    /** A request that is still in transit may be granted at once. */
    private boolean isQueued(Transaction transaction) {
        long lockId = transaction.getLockOwnership().getLockId();
        return manager.listLockWaits(Integer.MAX_VALUE).stream()
                .anyMatch(wait -> wait.requester().transactionId() == lockId);
    }
}
