package io.blipdb.storage.buffer;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.storage.CheckpointFormat;
import io.blipdb.storage.DiskSpace;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.PreparedWrite;
import io.blipdb.storage.RecoveryPoint;
import io.blipdb.storage.SizeEstimate;
import io.blipdb.storage.StorageException;
import io.blipdb.storage.Store;
import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.StoreSnapshot;
import io.blipdb.storage.cache.CachedSnapshot;
import io.blipdb.storage.index.SearchKey;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Puts a write buffer and a range cache in front of another store. A write or a snapshot touches only memory. A flush
 * seals the buffer, and a background thread, the only writer of the backing store, drains it there in key order.
 * Between drains the backing store is constant, so its cache needs no invalidation. See
 * {@code journal/storage-engine.md}.
 */
public final class BufferedStore implements Store {
    private static final int BUFFER_COUNT = 3;

    /** The last chunk of a buffer's entries, and that of its trie, are partly unused. */
    private static final int PARTIAL_CHUNK_COUNT = 2;

    /** Three buffers and their log entries must fit in the margin, with room to spare for deletions. */
    private static final int BUFFERS_PER_DISK_MARGIN = 10;

    /** Every read checks each range tombstone. */
    private static final int MAX_RANGE_TOMBSTONE_COUNT = 64;

    /** Under writes as fast as the drains, a buffer is always being drained. A large write waits for this many flushes. */
    private static final int MAX_AWAITED_FLUSH_COUNT = 3;

    private static final int EXACT_KEY_COUNT = 2048;

    private final Store backingStore;
    private final ChunkPool pool;
    private final long bufferCapacityBytes;
    private final long cacheCapacityBytes;
    private final long spillThresholdBytes;
    private final @Nullable Path spillDirectory;
    private final ExecutorService drainExecutor = createExecutor("store-drain");
    private final ExecutorService cacheExecutor = createExecutor("store-cache");
    private final WriteThrottle throttle = new WriteThrottle(Ticker.systemTicker());

    /** What the drains of the sealed buffers will write to the disk. */
    private final AtomicLong drainingBytes = new AtomicLong();

    /** The bytes written to {@link #buffer}, for other threads. */
    private final AtomicLong activeBytes = new AtomicLong();

    private final AtomicLong putSurplus = new AtomicLong();

    private WriteBuffer buffer;

    /** The size that {@link #buffer} had when it became the active one. */
    private long preparedBytes;

    private boolean isPreparationRefused;

    /** The latest consecutive flushes that each followed a refused preparation. */
    private int awaitedFlushCount;

    private long flushThresholdBytes;
    private volatile boolean isBackgroundWorkDeferred;
    private DrainPacer previousPacer = new DrainPacer(0, () -> false);
    private DrainPacer latestPacer = previousPacer;
    private SnapshotRegistry registry;
    private volatile long drainedSeqno;
    private CompletableFuture<?> previousDrain = CompletableFuture.allOf();
    private volatile CompletableFuture<?> latestDrain = previousDrain;

    /** Gives half of {@code memoryBytes} to the buffers and half to the cache, and keeps a buffer of any size in memory. */
    public BufferedStore(Store backingStore, long memoryBytes) {
        this(backingStore, memoryBytes / 2, memoryBytes / 2, null);
    }

    /**
     * Takes ownership of {@code backingStore}. {@code nativeBytes} are for the active buffer and two sealed ones, and
     * {@code heapBytes} for the cache. A buffer that outgrows even the largest transaction keeps its further values in
     * {@code spillDirectory}.
     */
    public BufferedStore(Store backingStore, long nativeBytes, long heapBytes, @Nullable Path spillDirectory) {
        checkArgument(
                nativeBytes > 0 && heapBytes > 0,
                "nativeBytes (%s) and heapBytes (%s) must be positive",
                nativeBytes,
                heapBytes);
        this.backingStore = backingStore;
        this.bufferCapacityBytes = Math.min(
                nativeBytes / BUFFER_COUNT,
                getMaxBufferBytes(backingStore.getDiskSpace().volumeBytes()));
        this.pool =
                new ChunkPool(BUFFER_COUNT * (int) (bufferCapacityBytes / ChunkPool.CHUNK_BYTES + PARTIAL_CHUNK_COUNT));
        this.cacheCapacityBytes = heapBytes;
        this.spillThresholdBytes = Math.max(heapBytes / 3 * 2, 2 * bufferCapacityBytes);
        this.spillDirectory = spillDirectory;
        this.flushThresholdBytes = chooseFlushThresholdBytes();
        this.buffer = createBuffer();
        this.registry = createRegistry();
    }

