package io.blipdb.replication.snapshot;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.Prefetcher;
import io.blipdb.replication.metrics.Stage;
import io.blipdb.replication.metrics.StageTimers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Collects completions and, when closed, submits one task per executor, so that an event loop wakes once per batch.
 * Callers close it outside their monitors, because a direct executor runs the continuations at once.
 */
public final class CompletionBatch implements AutoCloseable {
    private record Completion(
            CompletableFuture<@Nullable Void> future,
            @Nullable Throwable failure) {
        void completeFuture() {
            if (failure == null) {
                future.complete(null);
            } else {
                future.completeExceptionally(
                        failure instanceof CompletionException wrapper ? requireNonNull(wrapper.getCause()) : failure);
            }
        }
    }

    /** Most batches stay empty, so the first completion allocates the map. */
    private Map<Executor, List<Completion>> completionsByExecutor = Collections.emptyMap();

    private final @Nullable StageTimers stages;

    public CompletionBatch() {
        this.stages = null;
    }

    /** Records in {@code stages} how long each task waits for its executor. */
    public CompletionBatch(StageTimers stages) {
        this.stages = stages;
    }

    /** Adds the completion of {@code waiter}, which is exceptional unless {@code failure} is null. */
    public void addCompletion(Waiter waiter, @Nullable Throwable failure) {
        if (completionsByExecutor.isEmpty()) {
            completionsByExecutor = new LinkedHashMap<>();
        }
        completionsByExecutor
                .computeIfAbsent(waiter.executor(), _ -> new ArrayList<>())
                .add(new Completion(waiter.future(), failure));
    }

    public void addCompletions(List<Waiter> waiters, @Nullable Throwable failure) {
        for (Waiter waiter : waiters) {
            addCompletion(waiter, failure);
        }
    }

    @Override
    public void close() {
        if (completionsByExecutor.isEmpty()) {
            return;
        }
        long startNanos = stages == null ? 0 : stages.getTimeNanos();
        completionsByExecutor.forEach((executor, completions) -> {
            Runnable task = () -> {
                if (stages != null) {
                    stages.finishStage(Stage.WAKE_UP, startNanos);
                }
                Prefetcher.loadSelected(completions, Completion::future);
                completions.forEach(Completion::completeFuture);
            };
            try {
                executor.execute(task);
            } catch (RejectedExecutionException executorShutDown) {
                task.run();
            }
        });
    }
}
