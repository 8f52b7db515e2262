package io.blipdb.replication.snapshot;

import com.google.common.collect.ImmutableList;
import io.blipdb.group.BarrierCallback;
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
    /** About one waiter for each executor. The list is immutable, and is replaced before its round is requested. */
    private volatile List<Waiter> queuedWaiters = ImmutableList.of();

    private int roundsInFlight;

    public ReadBarrier(Consumer<BarrierCallback> roundRequester, AppliedState appliedState) {
        this.roundRequester = roundRequester;
        this.appliedState = appliedState;
    }

    /** Callers with the same {@code executor} share the future, so most of them write nothing that threads share. */
    public CompletableFuture<@Nullable Void> awaitBarrier(Executor executor) {
        for (Waiter queued : queuedWaiters) {
            if (queued.executor().equals(executor)) {
                return queued.future();
            }
        }
        var waiter = new Waiter(executor);
        synchronized (this) {
            queuedWaiters = ImmutableList.<Waiter>builder()
                    .addAll(queuedWaiters)
                    .add(waiter)
                    .build();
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
        List<Waiter> waiters;
        synchronized (this) {
            if (queuedWaiters.isEmpty()) {
                roundsInFlight--;
                return;
            }
            waiters = queuedWaiters;
            queuedWaiters = ImmutableList.of();
        }
        roundRequester.accept(new Round(waiters));
    }

    private final class Round implements BarrierCallback {
        private final List<Waiter> waiters;

        Round(List<Waiter> waiters) {
            this.waiters = waiters;
        }

        @Override
        public void onBarrier(long seqno) {
            try (var completions = new CompletionBatch()) {
                appliedState.awaitSeqno(seqno, waiters, completions);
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
    }
}