    /** Returns the most native memory that the buffers of a store on a volume of {@code volumeBytes} use. */
    public static long getMaxNativeBytes(long volumeBytes) {
        return BUFFER_COUNT * getMaxBufferBytes(volumeBytes);
    }

    private static long getMaxBufferBytes(long volumeBytes) {
        return DiskSpace.computeMarginBytes(volumeBytes) / BUFFERS_PER_DISK_MARGIN;
    }

    @VisibleForTesting
    int getUsedChunkCount() {
        return pool.getUsedChunkCount();
    }

    @Override
    public RecoveryPoint readRecoveryPoint() {
        return backingStore.readRecoveryPoint();
    }

    @Override
    public void write(List<Mutation> mutations) {
        long initialBytes = buffer.getSizeBytes();
        putSurplus.addAndGet(buffer.applyMutations(mutations));
        registry.publishWrite(buffer, mutations);
        activeBytes.addAndGet(buffer.getSizeBytes() - initialBytes);
        latestPacer.setNextBufferBytes(buffer.getSizeBytes());
        throttleWrite(buffer.getSizeBytes() - initialBytes);
        if (buffer.getSizeBytes() >= flushThresholdBytes / 2) {
            previousPacer.disablePacing();
        }
        if (!previousDrain.isDone() && !previousPacer.isPaced()) {
            applyBackpressure(buffer.getSizeBytes() - initialBytes);
        }
    }

    /** Without a full or sealed buffer now, the flush that precedes the write will not wait even if another comes first. */
    @Override
    public @Nullable PreparedWrite tryPrepareWrite() {
        isPreparationRefused =
                (!latestDrain.isDone() || isFlushNeeded()) && awaitedFlushCount < MAX_AWAITED_FLUSH_COUNT;
        if (isPreparationRefused) {
            disablePacing();
            return null;
        }
        awaitedFlushCount = 0;
        return prepareWrite();
    }

    /** Starts a write whose {@link PreparedWrite#apply} takes constant time, whether or not there is room for it. */
    public PreparedWrite prepareWrite() {
        return new PreparedBuffer();
    }

    @Override
    public StoreSnapshot createSnapshot() {
        return registry.createSnapshot();
    }

    @Override
    public boolean isFlushNeeded() {
        // A prepared buffer may start full. It takes the usual amount of writes rather than make the writer wait for a
        // drain.
        long thresholdBytes = flushThresholdBytes + (preparedBytes > 0 && wouldFlushWait() ? preparedBytes : 0);
        return buffer.getSizeBytes() >= thresholdBytes
                || buffer.getRangeTombstones().size() >= MAX_RANGE_TOMBSTONE_COUNT;
    }

    @Override
    public long getPutSurplus() {
        return putSurplus.get();
    }

    @Override
    public DiskSpace getDiskSpace() {
        return backingStore.getDiskSpace().addUnflushedBytes(activeBytes.get() + drainingBytes.get());
    }

    @Override
    public void flush(RecoveryPoint recoveryPoint) {
        flushLazily(() -> recoveryPoint);
    }

