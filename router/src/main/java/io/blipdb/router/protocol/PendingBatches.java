package io.blipdb.router.protocol;

import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * The channels of one event loop that have unsent frames. While the loop works off a burst, it sends them at intervals, so that
 * the other ends work at the same time instead of afterwards.
 */
final class PendingBatches {
    private static final long MAX_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(1000);

    private static final FastThreadLocal<PendingBatches> INSTANCES = new FastThreadLocal<>() {
        @Override
        protected PendingBatches initialValue() {
            return new PendingBatches();
        }
    };

    private final Queue<FrameHandler> handlers = new ArrayDeque<>();
    private final Runnable flushTask = this::flushAll;
    private long startNanos;

    static PendingBatches getInstance() {
        return INSTANCES.get();
    }

    /** Follows the first frame of a batch. */
    void addHandler(FrameHandler handler, Executor eventLoop) {
        if (handlers.isEmpty()) {
            startNanos = System.nanoTime();
            eventLoop.execute(flushTask);
        }
        handlers.add(handler);
    }

    void flushIfOverdue() {
        if (!handlers.isEmpty() && System.nanoTime() - startNanos > MAX_DELAY_NANOS) {
            flushAll();
        }
    }

    private void flushAll() {
        for (FrameHandler handler; (handler = handlers.poll()) != null; ) {
            handler.flushBatch();
        }
    }
}
