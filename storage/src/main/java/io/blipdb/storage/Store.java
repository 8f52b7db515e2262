package io.blipdb.storage;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An ordered key-value store without a write-ahead log. After a crash it holds exactly the writes that preceded one
 * {@link #flush}; the caller replays the rest from its own log.
 *
 * <p>One thread at a time, the writer, calls {@link #write}, {@link #createSnapshot}, {@link #flush} and {@link
 * #installCheckpoint}. Other methods are thread-safe. Keys that start with four 0xFF bytes are reserved.
 */
public interface Store extends AutoCloseable {
    /** Returns the recovery point that the store had when it was opened or when a checkpoint was installed. */
    RecoveryPoint readRecoveryPoint();

    /** Applies {@code mutations} in order. Readers see them through the next snapshot. */
    void write(List<Mutation> mutations);

    /**
     * Starts a large write, or returns null until the flushes have made room for one or several have failed to, and
     * expedites them. Only the writer calls it.
     */
    default @Nullable PreparedWrite tryPrepareWrite() {
        List<Mutation> collected = new ArrayList<>();
        return new PreparedWrite() {
            @Override
            public void addMutations(List<Mutation> mutations) {
                collected.addAll(mutations);
            }

            @Override
            public void apply() {
                write(collected);
            }
        };
    }

    StoreSnapshot createSnapshot();

    /** Returns whether the writes since the last flush have filled the write buffer. */
    boolean isFlushNeeded();

    /** Returns by how many the puts exceed the deletions that were written since the store was opened, or 0 if unknown. */
    default long getPutSurplus() {
        return 0;
    }

    /** Returns the rate to which writes must be held so that background work keeps up, or {@code Long.MAX_VALUE}. */
    default long getMaxWriteBytesPerSecond() {
        return Long.MAX_VALUE;
    }

    /** Returns a recent measurement of the store's volume, without I/O. */
    default DiskSpace getDiskSpace() {
        return DiskSpace.UNLIMITED;
    }

    /** Starts to make all earlier writes durable, atomically with {@code recoveryPoint}, and does not wait. */
    void flush(RecoveryPoint recoveryPoint);

    /** Like {@link #flush}, but may call {@code recoveryPoint} later, on another thread. */
    default void flushLazily(Supplier<RecoveryPoint> recoveryPoint) {
        flush(recoveryPoint.get());
    }

    /**
     * Writes and flushes {@code batches}, which together hold at most one point mutation per key, in key order. Nothing
     * may have been written since the last flush. {@code pacer} is called between the steps that follow the last batch,
     * and may pause. It returns false once the flush is urgent, which skips optional steps. A failed write may iterate again.
     */
    default void flushSortedBatches(
            Iterable<List<Mutation>> batches, RecoveryPoint recoveryPoint, BooleanSupplier pacer) {
        batches.forEach(this::write);
        flush(recoveryPoint);
    }

    /** Lets the started flushes, which are otherwise spread over time, run at full speed. Only the writer calls it. */
    default void expediteFlushes() {}

    /** While {@code isDeferred}, paced flushes and compactions wait, as far as memory, free space and their backlog allow. */
    default void setBackgroundWorkDeferred(boolean isDeferred) {}

    /** While {@code isAwaited}, writes wait for disk space, so the store compacts whatever may free some. Thread-safe. */
    default void setSpaceAwaited(boolean isAwaited) {}

    /** Returns the seqno of the latest completed flush. Throws {@link StorageException} if a flush has failed. */
    long getDurableSeqno();

    /** Estimates the contents from {@code from} (inclusive) to {@code to} (exclusive). */
    SizeEstimate estimateSize(byte[] from, byte[] to);

    /**
     * Creates {@code directory} with a durable copy of the latest completed flush, without blocking the writer.
     *
     * @return the recovery point of the copy
     */
    RecoveryPoint createCheckpoint(Path directory);

    CheckpointFormat getCheckpointFormat();

    /**
     * Atomically replaces the contents by the checkpoint in {@code directory}, and removes it. Snapshots stay valid.
     */
    void installCheckpoint(Path directory);

    /** Discards unflushed writes. Native resources are released once the last snapshot is closed. */
    @Override
    void close();
}
