package io.blipdb.replication.node;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.replication.ChangeSink;
import io.blipdb.replication.MemoryPool;
import io.blipdb.replication.certification.ConflictWindow;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one node's replication layer.
 *
 * @param transferDirectory holds checkpoints in transit; it must be on the file system of the store
 * @param transferBytesPerSecond limits the rate at which this node requests a full copy
 * @param transactionMemoryBytes limits the heap that open transactions hold together
 * @param windowCapacityBytes must be equal on all members; only tests change it, to reach the horizon sooner
 * @param changeSink must be present on all members or on none
 */
public record ReplicaOptions(
        Path transferDirectory,
        long transferBytesPerSecond,
        long transactionMemoryBytes,
        long windowCapacityBytes,
        @Nullable ChangeSink changeSink) {
    public static final long DEFAULT_TRANSFER_BYTES_PER_SECOND = 1L << 30;

    public ReplicaOptions {
        checkArgument(
                transferBytesPerSecond >= 1 << 20,
                "transferBytesPerSecond must be at least 1 MiB, but is %s",
                transferBytesPerSecond);
    }

    public ReplicaOptions(
            Path transferDirectory,
            long transferBytesPerSecond,
            long transactionMemoryBytes,
            long windowCapacityBytes) {
        this(transferDirectory, transferBytesPerSecond, transactionMemoryBytes, windowCapacityBytes, null);
    }

    /** Gives transactions half of the memory of clients, since a commit briefly holds its writes twice. */
    public ReplicaOptions(Path transferDirectory, long transferBytesPerSecond) {
        this(
                transferDirectory,
                transferBytesPerSecond,
                MemoryPool.TOTAL_LIMIT_BYTES / 2,
                ConflictWindow.DEFAULT_CAPACITY_BYTES);
    }

    public ReplicaOptions withChangeSink(@Nullable ChangeSink sink) {
        return new ReplicaOptions(
                transferDirectory, transferBytesPerSecond, transactionMemoryBytes, windowCapacityBytes, sink);
    }
}
