package io.blipdb.storage.rocks;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.annotations.VisibleForTesting;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.storage.CheckpointFormat;
import io.blipdb.storage.Directories;
import io.blipdb.storage.DiskSpace;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.RecoveryPoint;
import io.blipdb.storage.SizeEstimate;
import io.blipdb.storage.StorageException;
import io.blipdb.storage.Store;
import io.blipdb.storage.StoreSnapshot;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store on disk. Its directory holds one numbered generation, a complete RocksDB database. Installing a
 * checkpoint is one atomic rename to the next number, and readers of the previous generation finish undisturbed.
 */
public final class RocksStore implements Store {
    private static final Logger LOGGER = LoggerFactory.getLogger(RocksStore.class);

    private final StoreDirectory directory;
    private final RocksSettings settings;
    private final BackgroundRateLimit rateLimit = new BackgroundRateLimit(this::mayDeferCompaction);
    private final Options options;
    private final WriteOptions writeOptions;
    private final SpaceGovernor spaceGovernor;
    private volatile Database database;
    private long unflushedBytes;
    private boolean closed;

    private RocksStore(Path path, RocksSettings settings, Consumer<DiskSpace> spaceListener) {
        this.directory = new StoreDirectory(path);
        this.settings = settings;
        this.options = rateLimit.applyTo(settings.createOptions(path.toFile().getTotalSpace()));
        this.database = openDatabase(directory, options);
        this.writeOptions = new WriteOptions().setDisableWAL(true);
        this.spaceGovernor =
                new SpaceGovernor(path, settings, () -> database, spaceListener.andThen(this::expediteCompaction));
        spaceGovernor.getReclaimer().recordNewGeneration(database);
    }

    /**
     * Opens or creates the store in {@code directory}. Corrupt contents are moved to the subdirectory {@code corrupt}
     * and the store starts empty, to be rebuilt from the log or from a peer.
     */
    public static RocksStore open(Path directory, RocksSettings settings) {
        return open(directory, settings, _ -> {});
    }

    /** {@code spaceListener} receives each measurement of the volume, on any thread. */
    public static RocksStore open(Path directory, RocksSettings settings, Consumer<DiskSpace> spaceListener) {
        RocksLibrary.loadLibrary();
        var store = new RocksStore(directory, settings, spaceListener);
        store.limitInitialCompaction();
        store.spaceGovernor.start();
        return store;
    }

    /** Until the first flush sets a budget, compaction would take whole cores from the replay and the JIT compiler. */
    private void limitInitialCompaction() {
        if (getDurableSeqno() > 0) {
            database.execute(rocks -> {
                rateLimit.recordFlush(rocks, 0);
                return true;
            });
        }
    }

    @VisibleForTesting
    long getCompactionBytesPerSecond() {
        return rateLimit.getBytesPerSecond();
    }

    /** Verifies {@code backup}, copies it into {@code directory}, which must hold no store, and returns its seqno. */
    @CanIgnoreReturnValue
    public static long restoreCheckpoint(Path backup, Path directory) {
        return installBackup(backup, directory, (source, target) -> Files.copy(source, target));
    }

    /** Like {@link #restoreCheckpoint}, but needs no second copy of {@code backup}, which must be deleted afterwards. */
    public static long adoptCheckpoint(Path backup, Path directory) {
        return installBackup(backup, directory, Checkpoints::linkOrCopy);
    }

    private static long installBackup(Path backup, Path directory, Checkpoints.FileTransfer transfer) {
        Checkpoints.Contents contents = Backups.verifyBackup(backup);
        var target = new StoreDirectory(directory);
        checkArgument(target.recoverLatestGeneration().isEmpty(), "%s already holds a store", directory);
        Path staging = target.prepareStagingDirectory();
        Directories.createDirectories(staging);
        for (Path file : contents.files()) {
            Directories.executeUnchecked(() -> transfer.transferFile(file, staging.resolve(file.getFileName())));
        }
        target.addGeneration(staging);
        return contents.recoveryPoint().seqno();
    }

