package io.blipdb.storage.rocks;

import io.blipdb.storage.DiskSpace;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactionOptions;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Frees overwritten values while automatic compactions are disabled, by merging the files of level 0 into one. */
final class Level0Compactor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Level0Compactor.class);

    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("store-level0").factory());

    /** The generation of the running compaction. */
    private @Nullable RocksDB compactingDatabase;

    /**
     * Starts a compaction that fits in {@code space}, once level 0 has doubled or has grown by an eighth of the headroom.
     * Its largest file stands for the output of the previous one.
     */
    synchronized void startCompactionIfDue(Database database, DiskSpace space) {
        if (compactingDatabase != null) {
            return;
        }
        LevelMetaData level = database.execute(
                rocks -> rocks.getColumnFamilyMetaData().levels().getFirst());
        long largestBytes =
                level.files().stream().mapToLong(SstFileMetaData::size).max().orElse(0);
        long tableFileBytes = RocksSettings.getTableFileBytes(space.volumeBytes());
        long minGrowthBytes = Math.max(tableFileBytes, Math.min(largestBytes, space.getHeadroomBytes() / 8));
        if (level.size() - largestBytes < minGrowthBytes
                || level.size() > space.freeBytes() - space.getMarginBytes()
                || level.files().stream().anyMatch(SstFileMetaData::beingCompacted)) {
            return;
        }
        List<String> fileNames =
                level.files().stream().map(SstFileMetaData::fileName).toList();
        RocksDB rocks = database.retain();
        compactingDatabase = rocks;
        executor.execute(() -> compactFiles(database, rocks, fileNames, tableFileBytes));
    }

    private void compactFiles(Database database, RocksDB rocks, List<String> fileNames, long tableFileBytes) {
        // The limit does not split an output in level 0. Without it, RocksDB preallocates the size of the input.
        try (var options = new CompactionOptions().setOutputFileSizeLimit(tableFileBytes)) {
            rocks.compactFiles(options, fileNames, 0, -1, null);
        } catch (RocksDBException failure) {
            LOGGER.warn(
                    "Cannot compact level 0: {}",
                    database.translateFailure(failure).toString());
        } finally {
            synchronized (this) {
                compactingDatabase = null;
            }
            database.release();
        }
    }

    @Override
    public void close() {
        synchronized (this) {
            if (compactingDatabase != null) {
                compactingDatabase.abortAllCompactions();
            }
        }
        executor.close();
    }
}
