package io.blipdb.storage.rocks;

import org.rocksdb.CompressionType;

/** The compression of newly written table files. A store reads both, so the choice can change at any restart. */
public enum Compression {
    /** 32767 selects the library's default level. Level 1 took twice the CPU for files of the same size. */
    LZ4(CompressionType.LZ4_COMPRESSION, 32_767),

    /**
     * Takes a quarter less disk, for a third more CPU in flushes and compactions. It is not the default because a node
     * at peak load is short of CPU; choose it where disk space is scarcer. See {@code journal/store-compaction.md}.
     */
    ZSTD(CompressionType.ZSTD_COMPRESSION, 1);

    private final CompressionType rocksType;
    private final int level;

    Compression(CompressionType rocksType, int level) {
        this.rocksType = rocksType;
        this.level = level;
    }

    int getLevel() {
        return level;
    }

    CompressionType getRocksType() {
        return rocksType;
    }
}
