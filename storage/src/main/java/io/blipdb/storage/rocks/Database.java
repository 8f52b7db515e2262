package io.blipdb.storage.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.storage.CacheMissException;
import io.blipdb.storage.Directories;
import io.blipdb.storage.ReferenceCount;
import io.blipdb.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One open generation. It is reference-counted, because a call into a closed RocksDB handle crashes the process. */
final class Database {
    private static final Logger LOGGER = LoggerFactory.getLogger(Database.class);

    /** Records corruption found at run time, which opening the database would not detect. */
    private static final String CORRUPTION_MARKER = "CORRUPT";

    @FunctionalInterface
    interface Operation<T> {
        T execute(RocksDB rocks) throws RocksDBException;
    }

    private final Path directory;
    private final RocksDB rocks;
    private final RecoveryRecord recoveryRecord = new RecoveryRecord();
    private final ReplacementTracker replacements =
            new ReplacementTracker(key -> execute(handle -> handle.get(key, new byte[0])));
    private final ReferenceCount referenceCount = new ReferenceCount();
    private final Set<RocksCursor> cursorsWithIterator = ConcurrentHashMap.newKeySet();
    private final Queue<Long> flushingSeqnos = new ArrayDeque<>();
    private long durableSeqno;
    private long toleratedErrorCount;
    private volatile boolean obsolete;

    /** Reported to the writer, so that the node stops whichever reader found it. */
    private volatile @Nullable StorageException fatalFailure;

    private Database(Path directory, RocksDB rocks) throws RocksDBException {
        this.directory = directory;
        this.rocks = rocks;
        this.durableSeqno = recoveryRecord.load(rocks).seqno();
    }

    static void createEmpty(Path directory) {
        try (var options = new Options().setCreateIfMissing(true)) {
            RocksDB.open(options, directory.toString()).closeE();
        } catch (RocksDBException failure) {
            throw describeFailure(directory, failure);
        }
    }

    static Database open(Path directory, Options options) {
        if (Files.exists(directory.resolve(CORRUPTION_MARKER)) || !hasManifest(directory)) {
            throw new StorageException("The store in " + directory + " is corrupt", true, null);
        }
        try {
            RocksDB rocks = RocksDB.open(options, directory.toString());
            try {
                return new Database(directory, rocks);
            } catch (RocksDBException | RuntimeException failure) {
                rocks.close();
                throw failure;
            }
        } catch (RocksDBException failure) {
            throw describeFailure(directory, failure);
        }
    }

    /** RocksDB reports a missing manifest as an I/O error, like a fault of the environment. */
    private static boolean hasManifest(Path directory) {
        Path current = directory.resolve("CURRENT");
        if (Files.notExists(current)) {
            return false;
        }
        String manifestName =
                new String(Directories.executeUnchecked(() -> Files.readAllBytes(current)), UTF_8).strip();
        return Directories.listEntries(directory).stream()
                .anyMatch(file -> file.getFileName().toString().equals(manifestName));
    }

    /** Only the store's writer may use it. */
    RecoveryRecord getRecoveryRecord() {
        return recoveryRecord;
    }

    ReplacementTracker getReplacements() {
        return replacements;
    }

    /** Returns whether a later generation has replaced this one. */
    boolean isObsolete() {
        return obsolete;
    }

    /** Returns the handle, which stays valid until the matching {@link #release()}. */
    RocksDB retain() {
        if (!referenceCount.tryRetain()) {
            throw new IllegalStateException("The store in " + directory + " is closed");
        }
        return rocks;
    }

    void release() {
        if (referenceCount.release()) {
            rocks.close();
            if (obsolete) {
                Directories.deleteRecursively(directory);
            }
        }
    }

    void releaseAndDelete() {
        obsolete = true;
        release();
    }

    @CanIgnoreReturnValue
    <T> T execute(Operation<T> operation) {
        RocksDB handle = retain();
        try {
            return operation.execute(handle);
        } catch (RocksDBException failure) {
            throw translateFailure(failure);
        } finally {
            release();
        }
    }

