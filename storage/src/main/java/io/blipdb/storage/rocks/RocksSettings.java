package io.blipdb.storage.rocks;

import static com.google.common.base.Preconditions.checkArgument;

import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionOptions;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.WriteBufferManager;

/**
 * The resources of a {@link RocksStore}.
 *
 * @param memoryBytes native memory for the block cache and the memtables together
 * @param coreCount the cores available to the node, which size the compaction pool
 */
public record RocksSettings(long memoryBytes, int coreCount, Compression compression) {
    /** Each compaction of level 0 rewrites the whole next level, so it waits for many files. */
    static final int LEVEL0_COMPACTION_FILE_COUNT = 16;

    static final int LEVEL0_SLOWDOWN_FILE_COUNT = 40;

    /** Never reached: {@link WriteRateLimit} slows writes, and deletions must go on while compaction lacks space. */
    private static final int LEVEL0_STOP_FILE_COUNT = 1 << 20;

    /** The fsync of the group log waits behind each background read or write, and the rate limit acts between them. */
    static final int BACKGROUND_IO_BYTES = 256 << 10;

    private static final long MIB = 1 << 20;

    /** Index entries between restarts omit their common prefix. With whole keys, an index can be as large as the raw data. */
    private static final int INDEX_RESTART_INTERVAL = 16;

    /** One is filled while one is flushed. Each can hold a whole write buffer, and together they must fit in the cache. */
    private static final int MEMTABLE_COUNT = 2;

    /** Never reached: only the caller starts flushes, because only it knows where the contents are consistent. */
    private static final long AUTOMATIC_FLUSH_BYTES = 8192 * MIB;

    public RocksSettings {
        checkArgument(memoryBytes >= 16 * MIB, "memoryBytes must be at least 16 MiB, but is %s", memoryBytes);
        checkArgument(coreCount > 0, "coreCount must be positive, but is %s", coreCount);
    }

    public RocksSettings(long memoryBytes, int coreCount) {
        this(memoryBytes, coreCount, Compression.LZ4);
    }

    long getWriteBufferBytes() {
        return Math.min(memoryBytes / 4, 128 * MIB);
    }

    /** A compaction of level 0 needs about twice this in free space, so a small volume gets a small base level. */
    long getBaseLevelBytes(long volumeBytes) {
        return Math.min(16 * getWriteBufferBytes(), volumeBytes / 24);
    }

    static long getTableFileBytes(long volumeBytes) {
        return Math.clamp(volumeBytes / 512, MIB, 64 * MIB);
    }

    int getBackgroundJobCount() {
        return Math.clamp(coreCount / 2, 3, 8);
    }

    /**
     * Returns the options of the files that a flush ingests. Their index and filter are not partitioned, because those
     * of level 0 stay in memory anyway, and a read searches every file of that level.
     */
    Options createFlushOptions() {
        return createTableOptions(new BlockBasedTableConfig().setNoBlockCache(true));
    }

    Options createOptions(long volumeBytes) {
        // The options keep their own native references to the cache and the filter.
        try (var blockCache = new HyperClockCache(memoryBytes, 0, -1, false);
                // Most flushes need no memtable, so it borrows from the cache. A limit of 0 starts no flush.
                var memtableAccounting = new WriteBufferManager(0, blockCache);
                var lastLevelCompression = new CompressionOptions()
                        .setLevel(compression.getBottommostLevel())
                        .setEnabled(true)) {
            var tableConfig = new BlockBasedTableConfig()
                    .setBlockCache(blockCache)
                    // Partitioned and cached, so that memory does not grow with the data.
                    .setIndexType(IndexType.kTwoLevelIndexSearch)
                    .setPartitionFilters(true)
                    .setCacheIndexAndFilterBlocks(true)
                    .setPinL0FilterAndIndexBlocksInCache(true);
            return createTableOptions(tableConfig)
                    .setBottommostCompressionOptions(lastLevelCompression)
                    .setWriteBufferManager(memtableAccounting)
                    .setWriteBufferSize(AUTOMATIC_FLUSH_BYTES)
                    .setArenaBlockSize(MIB)
                    .setMaxWriteBufferNumber(MEMTABLE_COUNT)
                    // SpaceGovernor enables them once it has measured the free space.
                    .setDisableAutoCompactions(true)
                    .setAvoidFlushDuringShutdown(true)
                    .setMaxBgErrorResumeCount(0)
                    // A single writer continues from its last position, so sorted keys need no search.
                    .setAllowConcurrentMemtableWrite(false)
                    .setAvoidUnnecessaryBlockingIO(true)
                    .setMaxBackgroundJobs(getBackgroundJobCount())
                    .setMaxSubcompactions(Math.clamp(coreCount / 4, 1, 4))
                    .setMaxBytesForLevelBase(getBaseLevelBytes(volumeBytes))
                    .setTargetFileSizeBase(getTableFileBytes(volumeBytes))
                    .setLevel0FileNumCompactionTrigger(LEVEL0_COMPACTION_FILE_COUNT)
                    .setLevel0SlowdownWritesTrigger(LEVEL0_STOP_FILE_COUNT)
                    .setLevel0StopWritesTrigger(LEVEL0_STOP_FILE_COUNT)
                    // Larger merges within level 0 would let it, and the space to compact it, grow without a bound.
                    .setMaxCompactionBytes(4 * getTableFileBytes(volumeBytes))
                    .setBytesPerSync(BACKGROUND_IO_BYTES)
                    .setCompactionReadaheadSize(BACKGROUND_IO_BYTES)
                    .setWritableFileMaxBufferSize(BACKGROUND_IO_BYTES)
                    .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                    .setStatsDumpPeriodSec(0)
                    .setMaxLogFileSize(16 * MIB)
                    .setKeepLogFileNum(4);
        }
    }

    private Options createTableOptions(BlockBasedTableConfig tableConfig) {
        try (var compressionOptions = new CompressionOptions().setLevel(compression.getFastLevel());
                var filter = new BloomFilter(10)) {
            return new Options()
                    .setTableFormatConfig(tableConfig
                            .setBlockSize(8192)
                            .setIndexBlockRestartInterval(INDEX_RESTART_INTERVAL)
                            .setFilterPolicy(filter))
                    .setCompressionType(compression.getRocksType())
                    .setCompressionOptions(compressionOptions);
        }
    }
}
