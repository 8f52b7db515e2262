package io.blipdb.storage.rocks;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.blipdb.storage.CacheMissException;
import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.ValuePrefixes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** A RocksDB iterator. Native bounds stop it at the end of the range instead of skipping the tombstones beyond it. */
final class RocksCursor implements StoreCursor {
    private static final int INITIAL_BUFFER_BYTES = 256;
    private static final int MAX_BUFFER_BYTES = 16 << 10;

    private final Database database;
    private final RocksDB rocks;
    private final boolean reverse;
    private final Slice lowerBound;
    private final Slice upperBound;
    private final ReadOptions options;
    private RocksIterator iterator;

    /** Copying twice is faster than letting native code allocate the array. */
    private byte[] copyBuffer = new byte[INITIAL_BUFFER_BYTES];

    private byte @Nullable [] key;
    private long remainingCachedBytes;
    private long skippedKeyCount;
    private boolean isIteratorAtKey;
    private boolean exhausted;

    /**
     * {@code template} names a snapshot of {@code rocks}, the retained handle of {@code database}. After {@code
     * maxCachedBytes} the scan adds no more blocks to the cache, so that it does not displace all others.
     */
    RocksCursor(
            Database database,
            RocksDB rocks,
            ReadOptions template,
            byte[] from,
            byte[] to,
            boolean reverse,
            long maxCachedBytes) {
        this.remainingCachedBytes = maxCachedBytes;
        this.database = database;
        this.rocks = rocks;
        this.reverse = reverse;
        this.exhausted = Arrays.compareUnsigned(from, to) >= 0;
        this.lowerBound = new Slice(from);
        this.upperBound = new Slice(to);
        this.options = new ReadOptions(template)
                .setIterateLowerBound(lowerBound)
                .setIterateUpperBound(upperBound)
                .setMaxSkippableInternalKeys(CacheMissException.MAX_SKIPPED_KEY_COUNT);
        this.iterator = rocks.newIterator(options);
    }

    @Override
    public boolean next() {
        if (exhausted) {
            return false;
        }
        if (remainingCachedBytes < 0) {
            remainingCachedBytes = Long.MAX_VALUE;
            reopenIterator(options.setFillCache(false));
        }
        try {
            exhausted = !moveIterator();
        } catch (CacheMissException miss) {
            if (options.readTier() == ReadTier.BLOCK_CACHE_TIER) {
                throw miss;
            }
            // RocksDB reports a long run of deleted keys only by failing the step.
            skippedKeyCount = CacheMissException.MAX_SKIPPED_KEY_COUNT;
            reopenIterator(options.setMaxSkippableInternalKeys(0));
            exhausted = !moveIterator();
        }
        return !exhausted;
    }

    /** Counts only the first long run. */
    @Override
    public long getSkippedKeyCount() {
        return skippedKeyCount;
    }

    @Override
    public byte[] getKey() {
        checkPositioned();
        return requireNonNull(key);
    }

    @Override
    public byte[] getValue() {
        checkPositioned();
        int length = iterator.value(copyBuffer);
        return recordCopy(length) ? Arrays.copyOf(copyBuffer, length) : iterator.value();
    }

    @Override
    public byte[] getValuePrefix() {
        checkPositioned();
        int length = iterator.value(copyBuffer);
        int prefixLength = ValuePrefixes.computePrefixLength(length);
        remainingCachedBytes -= length - prefixLength;
        return recordCopy(prefixLength) ? Arrays.copyOf(copyBuffer, prefixLength) : iterator.value();
    }

    @Override
    public void close() {
        exhausted = true;
        iterator.close();
        options.close();
        lowerBound.close();
        upperBound.close();
    }

    /** Returns whether the buffer holds all {@code length} bytes, and otherwise enlarges it for the next row. */
    private boolean recordCopy(int length) {
        remainingCachedBytes -= length;
        boolean complete = length <= copyBuffer.length;
        if (!complete && length <= MAX_BUFFER_BYTES / 2) {
            copyBuffer = new byte[2 * length];
        }
        return complete;
    }

    private void reopenIterator(ReadOptions changedOptions) {
        iterator.close();
        iterator = rocks.newIterator(changedOptions);
        isIteratorAtKey = false;
    }

    /** Returns false at the end of the range. */
    private boolean moveIterator() {
        if (key != null && !isIteratorAtKey) {
            iterator.seek(key);
            if (!isIteratorValid()) {
                return false;
            }
        }
        isIteratorAtKey = false;
        if (key != null && reverse) {
            iterator.prev();
        } else if (key != null) {
            iterator.next();
        } else if (reverse) {
            iterator.seekToLast();
        } else {
            iterator.seekToFirst();
        }
        if (isIteratorValid()) {
            int length = iterator.key(copyBuffer);
            key = recordCopy(length) ? Arrays.copyOf(copyBuffer, length) : iterator.key();
            isIteratorAtKey = true;
        }
        return isIteratorAtKey;
    }

    /** Returns false at the end of the range, and throws if the last step has failed. */
    private boolean isIteratorValid() {
        if (iterator.isValid()) {
            return true;
        }
        try {
            iterator.status();
            return false;
        } catch (RocksDBException failure) {
            throw database.translateReadFailure(failure);
        }
    }

    private void checkPositioned() {
        checkState(isIteratorAtKey && !exhausted, "The cursor is not positioned on an entry");
    }
}