    void addCursor(RocksCursor cursor) {
        cursorsWithIterator.add(cursor);
    }

    void removeCursor(RocksCursor cursor) {
        cursorsWithIterator.remove(cursor);
    }

    /** An iterator pins the memtables and table files of the time at which it was opened, however long its client stalls. */
    private void releaseIdleIterators() {
        cursorsWithIterator.forEach(RocksCursor::releaseIdleIterator);
    }

    void startFlush(long seqno) {
        releaseIdleIterators();
        try (var options = new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true)) {
            execute(handle -> {
                handle.flush(options);
                return seqno;
            });
        }
        synchronized (this) {
            flushingSeqnos.add(seqno);
        }
    }

    /** Atomically adds a table file that holds the recovery record of {@code seqno}, after all earlier flushes. */
    void ingestFile(Path file, long seqno) {
        releaseIdleIterators();
        // Unlike an ingestion, a write waits while compaction is too far behind.
        writeEmptyBatch();
        try (var options = new IngestExternalFileOptions().setMoveFiles(true)) {
            execute(handle -> {
                handle.ingestExternalFile(List.of(file.toString()), options);
                return seqno;
            });
        }
        synchronized (this) {
            flushingSeqnos.add(seqno);
        }
    }

    /** Each flush seals one memtable, and RocksDB commits sealed memtables to its manifest in order. */
    synchronized long pollDurableSeqno() {
        StorageException found = fatalFailure;
        if (found != null) {
            throw found;
        }
        if (flushingSeqnos.isEmpty()) {
            return durableSeqno;
        }
        long errorCount = execute(handle -> handle.getLongProperty("rocksdb.background-errors"));
        if (errorCount > toleratedErrorCount) {
            // Each background error fails later writes with its cause, except that of a compaction without disk space.
            writeEmptyBatch();
            LOGGER.warn("A compaction in {} failed, and is repeated once there is disk space", directory);
            toleratedErrorCount = errorCount;
        }
        long unflushedCount = execute(handle -> handle.getLongProperty("rocksdb.num-immutable-mem-table"));
        while (flushingSeqnos.size() > unflushedCount) {
            durableSeqno = flushingSeqnos.remove();
        }
        return durableSeqno;
    }

    private void writeEmptyBatch() {
        try (var options = new WriteOptions().setDisableWAL(true);
                var emptyBatch = new WriteBatch()) {
            execute(handle -> {
                handle.write(options, emptyBatch);
                return true;
            });
        }
    }

    /** An I/O error of a read is fatal. That of another operation may concern only its target, such as a backup. */
    RuntimeException translateReadFailure(RocksDBException failure) {
        if (hasCode(failure, Status.Code.IOError)) {
            fatalFailure = describeFailure(directory, failure);
        }
        return translateFailure(failure);
    }

    RuntimeException translateFailure(RocksDBException failure) {
        if (hasCode(failure, Status.Code.Incomplete)) {
            return new CacheMissException();
        }
        StorageException translated = describeFailure(directory, failure);
        if (translated.isCorruption()) {
            try {
                Files.writeString(directory.resolve(CORRUPTION_MARKER), failure.toString());
            } catch (IOException markerFailure) {
                LOGGER.error("Cannot mark the store in {} as corrupt", directory, markerFailure);
            }
            fatalFailure = translated;
        }
        return translated;
    }

    static StorageException describeFailure(Path directory, RocksDBException failure) {
        boolean corruption = hasCode(failure, Status.Code.Corruption);
        String condition = corruption ? " is corrupt: " : " failed: ";
        return new StorageException(
                "The store in " + directory + condition + failure.getMessage(), corruption, failure);
    }

    private static boolean hasCode(RocksDBException failure, Status.Code code) {
        return failure.getStatus() != null && failure.getStatus().getCode() == code;
    }
}
