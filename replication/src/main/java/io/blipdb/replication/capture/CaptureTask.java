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

    record Commit(long seqno, byte[] payload, boolean changesCatalog) implements CaptureTask {
        /** Stands for the heap that does not grow with the payload, such as the defaults in a row image. */
        private static final int OVERHEAD_BYTES = 1024;

        long getWeightBytes() {
            return (long) OVERHEAD_BYTES + payload.length;
        }
    }

    /** Ends a round. The task owns a reference to {@code snapshot}, which holds exactly the commits before it. */
    record RoundEnd(SharedSnapshot snapshot) implements CaptureTask {}

    record Flush(CompletableFuture<Supplier<byte[]>> state) implements CaptureTask {}
}
