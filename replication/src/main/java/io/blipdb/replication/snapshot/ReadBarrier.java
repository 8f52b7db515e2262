package io.blipdb.replication.snapshot;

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
 * Waits until the local store holds every commit that any node has acknowledged. Requests that arrive while rounds are
 * in flight share the next one, which starts from the group's own callback and so costs no thread wake-up.
 */
public final class ReadBarrier {
    private static final int MAX_ROUNDS_IN_FLIGHT = 2;

    private final Consumer<BarrierCallback> roundRequester;
    private final AppliedState appliedState;
    private final StageTimers stages;

    /** About one waiter for each executor. The list is never modified, and is replaced before its round is requested. */
    private volatile List<Waiter> queuedWaiters = List.of();

    private long firstQueuedNanos;
    private int roundsInFlight;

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
        synchronized (this) {
            if (queuedWaiters.isEmpty()) {
                firstQueuedNanos = stages.getTimeNanos();
            }
            Waiter[] extended = queuedWaiters.toArray(new Waiter[queuedWaiters.size() + 1]);
            extended[extended.length - 1] = waiter;
            queuedWaiters = Arrays.asList(extended);
            if (roundsInFlight == MAX_ROUNDS_IN_FLIGHT) {
                return waiter.future();
            }
            roundsInFlight++;
        }
        startNextRound();
        return waiter.future();
    }

    /** Uses the caller's slot in {@code roundsInFlight} for the queued waiters, or frees it. */
    private void startNextRound() {
        Round round;
        synchronized (this) {
            if (queuedWaiters.isEmpty()) {
                roundsInFlight--;
                return;
            }
            round = new Round(queuedWaiters, stages.finishStage(Stage.BARRIER_QUEUE, firstQueuedNanos));
            queuedWaiters = List.of();
        }
        roundRequester.accept(round);
    }

    private final class Round implements BarrierCallback {
        private final List<Waiter> waiters;
        private long stageStartNanos;

        Round(List<Waiter> waiters, long startNanos) {
            this.waiters = waiters;
            this.stageStartNanos = startNanos;
        }

        @Override
        public void onQuorumReplied() {
            finishStage(Stage.BARRIER_ROUND);
        }

        @Override
        public void onBarrier(long seqno) {
            finishStage(Stage.BARRIER_COMMIT);
            try (var completions = new CompletionBatch(stages)) {
                appliedState.awaitSeqno(seqno, waiters, () -> finishStage(Stage.BARRIER_APPLY), completions);
                startNextRound();
            }
        }

        @Override
        public void onNonPrimary() {
            try (var completions = new CompletionBatch()) {
                completions.addCompletions(waiters, AppliedState.createNotPrimaryException());
                startNextRound();
            }
        }

        private void finishStage(Stage stage) {
            stageStartNanos = stages.finishStage(stage, stageStartNanos);
        }
    }
}
