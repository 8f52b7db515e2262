package io.blipdb.storage.buffer;

import io.blipdb.storage.Mutation;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the writes of one thread in order, some of them on an executor. The writer runs those that the executor has not
 * started, so it does not wait for a thread that is still waiting for a core. The writer bounds the queue.
 */
final class WriteQueue {
    private final Queue<List<Mutation>> pendingWrites = new ConcurrentLinkedQueue<>();
    private final Consumer<List<Mutation>> target;
    private final Executor executor;
    private @Nullable Throwable failure;

    WriteQueue(Consumer<List<Mutation>> target, Executor executor) {
        this.target = target;
        this.executor = executor;
    }

    void startWrite(List<Mutation> mutations) {
        pendingWrites.add(mutations);
        executor.execute(this::runPendingWrites);
    }

    /** Returns once all started writes have ended, and throws if any has ever failed. */
    synchronized void finishWrites() {
        runPendingWrites();
        if (failure != null) {
            throw new IllegalStateException("A write to the buffer failed", failure);
        }
    }

    private synchronized void runPendingWrites() {
        try {
            while (failure == null && !pendingWrites.isEmpty()) {
                target.accept(pendingWrites.remove());
            }
        } catch (RuntimeException | Error writeFailure) {
            failure = writeFailure;
        }
    }
}
