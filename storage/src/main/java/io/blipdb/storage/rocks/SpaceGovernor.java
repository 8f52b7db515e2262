package io.blipdb.storage.rocks;

import com.google.common.math.LongMath;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.storage.Directories;
import io.blipdb.storage.DiskSpace;
import io.blipdb.storage.LinuxFiles;
import java.io.File;
import java.nio.file.Path;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.MutableDBOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures a store's volume on its own thread, and keeps compaction within the free space. See {@code journal/disk-space.md}.
 */
final class SpaceGovernor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SpaceGovernor.class);

    /** The next measurement is due before writes at this rate could exhaust the space. */
    private static final long MAX_FILL_BYTES_PER_MILLI = 4 << 20;

    private static final long MIN_USABLE_BYTES = 16 << 20;
    private static final long MIN_INTERVAL_MILLIS = 10;
    private static final long MAX_INTERVAL_MILLIS = 1000;

    /** Two compactions below level 0, each of one file and the eleven that it overlaps. */
    private static final int LOWER_COMPACTION_FILE_COUNT = 24;

    /** The applier waits behind a flush, which may wait twice. Both must fit in the default {@code eviction_timeout}. */
    private static final long FLUSH_DELAY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().daemon().name("store-space").factory());
    private final SpaceReclaimer reclaimer = new SpaceReclaimer();
    private final File directory;
    private final RocksSettings settings;
    private final Supplier<Database> databases;
    private final Consumer<DiskSpace> listener;
    private volatile DiskSpace space = DiskSpace.UNLIMITED;
    private volatile boolean isBacklogTooLarge;
    private volatile long recoveryPointBytes;
    private boolean isShortOfInodes;

    /** The least size of the store since the volume became full and reclaiming began. */
    private long baselineStoreBytes = Long.MAX_VALUE;

    /** The generation whose compactions are aborted. */
    private @Nullable Database suspendedDatabase;

    /** The generation that runs one compaction at a time. */
    private @Nullable Database serializedDatabase;

    /** Since the last suspension. On a volume with less than the margin, compaction may use half of this. */
    private long peakUsableBytes;

    private volatile DiskSpace spaceAtSuspension = DiskSpace.UNLIMITED;

    SpaceGovernor(Path directory, RocksSettings settings, Supplier<Database> databases, Consumer<DiskSpace> listener) {
        this.directory = directory.toFile();
        this.settings = settings;
        this.databases = databases;
        this.listener = listener;
        timer.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        timer.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy());
    }

    /** Takes the first measurement on the calling thread. */
    void start() {
        runPeriodicCheck();
    }

    SpaceReclaimer getReclaimer() {
        return reclaimer;
    }

    DiskSpace getSpace() {
        return space;
    }

    /** Returns whether writes must slow down, because the backlog of compaction would soon need all free space. */
    boolean isBacklogTooLarge() {
        return isBacklogTooLarge;
    }

    void setRecoveryPointBytes(long sizeBytes) {
        recoveryPointBytes = sizeBytes;
    }

    /** Delays a flush that could take the space of a running compaction, which frees earlier recovery points. */
    void awaitFlushSpace(Database database) {
        long startNanos = System.nanoTime();
        while (directory.getUsableSpace() < MIN_USABLE_BYTES + 4 * recoveryPointBytes
                && System.nanoTime() - startNanos < FLUSH_DELAY_TIMEOUT_NANOS
                && database.execute(SpaceGovernor::isWritingFiles)) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(MIN_INTERVAL_MILLIS));
        }
    }

    private static boolean isWritingFiles(RocksDB rocks) throws RocksDBException {
        return BackgroundRateLimit.isFlushingMemtable(rocks)
                || rocks.getLongProperty("rocksdb.num-running-compactions") > 0;
    }

    /** A suspended compaction may fit once no snapshot keeps the deleted data in its output. */
    void checkSnapshots(RocksDB rocks) throws RocksDBException {
        if (reclaimer.checkSnapshots(rocks, space)) {
            spaceAtSuspension = DiskSpace.UNLIMITED;
        }
    }

    @Override
    public void close() {
        timer.close();
    }

    /** Takes a measurement on the calling thread, and returns the milliseconds until the next one is due. */
    @CanIgnoreReturnValue
    synchronized long runCheck() {
        Database database = databases.get();
        try {
            return database.execute(rocks -> checkSpace(database, rocks)) / MAX_FILL_BYTES_PER_MILLI;
        } catch (RuntimeException failure) {
            LOGGER.warn("Cannot check the disk space of {}: {}", directory, failure.toString());
            return MAX_INTERVAL_MILLIS;
        }
    }

    private void runPeriodicCheck() {
        long intervalMillis = runCheck();
        var _ = timer.schedule(
                this::runPeriodicCheck,
                Math.clamp(intervalMillis, MIN_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS),
                TimeUnit.MILLISECONDS);
    }

    /** Returns the unused bytes of the volume. */
    @SuppressWarnings("ReferenceEquality")
    private long checkSpace(Database database, RocksDB rocks) throws RocksDBException {
        LevelSizes sizes = LevelSizes.measure(rocks);
        long volumeBytes = directory.getTotalSpace();
        long usableBytes = measureUsableBytes(volumeBytes);
        // Before the reserve is needed, compactions run one at a time.
        long compactionBytes = Math.min(
                sizes.liveBytes(),
                Math.max(
                        sizes.level0Bytes() + sizes.baseLevelBytes(),
                        LOWER_COMPACTION_FILE_COUNT * RocksSettings.getTableFileBytes(volumeBytes)));
        baselineStoreBytes = space.isFull() && (suspendedDatabase == database || reclaimer.hasUnreclaimedData())
                ? Math.min(baselineStoreBytes, sizes.liveBytes())
                : sizes.liveBytes();
        space = new DiskSpace(
                        volumeBytes,
                        sizes.liveBytes(),
                        usableBytes + Math.min(sizes.outputBytes(), compactionBytes),
                        compactionBytes,
                        recoveryPointBytes,
                        measureFlushingBytes(rocks),
                        sizes.liveBytes() - baselineStoreBytes,
                        suspendedDatabase != database && reclaimer.isCompactable(space),
                        database.getReplacements()
                                .hasReplacementAfter(SpaceReclaimer.readOldestSnapshotSequence(rocks)),
                        space.state())
                .withNextState();
        isBacklogTooLarge = sizes.level0Bytes() > settings.getBaseLevelBytes(volumeBytes)
                && space.getHeadroomBytes() < compactionBytes;
        listener.accept(space);
        limitCompaction(database, rocks, usableBytes);
        checkSnapshots(rocks);
        if (suspendedDatabase != database) {
            limitConcurrency(database, rocks);
            reclaimer.adjustCompaction(rocks, space);
        }
        return usableBytes;
    }

    /** Free blocks are usable only as far as there are inodes for the table files that would fill them. */
    private long measureUsableBytes(long volumeBytes) {
        long blockBytes = directory.getUsableSpace();
        long inodeCount = Directories.executeUnchecked(() -> LinuxFiles.countFreeInodes(directory.toPath()));
        long inodeBytes = LongMath.saturatedMultiply(inodeCount, RocksSettings.getTableFileBytes(volumeBytes));
        boolean wasShortOfInodes = isShortOfInodes;
        isShortOfInodes = space.isLow() && (wasShortOfInodes || inodeBytes < blockBytes);
        if (isShortOfInodes && !wasShortOfInodes) {
            LOGGER.warn("The volume of {} has only {} free inodes, which limits its free space", directory, inodeCount);
        }
        return Math.min(blockBytes, inodeBytes);
    }

    private static long measureFlushingBytes(RocksDB rocks) throws RocksDBException {
        return Math.max(
                0,
                rocks.getLongProperty("rocksdb.cur-size-all-mem-tables")
                        - rocks.getLongProperty("rocksdb.cur-size-active-mem-table"));
    }

    /** A long compaction retains every file that existed at its start, including those that others replace. */
    @SuppressWarnings("ReferenceEquality")
    private void limitConcurrency(Database database, RocksDB rocks) throws RocksDBException {
        boolean isSerialized = database == serializedDatabase;
        if (isSerialized != space.getHeadroomBytes() < (isSerialized ? 3 : 2) * space.compactionBytes()) {
            // Of two jobs, one is for flushes.
            rocks.setDBOptions(MutableDBOptions.builder()
                    .setMaxBackgroundJobs(isSerialized ? settings.getBackgroundJobCount() : 2)
                    .build());
            serializedDatabase = isSerialized ? null : database;
        }
    }

    /** The size of a compaction's output is unknown in advance, so one that may not fit runs until space is short. */
    @SuppressWarnings("ReferenceEquality")
    private void limitCompaction(Database database, RocksDB rocks, long usableBytes) {
        peakUsableBytes = Math.max(peakUsableBytes, usableBytes);
        long minUsableBytes = Math.clamp(peakUsableBytes / 2, MIN_USABLE_BYTES, space.getMarginBytes() / 2);
        if (database != suspendedDatabase) {
            if (usableBytes < minUsableBytes) {
                rocks.abortAllCompactions();
                suspendedDatabase = database;
                spaceAtSuspension = space;
                peakUsableBytes = 0;
                LOGGER.warn("Suspended compaction, because only {} MiB of disk space are free", usableBytes >> 20);
            }
        } else if (usableBytes > minUsableBytes + MIN_USABLE_BYTES / 2 && mayCompactionFit()) {
            rocks.resumeAllCompactions();
            suspendedDatabase = null;
            LOGGER.info("Resumed compaction with {} MiB of free disk space", usableBytes >> 20);
        }
    }

    /** A flush changes the size of the store, and its deletions may have made the output smaller. */
    private boolean mayCompactionFit() {
        return space.storeBytes() != spaceAtSuspension.storeBytes()
                || space.freeBytes() > spaceAtSuspension.freeBytes() + space.getMarginBytes() / 8;
    }
}
