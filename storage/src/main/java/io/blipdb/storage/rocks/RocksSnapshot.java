package io.blipdb.storage.rocks;

import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.StoreSnapshot;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;

/** A RocksDB snapshot with its read options, which all readers of the snapshot share. */
final class RocksSnapshot implements StoreSnapshot {

    private final Database database;
    private final long maxCachedScanBytes;
    private final RocksDB rocks;
    private final Snapshot snapshot;
    private final ReadOptions blockingOptions;
    private final ReadOptions cacheOnlyOptions;

    RocksSnapshot(Database database, long maxCachedScanBytes) {
        this.maxCachedScanBytes = maxCachedScanBytes;
        this.database = database;
        this.rocks = database.retain();
        this.snapshot = rocks.getSnapshot();
        this.blockingOptions = new ReadOptions().setSnapshot(snapshot);
        this.cacheOnlyOptions = new ReadOptions().setSnapshot(snapshot).setReadTier(ReadTier.BLOCK_CACHE_TIER);
    }

    @Override
    public byte @Nullable [] get(byte[] key, boolean cacheOnly) {
        try {
            return cacheOnly
                    ? CacheOnlyReader.getThreadReader().readValue(rocks, cacheOnlyOptions, key)
                    : rocks.get(blockingOptions, key);
        } catch (RocksDBException failure) {
            throw database.translateReadFailure(failure);
        }
    }

    @Override
    public StoreCursor scan(byte[] from, byte[] to, boolean reverse, boolean cacheOnly) {
        return new RocksCursor(
                database, rocks, cacheOnly ? cacheOnlyOptions : blockingOptions, from, to, reverse, maxCachedScanBytes);
    }

    @Override
    public boolean retainsReplacedData() {
        return database.isObsolete() || database.getReplacements().hasReplacementAfter(snapshot.getSequenceNumber());
    }

    @Override
    public void close() {
        blockingOptions.close();
        cacheOnlyOptions.close();
        rocks.releaseSnapshot(snapshot);
        database.release();
    }
}
