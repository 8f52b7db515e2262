package io.blipdb.replication.node;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Stops the replica at the first unexpected exception of any of its tasks, and runs no guarded task afterwards. */
final class FailureGuard {
    private final AtomicBoolean stopped = new AtomicBoolean();
    private final Consumer<Throwable> failureHandler;

    FailureGuard(Consumer<Throwable> failureHandler) {
        this.failureHandler = failureHandler;
    }

    boolean isStopped() {
        return stopped.get();
    }

    void stop() {
        stopped.set(true);
    }

    void reportFailure(Throwable failure) {
        if (stopped.compareAndSet(false, true)) {
            failureHandler.accept(failure);
        }
    }

    Executor guardExecutor(Executor executor) {
        return task -> executor.execute(() -> {
            try {
                if (!isStopped()) {
                    task.run();
                }
            } catch (RuntimeException | Error failure) {
                reportFailure(failure);
            }
        });
    }
}
