package io.blipdb.storage.rocks;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.blipdb.storage.CheckpointFormat;
import io.blipdb.storage.Directories;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** A checkpoint of immutable table files, and the small files that list them. */
final class RocksCheckpointFormat implements CheckpointFormat {
    /** Covers a table's properties, which hold the random id of the session that wrote it and its file number. */
    private static final int TABLE_TAIL_BYTES = 64 << 10;

    static boolean isTableFile(Path file) {
        return file.toString().endsWith(".sst");
    }

    @Override
    public long computeFingerprint(Path file) {
        return Directories.executeUnchecked(() -> {
            long sizeBytes = Files.size(file);
            long offset = isTableFile(file) ? Math.max(0, sizeBytes - TABLE_TAIL_BYTES) : 0;
            return MoreFiles.asByteSource(file)
                    .slice(offset, sizeBytes)
                    .hash(Hashing.sha256())
                    .asLong();
        });
    }

    @Override
    public void verifyFile(Path file) {
        if (!isTableFile(file)) {
            return;
        }
        // The checksum pass skips the partitions of a filter. Opening reads them, if it has the filter's policy.
        try (var filter = new BloomFilter();
                var options = new Options().setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(filter));
                var reader = new SstFileReader(options)) {
            reader.open(file.toString());
            reader.verifyChecksum();
        } catch (RocksDBException failure) {
            throw Database.describeFailure(file, failure);
        }
    }

    @Override
    public void verifyDirectory(Path directory) {
        Checkpoints.readRecoveryPoint(directory, false);
    }
}
