package io.blipdb.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.blipdb.group.BarrierCallback;
import io.blipdb.group.VersionRange;
import io.blipdb.replication.certification.Certifier;
import io.blipdb.replication.metrics.Counters;
import io.blipdb.replication.testing.Rows;
import io.blipdb.storage.memory.MemoryStore;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class ReadBarrierTest {
    private final Executor executor = Runnable::run;
    private final Queue<BarrierCallback> requestedRounds = new ArrayDeque<>();
    private long nowMicros;
    private final Counters counters = new Counters(new Ticker() {
        @Override
        public long read() {
            return nowMicros * 1000;
        }
    });
    private final AppliedState state = createPrimaryState();
    private final ReadBarrier barrier = new ReadBarrier(requestedRounds::add, state, counters.getStages());

    @Test
    void readsShareARoundOnlyUntilItStarts() {
        CompletableFuture<?> first = barrier.awaitBarrier(executor);
        CompletableFuture<?> second = barrier.awaitBarrier(Runnable::run);
        BarrierCallback round = requestedRounds.remove();
        assertThat(requestedRounds).isEmpty();

        round.onRoundStarting();
        CompletableFuture<?> late = barrier.awaitBarrier(executor);
        // A change of membership repeats the round.
        round.onRoundStarting();
        round.onBarrier(0);
        assertThat(CompletableFuture.allOf(first, second)).isCompleted();
        assertThat(late).isNotDone();

        requestedRounds.element().onRoundStarting();
        requestedRounds.remove().onBarrier(0);
        assertThat(late).isCompleted();
        assertThat(requestedRounds).isEmpty();
    }

    @Test
    void roundThatFailsBeforeItStartsFailsItsReadsAndNoLaterOne() {
        CompletableFuture<?> read = barrier.awaitBarrier(executor);

        requestedRounds.remove().onNonPrimary();

        assertThat(read).isCompletedExceptionally();
        assertThat(barrier.awaitBarrier(executor)).isNotDone();
        assertThat(requestedRounds).hasSize(1);
    }

    @Test
    void eachWaitOfAReadIsChargedToItsStage() {
        Queue<Runnable> tasks = new ArrayDeque<>();
        CompletableFuture<?> read = barrier.awaitBarrier(tasks::add);
        nowMicros += 1;
        requestedRounds.element().onRoundStarting();
        nowMicros += 20;
        requestedRounds.element().onQuorumReplied();
        nowMicros += 300;
        requestedRounds.remove().onBarrier(1);
        nowMicros += 4000;
        try (var completions = new CompletionBatch(counters.getStages())) {
            state.publishSnapshot(createSnapshot(1), state.getWindow(), completions);
        }
        nowMicros += 50_000;
        tasks.remove().run();

        assertThat(read).isCompleted();
        assertThat(counters.toMap())
                .containsEntry("stage_barrier_queue_count", 1L)
                .containsEntry("stage_barrier_queue_micros", 1L)
                .containsEntry("stage_barrier_round_micros", 20L)
                .containsEntry("stage_barrier_commit_micros", 300L)
                .containsEntry("stage_barrier_apply_micros", 4000L)
                .containsEntry("stage_wake_up_micros", 50_000L);
    }

    private static SharedSnapshot createSnapshot(long seqno) {
        return new SharedSnapshot(new MemoryStore().createSnapshot(), seqno, 0, VersionRange.CURRENT_VERSION);
    }

    private static AppliedState createPrimaryState() {
        var state = new AppliedState(createSnapshot(0), new Certifier(new Rows(), 1 << 20).getWindow());
        try (var completions = new CompletionBatch()) {
            state.setPrimary(true, completions);
        }
        return state;
    }
}
