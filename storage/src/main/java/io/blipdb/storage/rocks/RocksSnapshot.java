package io.blipdb.storage.rocks;

import static com.google.common.base.Preconditions.checkState;

import io.blipdb.storage.CacheMissException;
import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.StoreSnapshot;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/** A RocksDB snapshot with its read options, which all readers of the snapshot share. */
final class RocksSnapshot implements StoreSnapshot {
    private static final int COPY_BUFFER_BYTES = 256;

    private final Database database;
    private final RocksDB rocks;
    private final Snapshot snapshot;
    private final ReadOptions blockingOptions;
    private final ReadOptions cacheOnlyOptions;

    RocksSnapshot(Database database) {
        this.database = database;
        this.rocks = database.retain();
        this.snapshot = rocks.getSnapshot();
        this.blockingOptions = new ReadOptions().setSnapshot(snapshot);
        this.cacheOnlyOptions = new ReadOptions()
                .setSnapshot(snapshot)
                .setReadTier(ReadTier.BLOCK_CACHE_TIER)
                .setMaxSkippableInternalKeys(CacheMissException.MAX_SKIPPED_KEY_COUNT);
    }

    @Override
    public byte @Nullable [] get(byte[] key, boolean cacheOnly) {
        try {
            return cacheOnly
                    ? CacheOnlyReader.getThreadReader().readValue(rocks, cacheOnlyOptions, key)
                    : rocks.get(blockingOptions, key);
        } catch (RocksDBException failure) {
            throw database.translateFailure(failure);
        }
    }

    @Override
    public StoreCursor scan(byte[] from, byte[] to, boolean reverse, boolean cacheOnly) {
        return new RangeCursor(from, to, reverse, cacheOnly ? cacheOnlyOptions : blockingOptions);
    }

    @Override
    public void close() {
        blockingOptions.close();
        cacheOnlyOptions.close();
        rocks.releaseSnapshot(snapshot);
        database.release();
    }

    /** Native bounds stop the iterator at the end of the range instead of skipping the tombstones beyond it. */
    private final class RangeCursor implements StoreCursor {
        private final boolean reverse;
        private final Slice lowerBound;
        private final Slice upperBound;
        private final ReadOptions options;
        private final RocksIterator iterator;
        /** Copying twice is faster than letting native code allocate the array. */
        private final byte[] copyBuffer = new byte[COPY_BUFFER_BYTES];

        private boolean started;
        private boolean exhausted;

        RangeCursor(byte[] from, byte[] to, boolean reverse, ReadOptions template) {
            this.reverse = reverse;
            this.exhausted = Arrays.compareUnsigned(from, to) >= 0;
            this.lowerBound = new Slice(from);
            this.upperBound = new Slice(to);
            this.options =
                    new ReadOptions(template).setIterateLowerBound(lowerBound).setIterateUpperBound(upperBound);
            this.iterator = rocks.newIterator(options);
        }

        @Override
        public boolean next() {
            if (exhausted) {
                return false;
            }
            moveIterator();
            if (iterator.isValid()) {
                return true;
            }
            exhausted = true;
            checkStatus();
            return false;
        }

        private void moveIterator() {
            if (started && reverse) {
                iterator.prev();
            } else if (started) {
                iterator.next();
            } else if (reverse) {
                iterator.seekToLast();
            } else {
                iterator.seekToFirst();
            }
            started = true;
        }

        private void checkStatus() {
            try {
                iterator.status();
            } catch (RocksDBException failure) {
                throw database.translateFailure(failure);
            }
        }

        @Override
        public byte[] getKey() {
            checkPositioned();
            int length = iterator.key(copyBuffer);
            return length <= COPY_BUFFER_BYTES ? Arrays.copyOf(copyBuffer, length) : iterator.key();
        }

        @Override
        public byte[] getValue() {
            checkPositioned();
            int length = iterator.value(copyBuffer);
            return length <= COPY_BUFFER_BYTES ? Arrays.copyOf(copyBuffer, length) : iterator.value();
        }

        private void checkPositioned() {
            checkState(started && !exhausted, "The cursor is not positioned on an entry");
        }

        @Override
        public void close() {
            exhausted = true;
            iterator.close();
            options.close();
            lowerBound.close();
            upperBound.close();
        }
    }
}