    /** Waits only while two earlier buffers are still being drained, or one if the sealed buffer is oversized. */
    @Override
    public void flushLazily(Supplier<RecoveryPoint> recoveryPoint) {
        awaitedFlushCount = isPreparationRefused ? awaitedFlushCount + 1 : 0;
        isPreparationRefused = false;
        previousPacer.disablePacing();
        awaitDrain(previousDrain);
        DrainPacer predecessor = latestPacer;
        predecessor.recordNextFlush();
        var pacer = new DrainPacer(buffer.getSizeBytes(), () -> isBackgroundWorkDeferred);
        previousPacer = predecessor;
        latestPacer = pacer;
        flushThresholdBytes = chooseFlushThresholdBytes();
        WriteBuffer sealed = buffer;
        preparedBytes = 0;
        if (isOversized(sealed)) {
            // A large transaction has taken more than the buffer's share of memory.
            disablePacing();
            awaitDrain(latestDrain);
        }
        buffer = createBuffer();
        registry.addBuffer(buffer);
        long flushBytes = activeBytes.get() + backingStore.getDiskSpace().recoveryPointBytes();
        drainingBytes.addAndGet(flushBytes);
        activeBytes.set(0);
        previousDrain = latestDrain;
        // After a failed drain no later one runs, because its recovery point would cover the lost writes.
        latestDrain = previousDrain.thenRunAsync(
                () -> {
                    pacer.inheritCost(predecessor);
                    drainBuffer(sealed, recoveryPoint.get(), pacer);
                    drainingBytes.addAndGet(-flushBytes);
                },
                drainExecutor);
    }

    @Override
    public void expediteFlushes() {
        disablePacing();
        CompletableFuture<?> drain = latestDrain;
        latestDrain = drain.thenRunAsync(backingStore::expediteFlushes, drainExecutor);
    }

    @Override
    public void setBackgroundWorkDeferred(boolean isDeferred) {
        DiskSpace space = backingStore.getDiskSpace();
        isBackgroundWorkDeferred = isDeferred && !space.isFull() && space.getHeadroomBytes() >= space.compactionBytes();
        backingStore.setBackgroundWorkDeferred(isBackgroundWorkDeferred);
    }

    @Override
    public void setSpaceAwaited(boolean isAwaited) {
        backingStore.setSpaceAwaited(isAwaited);
    }

    @Override
    public long getDurableSeqno() {
        CompletableFuture<?> drain = latestDrain;
        if (drain.isDone()) {
            awaitDrain(drain);
        }
        return Math.min(drainedSeqno, backingStore.getDurableSeqno());
    }

    /** Counts a short range exactly. */
    @Override
    public SizeEstimate estimateSize(byte[] from, byte[] to) {
        try (BufferedSnapshot snapshot = createSnapshotConcurrently();
                StoreCursor cursor = snapshot.scan(from, to, false, false)) {
            long sampleBytes = 0;
            for (int keyCount = 0; keyCount < EXACT_KEY_COUNT; keyCount++) {
                if (!cursor.next()) {
                    return new SizeEstimate(keyCount, sampleBytes);
                }
                sampleBytes += cursor.getKey().length + cursor.getValue().length;
            }
            long bufferedCount = snapshot.estimateBufferedKeyCount(SearchKey.of(from), SearchKey.of(to));
            long keyCount = Math.max(
                    EXACT_KEY_COUNT,
                    bufferedCount + backingStore.estimateSize(from, to).keyCount());
            return new SizeEstimate(keyCount, keyCount * (sampleBytes / EXACT_KEY_COUNT));
        }
    }

    @Override
    public RecoveryPoint createCheckpoint(Path directory) {
        return backingStore.createCheckpoint(directory);
    }

    @Override
    public CheckpointFormat getCheckpointFormat() {
        return backingStore.getCheckpointFormat();
    }

    @Override
    public void installCheckpoint(Path directory) {
        disablePacing();
        awaitDrain(latestDrain);
        backingStore.installCheckpoint(directory);
        SnapshotRegistry previous = registry;
        preparedBytes = 0;
        activeBytes.set(0);
        buffer = createBuffer();
        synchronized (this) {
            registry = createRegistry();
        }
        previous.close();
    }

    @Override
    public synchronized void close() {
        disablePacing();
        // Waits for either outcome; a failure is reported by getDurableSeqno.
        latestDrain.handle((_, _) -> true).join();
        registry.close();
        drainExecutor.close();
        cacheExecutor.close();
        backingStore.close();
    }

