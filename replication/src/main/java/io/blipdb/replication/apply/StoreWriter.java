package io.blipdb.replication.apply;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.metrics.StageTimers;
import io.blipdb.replication.snapshot.CompletionBatch;
import io.blipdb.storage.Mutation;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The second stage of apply. It writes certified mutations in order, publishes snapshots and wakes their waiters, on
 * its executor while the apply thread certifies the next batch. The apply thread runs the writes that it has to wait
 * for itself, so it never waits for a thread that is still waiting for a core. Only the apply thread calls it.
 */
final class StoreWriter {
    /** Bounds the heap of the decoded mutations, and how far the write buffer can exceed its capacity. */
    private static final int MAX_PENDING_WRITE_COUNT = 16;

    /** What follows the last write of a batch. */
    interface BatchEnd {
        /** Publishes the store's contents. It is skipped if a later batch is written together with this one. */
        void publishSnapshot(CompletionBatch completions);

        /** Reports the results of the batch, once a published snapshot contains it. */
        void reportResults(CompletionBatch completions);
    }

    private record Write(List<Mutation> mutations, @Nullable BatchEnd end) {}

    private final Queue<Write> queuedWrites = new ConcurrentLinkedQueue<>();

    /** The writes that are queued or running. */
    private final AtomicInteger pendingCount = new AtomicInteger();

    private final Consumer<List<Mutation>> store;
    private final Executor executor;
    private final StageTimers stages;
    private boolean hasFailed;

    StoreWriter(Consumer<List<Mutation>> store, Executor executor, StageTimers stages) {
        this.store = store;
        this.executor = executor;
        this.stages = stages;
    }

    /** Starts to write a part of a batch. */
    void startWrite(List<Mutation> mutations) {
        addWrite(new Write(mutations, null), false);
    }

    /** Without {@code hasMoreWork}, the caller runs an idle writer's task, which saves the wake-up of a thread. */
    void endBatch(List<Mutation> mutations, BatchEnd end, boolean hasMoreWork) {
        addWrite(new Write(mutations, end), !hasMoreWork);
    }

    /** Returns once all earlier batches are published, and throws if a write has ever failed. */
    synchronized void finishWrites() {
        if (hasFailed) {
            throw new IllegalStateException("An earlier write to the store has failed");
        }
        hasFailed = true;
        List<Write> writes = new ArrayList<>();
        int lastEndIndex = -1;
        for (Write write = queuedWrites.poll(); write != null; write = queuedWrites.poll()) {
            lastEndIndex = write.end() == null ? lastEndIndex : writes.size();
            writes.add(write);
        }
        for (int index = 0; index < writes.size(); index++) {
            if (!writes.get(index).mutations().isEmpty()) {
                store.accept(writes.get(index).mutations());
            }
            if (index == lastEndIndex) {
                publishBatches(writes.subList(0, index + 1));
            }
        }
        pendingCount.addAndGet(-writes.size());
        hasFailed = false;
    }

    private void addWrite(Write write, boolean prefersCaller) {
        int earlierCount = pendingCount.getAndIncrement();
        queuedWrites.add(write);
        if (earlierCount >= MAX_PENDING_WRITE_COUNT || (earlierCount == 0 && prefersCaller)) {
            finishWrites();
        } else {
            executor.execute(this::finishWrites);
        }
    }

    private void publishBatches(List<Write> writes) {
        try (var completions = new CompletionBatch(stages)) {
            requireNonNull(writes.getLast().end()).publishSnapshot(completions);
            for (Write write : writes) {
                if (write.end() != null) {
                    write.end().reportResults(completions);
                }
            }
        }
    }
}
