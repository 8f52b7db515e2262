package io.blipdb.storage.rocks;

import org.rocksdb.CompressionType;

/** The compression of newly written table files. A store reads both, so the choice can change at any restart. */
public enum Compression {
    /** A negative level is an acceleration, and 32767 the default. Level 1 took twice the CPU for the same size. */
    LZ4(CompressionType.LZ4_COMPRESSION, -8, 32_767),

    /**
     * Takes a quarter less disk, for a third more CPU in flushes and compactions. It is not the default because a node
     * at peak load is short of CPU; choose it where disk space is scarcer. See {@code journal/store-compaction.md}.
     */
    ZSTD(CompressionType.ZSTD_COMPRESSION, 1, 1);

    private final CompressionType rocksType;
    private final int fastLevel;
    private final int bottommostLevel;

    Compression(CompressionType rocksType, int fastLevel, int bottommostLevel) {
        this.rocksType = rocksType;
        this.fastLevel = fastLevel;
        this.bottommostLevel = bottommostLevel;
    }

    /** Returns the compression level of files that will soon be compacted again. */
    int getFastLevel() {
        return fastLevel;
    }

    int getBottommostLevel() {
        return bottommostLevel;
    }

    CompressionType getRocksType() {
        return rocksType;
    }
}
