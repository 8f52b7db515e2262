package io.blipdb.mysql;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * An event loop that sends the responses of one iteration together. The kernel's TCP code then stays in the
 * processor's cache, and a proxy or an asynchronous client is woken once for many responses.
 */
final class BatchingEventLoop extends SingleThreadIoEventLoop {
    /** A batch that is this old is sent when the next request ends. */
    private static final long MAX_BATCH_AGE_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    private final Queue<Runnable> sends = new ArrayDeque<>();
    private long batchStartNanos;
    private boolean isSending;

    BatchingEventLoop(IoEventLoopGroup parent, Executor executor, IoHandlerFactory ioHandlerFactory) {
        super(parent, executor, ioHandlerFactory);
    }

    /**
     * Runs {@code send} before the loop sleeps, but not within this call. The caller must be the loop's thread, and
     * defers at most one send for each connection.
     */
    void deferSend(Runnable send) {
        long nowNanos = System.nanoTime();
        if (!isSending && (sends.isEmpty() || nowNanos - batchStartNanos > MAX_BATCH_AGE_NANOS)) {
            sendBatch();
            batchStartNanos = System.nanoTime();
        }
        sends.add(send);
    }

    @Override
    protected void afterRunningAllTasks() {
        super.afterRunningAllTasks();
        sendBatch();
    }

    @Override
    protected boolean hasTasks() {
        return !sends.isEmpty() || super.hasTasks();
    }

    /** A send can start a pipelined request. Its response joins the next batch, so that it starves no connection. */
    private void sendBatch() {
        isSending = true;
        for (int remainingCount = sends.size(); remainingCount > 0; remainingCount--) {
            safeExecute(sends.remove());
        }
        isSending = false;
    }
}
