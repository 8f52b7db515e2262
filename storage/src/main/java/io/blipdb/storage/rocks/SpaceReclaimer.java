package io.blipdb.storage.rocks;

import com.google.common.base.Stopwatch;
import io.blipdb.storage.DiskSpace;
import io.blipdb.storage.Mutation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;

/**
 * Frees deleted data while disk space is low, by compacting the files that exist after a deletion into the last level.
 * It lowers the {@code ttl} option to their age. A manual compaction would flush the memtable, at a position where that
 * is inconsistent.
 */
final class SpaceReclaimer {
    private static final Duration DEFAULT_TTL = Duration.ofDays(30);

    /** RocksDB stores the times of files in seconds. */
    private static final Duration ADJUSTMENT_INTERVAL = Duration.ofSeconds(1);

    /** Covers a flush that is still running, and the rounding of its file's time. */
    private static final Duration FLUSH_DURATION = Duration.ofSeconds(3);

    /** Reclaiming does not empty a level of this many files during one flush.  */
    private static final int MIN_LASTING_FILE_COUNT = 8;

    /** On a full volume, more values than this are no bookkeeping, but rows that ON DELETE SET NULL has replaced. */
    private static final long MAX_BOOKKEEPING_BYTES = 1 << 20;

    /**
     * The deletions of one flush, which a snapshot below RocksDB's {@code sequence} number does not see.
     *
     * @param rangeBytes the size of the deleted ranges in table files
     */
    private record Deletion(long sequence, boolean hasRange, long rangeBytes) {}

    private final Queue<Deletion> retainedDeletions = new ArrayDeque<>();

    /** The generation that {@link #areCompactionsDisabled} describes. Each one opens with them disabled. */
    private @Nullable RocksDB configuredDatabase;

    private boolean areCompactionsDisabled;

    private boolean hasPendingDeletions;

    /** What the flushes have added since the pass started. */
    private long passPutBytes;

    private final Stopwatch sinceAdjustment = Stopwatch.createStarted();
    private @Nullable Stopwatch sinceStart;
    private boolean wasFull;
    private boolean isPausedForIngestion;
    private boolean passFollowsDeletion;
    private boolean wasRetainedBySnapshot;
    private volatile boolean isSpaceAwaited;

    // Only the store's writer uses these.
    private long deletionSurplus;
    private long putBytes;
    private final List<Mutation.DeleteRange> deletedRanges = new ArrayList<>();

    /**
     * Returns whether the next flush may be ingested. RocksDB puts an ingested file into the lowest empty level. From
     * there one compaction would rewrite the whole level below, because the file spans all keys. A file in level 0 or
     * in the base level prevents that, unless it is about to be reclaimed.
     */
    synchronized boolean tryBeginIngestion(RocksDB rocks) throws RocksDBException {
        long baseLevel = rocks.getLongProperty("rocksdb.base-level");
        int baseFileCount = countFiles(rocks, baseLevel);
        if (baseFileCount >= MIN_LASTING_FILE_COUNT) {
            return true;
        }
        isPausedForIngestion = sinceStart == null
                && (baseLevel == rocks.numberLevels() - 1 || baseFileCount > 0 || countFiles(rocks, 0) > 0);
        return isPausedForIngestion;
    }

    void countMutations(List<Mutation> mutations) {
        for (Mutation mutation : mutations) {
            deletionSurplus += mutation instanceof Mutation.Put ? -1 : 1;
            if (mutation instanceof Mutation.DeleteRange range) {
                deletedRanges.add(range);
            } else if (mutation instanceof Mutation.Put put) {
                putBytes += put.key().length + put.length();
            }
        }
    }

    /**
     * Ignores the deletions of an ordinary load, which would keep the whole store in compaction.
     *
     * @param sequence RocksDB's sequence number after the last counted mutation
     */
    synchronized void recordFlush(RocksDB rocks, long sequence) {
        isPausedForIngestion = false;
        if (!wasFull) {
            passPutBytes += putBytes;
            putBytes = 0;
        }
        if (!deletedRanges.isEmpty() || deletionSurplus > 0 || putBytes > MAX_BOOKKEEPING_BYTES) {
            putBytes = 0;
            long rangeBytes = deletedRanges.stream()
                    .mapToLong(range -> measureFileBytes(rocks, range))
                    .sum();
            retainedDeletions.add(new Deletion(sequence, !deletedRanges.isEmpty(), rangeBytes));
        }
        deletionSurplus = 0;
        deletedRanges.clear();
    }