    /** Verifies every block of the closed store in {@code directory} without changing it, and returns its position. */
    public static RecoveryPoint verifyStore(Path directory) {
        return StoreDirectory.listGenerations(directory).stream()
                .max(Comparator.naturalOrder())
                .map(generation -> Checkpoints.readRecoveryPoint(generation, true))
                .orElse(RecoveryPoint.EMPTY);
    }

    private static Database openDatabase(StoreDirectory directory, Options options) {
        // An interrupted flush may have left a file that takes the last free space.
        Path staging = directory.prepareStagingDirectory();
        Optional<Path> generation = directory.recoverLatestGeneration();
        if (generation.isPresent()) {
            try {
                return Database.open(generation.get(), options);
            } catch (StorageException failure) {
                if (!failure.isCorruption()) {
                    throw failure;
                }
                Path quarantine = directory.quarantineGeneration(generation.get());
                LOGGER.error("{}. Moved it to {}; rebuilding from the log or a peer", failure.getMessage(), quarantine);
            }
        }
        Database.createEmpty(staging);
        return Database.open(directory.addGeneration(staging), options);
    }

    /** Measures the volume on the calling thread, and passes the result to the {@code spaceListener}. */
    public void checkDiskSpace() {
        spaceGovernor.runCheck();
    }

    private void expediteCompaction(DiskSpace space) {
        if (space.isFull() || spaceGovernor.isBacklogTooLarge()) {
            rateLimit.removeLimit();
        }
    }

    /** The flush of a memtable shares the rate limit of compaction. */
    private boolean mayDeferCompaction() {
        return !database.execute(BackgroundRateLimit::isFlushingMemtable);
    }

    @Override
    public RecoveryPoint readRecoveryPoint() {
        RecoveryPoint recoveryPoint = database.execute(RecoveryRecord::read);
        spaceGovernor.setRecoveryPointBytes(recoveryPoint.state().length);
        return recoveryPoint;
    }

    @Override
    public void write(List<Mutation> mutations) {
        if (unflushedBytes == 0) {
            writeBatches(List.of(RecoveryRecord.createInvalidation()));
        }
        countMutations(mutations);
        writeBatches(mutations);
    }

    private void countMutations(List<Mutation> mutations) {
        spaceGovernor.getReclaimer().countMutations(mutations);
        database.getReplacements().inspectMutations(mutations);
    }

    /** {@code sequence} is RocksDB's sequence number after the last counted mutation. */
    private void recordFlush(RocksDB rocks, long sequence) {
        spaceGovernor.getReclaimer().recordFlush(rocks, sequence);
        database.getReplacements().recordFlush(sequence);
    }

    private void writeBatches(List<Mutation> mutations) {
        var encoder = new BatchEncoder(mutations);
        unflushedBytes += database.execute(rocks -> {
            while (encoder.hasNextBatch()) {
                try (var batch = new WriteBatch(encoder.encodeNextBatch())) {
                    rocks.write(writeOptions, batch);
                }
            }
            return encoder.getMemtableBytes();
        });
    }

    @Override
    public StoreSnapshot createSnapshot() {
        return new RocksSnapshot(database, settings.memoryBytes() / 2);
    }

    @Override
    public boolean isFlushNeeded() {
        return unflushedBytes >= settings.getWriteBufferBytes();
    }

    @Override
    public long getMaxWriteBytesPerSecond() {
        long bytesPerSecond = rateLimit.getMaxWriteBytesPerSecond(database);
        return spaceGovernor.isBacklogTooLarge()
                ? Math.min(
                        bytesPerSecond,
                        WriteRateLimit.computeLowSpaceBytesPerSecond(
                                getDiskSpace().getHeadroomBytes()))
                : bytesPerSecond;
    }

    @Override
    public DiskSpace getDiskSpace() {
        return spaceGovernor.getSpace();
    }

