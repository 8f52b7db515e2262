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
    void readsShareARoundOnlyUntilItIsRequested() {
        CompletableFuture<?> first = barrier.awaitBarrier(executor);
        CompletableFuture<?> second = barrier.awaitBarrier(executor);
        CompletableFuture<?> queued = barrier.awaitBarrier(executor);
        CompletableFuture<?> alsoQueued = barrier.awaitBarrier(executor);

        requestedRounds.remove().onBarrier(0);
        CompletableFuture<?> late = barrier.awaitBarrier(executor);
        assertThat(first).isCompleted();
        assertThat(second).isNotDone();

        requestedRounds.remove().onBarrier(0);
        assertThat(queued).isNotDone();

        requestedRounds.remove().onBarrier(0);
        assertThat(CompletableFuture.allOf(second, queued, alsoQueued)).isCompleted();
        assertThat(late).isNotDone();

        requestedRounds.remove().onBarrier(0);
        assertThat(late).isCompleted();
        assertThat(requestedRounds).isEmpty();
    }

    @Test
    void eachWaitOfAReadIsChargedToItsStage() {
        var _ = barrier.awaitBarrier(executor);
        var _ = barrier.awaitBarrier(executor);
        Queue<Runnable> tasks = new ArrayDeque<>();
        CompletableFuture<?> read = barrier.awaitBarrier(tasks::add);
        nowMicros += 1;
        requestedRounds.remove().onNonPrimary();
        requestedRounds.remove().onNonPrimary();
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
                .containsEntry("stage_barrier_queue_count", 3L)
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
