package io.blipdb.sql.session;

import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Hands tasks to the idle threads of a pool, and limits their count instead of their idle time. The timeout of a virtual thread
 * wakes a timer thread for each task, which took a sixth of the workers' CPU time.
 */
@SuppressWarnings("serial")
final class IdleWorkerQueue extends SynchronousQueue<Runnable> {
    private final Semaphore idlePermits;

    IdleWorkerQueue(int maxIdleCount) {
        idlePermits = new Semaphore(maxIdleCount);
    }

    /** Ignores {@code timeout}. Returns null, which ends the calling thread, if {@code maxIdleCount} others are waiting. */
    @Override
    public @Nullable Runnable poll(long timeout, TimeUnit unit) throws InterruptedException {
        if (!idlePermits.tryAcquire()) {
            return null;
        }
        try {
            return take();
        } finally {
            idlePermits.release();
        }
    }
}
