package io.blipdb.replication.snapshot;

import static java.util.Objects.requireNonNull;

import io.blipdb.group.BarrierCallback;
import io.blipdb.replication.metrics.Stage;
import io.blipdb.replication.metrics.StageTimers;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Waits until the local store holds every commit that any node has acknowledged. One round at a time is requested, and every
 * read joins it until the group starts it, so the group alone decides how many are in flight.
 */
public final class ReadBarrier {
    private final Consumer<BarrierCallback> roundRequester;
    private final AppliedState appliedState;
    private final StageTimers stages;

    /** About one waiter for each executor. The list is never modified, and is replaced before its round starts. */
    private volatile List<Waiter> queuedWaiters = List.of();

    public ReadBarrier(Consumer<BarrierCallback> roundRequester, AppliedState appliedState, StageTimers stages) {
        this.roundRequester = roundRequester;
        this.appliedState = appliedState;
        this.stages = stages;
    }

    /** Callers with the same {@code executor} share the future, so most of them write nothing that threads share. */
    public CompletableFuture<@Nullable Void> awaitBarrier(Executor executor) {
        List<Waiter> queued = queuedWaiters;
        for (int index = 0; index < queued.size(); index++) {
            if (queued.get(index).executor().equals(executor)) {
                return queued.get(index).future();
            }
        }
        var waiter = new Waiter(executor);
        if (addWaiter(waiter) == 1) {
            roundRequester.accept(new Round());
        }
        return waiter.future();
    }

    /** Returns the number of queued waiters. */
    private synchronized int addWaiter(Waiter waiter) {
        Waiter[] extended = queuedWaiters.toArray(new Waiter[queuedWaiters.size() + 1]);
        extended[extended.length - 1] = waiter;
        queuedWaiters = Arrays.asList(extended);
        return extended.length;
    }

    private synchronized List<Waiter> takeWaiters() {
        List<Waiter> taken = queuedWaiters;
        queuedWaiters = List.of();
        return taken;
    }

    private final class Round implements BarrierCallback {
        private @Nullable List<Waiter> waiters;
        private long stageStartNanos = stages.getTimeNanos();

        @Override
        public void onRoundStarting() {
            if (waiters == null) {
                waiters = takeWaiters();
                finishStage(Stage.BARRIER_QUEUE);
            }
        }

        @Override
        public void onQuorumReplied() {
            finishStage(Stage.BARRIER_ROUND);
        }

        @Override
        public void onBarrier(long seqno) {
            finishStage(Stage.BARRIER_COMMIT);
            try (var completions = new CompletionBatch(stages)) {
                appliedState.awaitSeqno(seqno, getWaiters(), () -> finishStage(Stage.BARRIER_APPLY), completions);
            }
        }

        @Override
        public void onNonPrimary() {
            onRoundStarting();
            try (var completions = new CompletionBatch()) {
                completions.addCompletions(getWaiters(), AppliedState.createNotPrimaryException());
            }
        }

        private List<Waiter> getWaiters() {
            return requireNonNull(waiters, "the round has not started");
        }

        private void finishStage(Stage stage) {
            stageStartNanos = stages.finishStage(stage, stageStartNanos);
        }
    }
}
