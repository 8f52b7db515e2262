package io.blipdb.storage.rocks;

import org.rocksdb.CompressionType;

/** The compression of newly written table files. A store reads both, so the choice can change at any restart. */
public enum Compression {
    LZ4(CompressionType.LZ4_COMPRESSION),

    /**
     * Takes a quarter less disk, for a third more CPU in flushes and compactions. It is not the default because a node
     * at peak load is short of CPU; choose it where disk space is scarcer. See {@code journal/store-compaction.md}.
     */
    ZSTD(CompressionType.ZSTD_COMPRESSION);

    private final CompressionType rocksType;

    Compression(CompressionType rocksType) {
        this.rocksType = rocksType;
    }

    CompressionType getRocksType() {
        return rocksType;
    }
}
