package io.blipdb.replication.node;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/** A task that is queued at most once, so that a stalled executor does not accumulate copies of it. */
final class CoalescedTask {
    private final AtomicBoolean queued = new AtomicBoolean();
    private final Executor executor;
    private final Runnable task;

    CoalescedTask(Executor executor, Runnable task) {
        this.executor = executor;
        this.task = task;
    }

    /** Makes the task start at least once after this call. */
    void schedule() {
        if (queued.compareAndSet(false, true)) {
            executor.execute(() -> {
                queued.set(false);
                task.run();
            });
        }
    }
}
