package io.blipdb.bench.client;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Runs blocking JDBC work on several threads. */
public final class ParallelTasks {
    @FunctionalInterface
    public interface Task {
        void run(int taskIndex) throws SQLException;
    }

    private ParallelTasks() {}

    /** Runs {@code task} once for each index below {@code taskCount}, waits for all, and throws the first failure. */
    public static void runAll(int taskCount, Task task) throws SQLException, InterruptedException {
        List<Callable<Integer>> calls = IntStream.range(0, taskCount)
                .<Callable<Integer>>mapToObj(taskIndex -> () -> {
                    task.run(taskIndex);
                    return taskIndex;
                })
                .toList();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Integer> future : executor.invokeAll(calls)) {
                future.get();
            }
        } catch (ExecutionException failure) {
            Throwables.throwIfInstanceOf(requireNonNull(failure.getCause()), SQLException.class);
            throw new IllegalStateException(failure);
        }
    }
}