    @Override
    public void flush(RecoveryPoint recoveryPoint) {
        prepareFlush(recoveryPoint);
        long sequence = database.execute(RocksDB::getLatestSequenceNumber);
        writeBatches(database.getRecoveryRecord().encode(recoveryPoint));
        database.execute(rocks -> {
            rateLimit.recordFlush(rocks, unflushedBytes);
            recordFlush(rocks, sequence);
            spaceGovernor.checkSnapshots(rocks);
            return true;
        });
        database.startFlush(recoveryPoint.seqno());
        unflushedBytes = 0;
    }

    private void prepareFlush(RecoveryPoint recoveryPoint) {
        spaceGovernor.setRecoveryPointBytes(recoveryPoint.state().length);
        // RocksDB cannot repeat its own writes, so the ballast must be gone before they start.
        checkDiskSpace();
        spaceGovernor.awaitFlushSpace(database);
    }

    /** Usually bypasses the memtable. */
    @Override
    public void flushSortedBatches(
            Iterable<List<Mutation>> batches, RecoveryPoint recoveryPoint, BooleanSupplier pacer) {
        prepareFlush(recoveryPoint);
        if (!database.execute(spaceGovernor.getReclaimer()::tryBeginIngestion)) {
            Store.super.flushSortedBatches(batches, recoveryPoint, pacer);
            return;
        }
        List<Mutation> record = database.getRecoveryRecord().encode(recoveryPoint);
        Path file;
        try {
            file = writeTableFile(batches, record, pacer);
        } catch (StorageException | UncheckedIOException failure) {
            LOGGER.warn("Repeating a flush that failed: {}", failure.toString());
            checkDiskSpace();
            file = writeTableFile(batches, record, pacer);
        }
        database.ingestFile(file, recoveryPoint.seqno());
        database.execute(rocks -> {
            recordFlush(rocks, rocks.getLatestSequenceNumber());
            return true;
        });
        Directories.deleteRecursively(file.resolveSibling(""));
    }

    private Path writeTableFile(Iterable<List<Mutation>> batches, List<Mutation> record, BooleanSupplier pacer) {
        Path staging = directory.prepareStagingDirectory();
        Directories.createDirectories(staging);
        Path file = staging.resolve("flush.sst");
        return database.execute(rocks -> {
            try (Options flushOptions = settings.createFlushOptions();
                    var writer = new TableFileWriter(file, flushOptions)) {
                writer.openFile();
                for (List<Mutation> batch : batches) {
                    countMutations(batch);
                    writer.addMutations(batch);
                }
                writer.addMutations(record);
                writer.finishFile(pacer);
                rateLimit.recordFlush(rocks, writer.getWrittenBytes());
                return file;
            }
        });
    }

    @Override
    public void expediteFlushes() {
        rateLimit.removeLimit();
    }

    @Override
    public void setBackgroundWorkDeferred(boolean isDeferred) {
        rateLimit.setDeferred(isDeferred);
    }

    @Override
    public void setSpaceAwaited(boolean isAwaited) {
        spaceGovernor.getReclaimer().setSpaceAwaited(isAwaited);
    }

    @Override
    public long getDurableSeqno() {
        return database.pollDurableSeqno();
    }

    @Override
    public SizeEstimate estimateSize(byte[] from, byte[] to) {
        return database.execute(rocks -> SizeEstimator.estimateSize(rocks, from, to));
    }

    @Override
    public RecoveryPoint createCheckpoint(Path target) {
        return database.execute(rocks -> Checkpoints.createCheckpoint(rocks, target));
    }

    @Override
    public CheckpointFormat getCheckpointFormat() {
        return new RocksCheckpointFormat();
    }

    @Override
    public void installCheckpoint(Path source) {
        Database previous = database;
        database = Database.open(directory.addGeneration(source), options);
        unflushedBytes = 0;
        spaceGovernor.getReclaimer().recordNewGeneration(database);
        previous.releaseAndDelete();
    }

    @Override
    public synchronized void close() {
        if (!closed) {
            closed = true;
            spaceGovernor.close();
            rateLimit.close();
            writeOptions.close();
            database.release();
            options.close();
        }
    }
}