    private void disablePacing() {
        previousPacer.disablePacing();
        latestPacer.disablePacing();
    }

    private WriteBuffer createBuffer() {
        return new WriteBuffer(
                pool, spillDirectory == null ? null : new SpillFile(spillDirectory, spillThresholdBytes));
    }

    private boolean isOversized(WriteBuffer measured) {
        return measured.getSizeBytes() > 2 * bufferCapacityBytes;
    }

    private boolean wouldFlushWait() {
        return !(isOversized(buffer) ? latestDrain : previousDrain).isDone();
    }

    private void throttleWrite(long sizeBytes) {
        long bytesPerSecond = backingStore.getMaxWriteBytesPerSecond();
        if (bytesPerSecond != Long.MAX_VALUE) {
            LockSupport.parkNanos(throttle.computeDelayNanos(sizeBytes, bytesPerSecond));
        }
    }

    /** It costs little throughput, because it ends with the older drain, and the drain's thread then has another buffer. */
    private void applyBackpressure(long sizeBytes) {
        long freeBytes = flushThresholdBytes + preparedBytes - buffer.getSizeBytes();
        long delayNanos = WriteThrottle.computeBackpressureNanos(sizeBytes, freeBytes, bufferCapacityBytes);
        try {
            Uninterruptibles.getUninterruptibly(previousDrain, delayNanos, TimeUnit.NANOSECONDS);
        } catch (TimeoutException | ExecutionException _) {
            // A failure is reported by getDurableSeqno.
        }
    }

    private synchronized BufferedSnapshot createSnapshotConcurrently() {
        return registry.createSnapshot();
    }

    /** All members apply the same writes, so with a fixed threshold they would all flush at the same moment. */
    private long chooseFlushThresholdBytes() {
        return ThreadLocalRandom.current().nextLong(bufferCapacityBytes / 4 * 3, bufferCapacityBytes + 1);
    }

    private SnapshotRegistry createRegistry() {
        drainedSeqno = backingStore.getDurableSeqno();
        return new SnapshotRegistry(
                buffer, new CachedSnapshot(backingStore.createSnapshot(), cacheCapacityBytes, cacheExecutor));
    }

    private void drainBuffer(WriteBuffer sealed, RecoveryPoint recoveryPoint, DrainPacer pacer) {
        // A drain is cheapest once the short transactions that read earlier versions of the buffer have ended.
        pacer.delayStartUntil(() -> registry.listOldestBufferVersions().size() == 1);
        var drain = new BufferDrain(sealed, backingStore, registry.listOldestBufferVersions(), pacer);
        registry.removeOldestBuffer(drain.writeStages(registry.getBase(), recoveryPoint));
        sealed.close();
        drainedSeqno = recoveryPoint.seqno();
    }

    private static ExecutorService createExecutor(String threadName) {
        return Executors.newSingleThreadExecutor(
                Thread.ofPlatform().daemon().name(threadName).factory());
    }

    private static void awaitDrain(CompletableFuture<?> drain) {
        try {
            drain.join();
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof StorageException cause ? cause : failure;
        }
    }

    /** A buffer that takes the place of the empty active one. */
    private final class PreparedBuffer implements PreparedWrite {
        private final WriteBuffer prepared = createBuffer();
        private boolean isApplied;

        @Override
        public void addMutations(List<Mutation> mutations) {
            long initialBytes = prepared.getSizeBytes();
            putSurplus.addAndGet(prepared.applyMutations(mutations));
            throttleWrite(prepared.getSizeBytes() - initialBytes);
        }

        @Override
        public void apply() {
            checkState(buffer.getVersion() == 0, "A prepared write must directly follow a flush");
            isApplied = true;
            buffer = prepared;
            preparedBytes = prepared.getSizeBytes();
            activeBytes.set(preparedBytes);
            registry.replaceEmptyBuffer(prepared);
            if (preparedBytes >= flushThresholdBytes && wouldFlushWait()) {
                disablePacing();
            }
        }

        @Override
        public void close() {
            if (!isApplied) {
                prepared.close();
            }
        }
    }
}
