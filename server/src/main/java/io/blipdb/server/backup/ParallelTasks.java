package io.blipdb.server.backup;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Collection;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs a bounded number of tasks at a time, which also bounds the chunks in memory. */
public final class ParallelTasks {
    private static final int THREAD_COUNT = 8;

    @FunctionalInterface
    public interface Task<T> {
        void processItem(T item) throws IOException;
    }

    private ParallelTasks() {}

    /** The first failure cancels the other tasks. None runs after this returns. */
    public static <T> void processAll(Collection<T> items, Task<T> task) throws IOException {
        // Only on a virtual thread does an interrupt, from a cancellation or a timeout, end a blocked socket write.
        try (ExecutorService executor =
                Executors.newFixedThreadPool(THREAD_COUNT, Thread.ofVirtual().factory())) {
            var completions = new ExecutorCompletionService<T>(executor);
            items.forEach(item -> completions.submit(() -> {
                task.processItem(item);
                return item;
            }));
            try {
                for (int index = 0; index < items.size(); index++) {
                    completions.take().get();
                }
            } finally {
                executor.shutdownNow();
            }
        } catch (ExecutionException failure) {
            if (failure.getCause() instanceof IOException cause) {
                throw cause;
            }
            throw new IllegalStateException(failure.getCause());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the transfer was interrupted");
        }
    }
}
