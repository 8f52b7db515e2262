package io.blipdb.replication.snapshot;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A future and the executor on which it must complete. */
public record Waiter(CompletableFuture<@Nullable Void> future, Executor executor) {
    public Waiter(Executor executor) {
        this(new CompletableFuture<@Nullable Void>(), executor);
    }

    /** Completes this waiter alone, exceptionally unless {@code failure} is null. */
    public void dispatchCompletion(@Nullable Throwable failure) {
        try (var completions = new CompletionBatch()) {
            completions.addCompletion(this, failure);
        }
    }
}