    /** RocksDB looks for expired files only when its files or options change, so the option is set repeatedly. */
    synchronized void adjustCompaction(RocksDB rocks, DiskSpace space) throws RocksDBException {
        hasPendingDeletions |= isSpaceAwaited && wasRetainedBySnapshot && !space.isRetainedBySnapshot();
        wasRetainedBySnapshot = space.isRetainedBySnapshot();
        if ((space.isFull() && !wasFull)
                || ((space.isLow() || isSpaceAwaited) && hasPendingDeletions)
                || (isSpaceAwaited && sinceStart == null && hasBacklog(space))) {
            passFollowsDeletion = hasPendingDeletions || (passFollowsDeletion && sinceStart != null);
            hasPendingDeletions = false;
            sinceStart = Stopwatch.createStarted();
            passPutBytes = 0;
        }
        wasFull = space.isFull();
        if (sinceStart == null
                || isPausedForIngestion
                || sinceAdjustment.elapsed().compareTo(ADJUSTMENT_INTERVAL) < 0) {
            return;
        }
        sinceAdjustment.reset().start();
        Duration age = sinceStart.elapsed().minus(FLUSH_DURATION);
        // Under load the base level never loses its age, but ordinary compactions carry its deletions down.
        boolean isOvertaken = passPutBytes > space.compactionBytes() && !space.isFull();
        if (age.compareTo(FLUSH_DURATION) > 0 && (isOvertaken || !isCompacting(rocks))) {
            sinceStart = null;
        }
        long ttlSeconds = sinceStart == null ? DEFAULT_TTL.toSeconds() : Math.max(1, age.toSeconds());
        rocks.setOptions(MutableColumnFamilyOptions.builder().setTtl(ttlSeconds).build());
    }

    /**
     * Returns whether the last snapshot that preceded some deletion has ended. Until then, compaction would only copy
     * the deleted data. For a range that is one compaction of all its files, which RocksDB starts by itself and can
     * abort only between batches of rows, so none may start on a full volume, or if the copy cannot fit.
     */
    @SuppressWarnings("ReferenceEquality")
    synchronized boolean checkSnapshots(RocksDB rocks, DiskSpace space) throws RocksDBException {
        long oldestSequence = readOldestSnapshotSequence(rocks);
        boolean hasReleased = retainedDeletions.removeIf(deletion -> deletion.sequence() <= oldestSequence);
        hasPendingDeletions |= hasReleased;
        long copiedBytes =
                retainedDeletions.stream().mapToLong(Deletion::rangeBytes).sum();
        boolean mustDisable = retainedDeletions.stream().anyMatch(Deletion::hasRange)
                && (space.isFull() || copiedBytes > space.freeBytes() - space.getMarginBytes() / 2);
        if (rocks != configuredDatabase || mustDisable != areCompactionsDisabled) {
            rocks.setOptions(MutableColumnFamilyOptions.builder()
                    .setDisableAutoCompactions(mustDisable)
                    .build());
            configuredDatabase = rocks;
            areCompactionsDisabled = mustDisable;
        }
        return hasReleased;
    }

    /** Returns {@link Long#MAX_VALUE} if no snapshot is open. */
    static long readOldestSnapshotSequence(RocksDB rocks) throws RocksDBException {
        return rocks.getLongProperty("rocksdb.num-snapshots") == 0
                ? Long.MAX_VALUE
                : rocks.getLongProperty("rocksdb.oldest-snapshot-sequence");
    }

    void setSpaceAwaited(boolean isAwaited) {
        isSpaceAwaited = isAwaited;
    }

    /** See {@link DiskSpace#isCompactable}. Without deletions a pass frees only the reserve for its backlog, and never the margin. */
    synchronized boolean isCompactable(DiskSpace space) {
        boolean freesDeletions = hasPendingDeletions || (sinceStart != null && passFollowsDeletion);
        boolean freesReserve = (sinceStart != null || hasBacklog(space)) && space.freeBytes() > space.getMarginBytes();
        return !areCompactionsDisabled && (freesDeletions || freesReserve);
    }

    /** Returns whether the flushes since the last pass have added enough to justify another. */
    private boolean hasBacklog(DiskSpace space) {
        return passPutBytes > space.getMarginBytes() / 8;
    }

    synchronized boolean hasUnreclaimedData() {
        return !retainedDeletions.isEmpty() || hasPendingDeletions || sinceStart != null;
    }

    /** A generation has its own sequence numbers, and the files with which it opens may hold deletions. */
    synchronized void recordNewGeneration(Database database) {
        retainedDeletions.clear();
        hasPendingDeletions = database.execute(rocks -> rocks.getLongProperty("rocksdb.live-sst-files-size") > 0);
    }

    private static long measureFileBytes(RocksDB rocks, Mutation.DeleteRange range) {
        try (var start = new Slice(range.key());
                var end = new Slice(range.end())) {
            return rocks.getApproximateSizes(List.of(new Range(start, end)), SizeApproximationFlag.INCLUDE_FILES)[0];
        }
    }

    private static int countFiles(RocksDB rocks, long level) throws RocksDBException {
        return Integer.parseInt(rocks.getProperty("rocksdb.num-files-at-level" + level));
    }

    private static boolean isCompacting(RocksDB rocks) throws RocksDBException {
        return rocks.getLongProperty("rocksdb.num-running-compactions") > 0
                || rocks.getLongProperty("rocksdb.compaction-pending") > 0;
    }
}
