package io.blipdb.replication.capture;

import io.blipdb.replication.snapshot.SharedSnapshot;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the apply thread queues for the {@link CaptureWorker}. */
sealed interface CaptureTask {
    /** The task owns a reference to {@code snapshot}. {@code latestSnapshot} is null if the sink is switched off. */
    record Start(SharedSnapshot snapshot, @Nullable Supplier<SharedSnapshot> latestSnapshot, byte[] state)
            implements CaptureTask {}

    record Suspend() implements CaptureTask {}

    record Commit(long seqno, byte[] payload) implements CaptureTask {}

    record Flush(CompletableFuture<Supplier<byte[]>> state) implements CaptureTask {}
}
