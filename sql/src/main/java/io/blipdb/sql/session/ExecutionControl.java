package io.blipdb.sql.session;

import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.WouldBlockException;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.RowWork;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Tells a running statement whether it may block, and whether it was interrupted by KILL or a timeout. */
final class ExecutionControl {
    /** About a millisecond of work, which bounds the delay for the other connections of an event loop. */
    private static final int EVENT_LOOP_ROW_BUDGET = 1000;

    private final CompletableFuture<ErrorCode> interruption = new CompletableFuture<>();
    private boolean canBlock;
    private int remainingWeight;

    void startPhase(boolean isOnWorker) {
        canBlock = isOnWorker;
        remainingWeight = EVENT_LOOP_ROW_BUDGET * RowWork.KEYED.getWeight();
    }

    boolean canBlock() {
        return canBlock;
    }

    void requireWorkerThread() {
        if (!canBlock) {
            throw new WouldBlockException();
        }
    }

    void countWork(RowWork work) {
        if (canBlock) {
            checkInterruption();
            return;
        }
        remainingWeight -= work.getWeight();
        if (remainingWeight < 0) {
            throw new WouldBlockException();
        }
    }

    void interrupt(ErrorCode reason) {
        interruption.complete(reason);
    }

    boolean isInterrupted() {
        return interruption.isDone();
    }

    void checkInterruption() {
        if (isInterrupted()) {
            throw new SqlException(interruption.join());
        }
    }

    /** Blocks until {@code future} completes, and throws its failure or the interruption of the statement. */
    void awaitCompletion(CompletableFuture<?> future) {
        requireWorkerThread();
        BlockingTransactions.awaitCompletion(CompletableFuture.anyOf(future, interruption));
        checkInterruption();
    }

    /** Blocks for {@code duration}. Returns false if the statement is interrupted first. */
    boolean sleep(Duration duration) {
        if (duration.isZero()) {
            return !isInterrupted();
        }
        requireWorkerThread();
        CompletableFuture<Boolean> timer = new CompletableFuture<Boolean>()
                .completeOnTimeout(true, TimeUnit.NANOSECONDS.convert(duration), TimeUnit.NANOSECONDS);
        CompletableFuture.anyOf(timer, interruption).join();
        timer.cancel(false);
        return !isInterrupted();
    }
}
