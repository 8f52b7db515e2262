package io.blipdb.storage.rocks;

import io.blipdb.storage.SizeEstimate;
import java.util.List;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;

/** Counts a short range exactly, and extrapolates a long one from the density of its first keys. */
final class SizeEstimator {
    private static final int SAMPLE_KEY_COUNT = 2048;

    private SizeEstimator() {}

    static SizeEstimate estimateSize(RocksDB rocks, byte[] from, byte[] to) throws RocksDBException {
        try (var start = new Slice(from);
                var end = new Slice(to);
                var options = new ReadOptions().setIterateUpperBound(end).setFillCache(false);
                RocksIterator iterator = rocks.newIterator(options)) {
            int keyCount = 0;
            long sampleBytes = 0;
            byte[] noOutput = new byte[0];
            for (iterator.seek(from); iterator.isValid() && keyCount < SAMPLE_KEY_COUNT; iterator.next()) {
                keyCount++;
                sampleBytes += iterator.key(noOutput) + iterator.value(noOutput);
            }
            iterator.status();
            if (!iterator.isValid()) {
                return new SizeEstimate(keyCount, sampleBytes);
            }
            try (var sampleEnd = new Slice(iterator.key())) {
                return extrapolateSample(rocks, new Range(start, sampleEnd), sampleBytes, new Range(start, end));
            }
        }
    }

    private static SizeEstimate extrapolateSample(RocksDB rocks, Range sample, long sampleBytes, Range range) {
        long[] fileBytes = rocks.getApproximateSizes(List.of(sample, range), SizeApproximationFlag.INCLUDE_FILES);
        long sampleFileBytes = fileBytes[0] > 0 ? fileBytes[0] : sampleBytes;
        long keyCount =
                fileBytes[1] * SAMPLE_KEY_COUNT / sampleFileBytes + rocks.getApproximateMemTableStats(range).count;
        long boundedCount = Math.max(keyCount, SAMPLE_KEY_COUNT);
        return new SizeEstimate(boundedCount, boundedCount * (sampleBytes / SAMPLE_KEY_COUNT));
    }
}
