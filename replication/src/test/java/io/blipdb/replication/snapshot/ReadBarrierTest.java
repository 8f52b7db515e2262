package io.blipdb.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.BarrierCallback;
import io.blipdb.group.VersionRange;
import io.blipdb.replication.certification.Certifier;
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
    private final ReadBarrier barrier = new ReadBarrier(requestedRounds::add, createPrimaryState());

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

    private static AppliedState createPrimaryState() {
        var state = new AppliedState(
                new SharedSnapshot(new MemoryStore().createSnapshot(), 0, 0, VersionRange.CURRENT_VERSION),
                new Certifier(new Rows(), 1 << 20).getWindow());
        try (var completions = new CompletionBatch()) {
            state.setPrimary(true, completions);
        }
        return state;
    }
}
