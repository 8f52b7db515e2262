package io.blipdb.storage.rocks;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.blipdb.storage.CacheMissException;
import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.ValuePrefixes;
import java.util.Arrays;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** A RocksDB iterator. Native bounds stop it at the end of the range instead of skipping the tombstones beyond it. A flush closes
 * the iterator from another thread, and the cursor then opens a new one at its key. */
final class RocksCursor implements StoreCursor {
    private static final int INITIAL_BUFFER_BYTES = 256;
    private static final int MAX_BUFFER_BYTES = 16 << 10;

    private final Database database;
    private final RocksDB rocks;
    private final boolean reverse;
    private final Slice lowerBound;
    private final Slice upperBound;
    private final ReadOptions options;

    /** Held during each use of {@code iterator}. Only {@link #releaseIdleIterator} contends for it. */
    private final ReentrantLock lock = new ReentrantLock();

    private @Nullable RocksIterator iterator;

    /** Copying twice is faster than letting native code allocate the array. */
    private byte[] copyBuffer = new byte[INITIAL_BUFFER_BYTES];

    private byte @Nullable [] key;
    private long remainingCachedBytes;
    private long skippedKeyCount;
    private boolean isIteratorAtKey;
    private boolean isPositioned;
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
    }

    @Override
    public boolean next() {
        lock.lock();
        try {
            return moveToNextEntry();
        } finally {
            lock.unlock();
        }
    }

    private boolean moveToNextEntry() {
        if (exhausted) {
            return false;
        }
        if (remainingCachedBytes < 0) {
            remainingCachedBytes = Long.MAX_VALUE;
            closeIterator();
            options.setFillCache(false);
        }
        try {
            exhausted = !moveIterator();
        } catch (CacheMissException miss) {
            if (options.readTier() == ReadTier.BLOCK_CACHE_TIER) {
                throw miss;
            }
            // RocksDB reports a long run of deleted keys only by failing the step.
            skippedKeyCount = CacheMissException.MAX_SKIPPED_KEY_COUNT;
            closeIterator();
            options.setMaxSkippableInternalKeys(0);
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
        return readValue(false);
    }

    @Override
    public byte[] getValuePrefix() {
        return readValue(true);
    }

    private byte[] readValue(boolean prefixOnly) {
        checkPositioned();
        lock.lock();
        try {
            RocksIterator current = getIterator();
            checkState(trySeekKey(current), "The snapshot has lost the cursor's key");
            int length = current.value(copyBuffer);
            int copiedLength = prefixOnly ? ValuePrefixes.computePrefixLength(length) : length;
            remainingCachedBytes -= length - copiedLength;
            return recordCopy(copiedLength) ? Arrays.copyOf(copyBuffer, copiedLength) : current.value();
        } finally {
            lock.unlock();
        }
    }

    /** Any thread may call it. A cursor that is in a step keeps its iterator until a later call. */
    void releaseIdleIterator() {
        if (lock.tryLock()) {
            try {
                closeIterator();
            } finally {
                lock.unlock();
            }
        }
    }

    @Override
    public void close() {
        exhausted = true;
        lock.lock();
        try {
            closeIterator();
        } finally {
            lock.unlock();
        }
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

    private RocksIterator getIterator() {
        if (iterator == null) {
            iterator = rocks.newIterator(options);
            database.addCursor(this);
        }
        return iterator;
    }

    private void closeIterator() {
        if (iterator != null) {
            database.removeCursor(this);
            iterator.close();
            iterator = null;
            isIteratorAtKey = false;
        }
    }

    /** Returns the iterator to {@code key} if it is new, or its last step has failed. */
    private boolean trySeekKey(RocksIterator current) {
        if (!isIteratorAtKey) {
            current.seek(requireNonNull(key));
            isIteratorAtKey = isIteratorValid(current);
        }
        return isIteratorAtKey;
    }

    /** Returns false at the end of the range. */
    private boolean moveIterator() {
        RocksIterator current = getIterator();
        isPositioned = false;
        if (key != null && !trySeekKey(current)) {
            return false;
        }
        isIteratorAtKey = false;
        if (key != null && reverse) {
            current.prev();
        } else if (key != null) {
            current.next();
        } else if (reverse) {
            current.seekToLast();
        } else {
            current.seekToFirst();
        }
        if (isIteratorValid(current)) {
            int length = current.key(copyBuffer);
            key = recordCopy(length) ? Arrays.copyOf(copyBuffer, length) : current.key();
            isIteratorAtKey = true;
            isPositioned = true;
        }
        return isIteratorAtKey;
    }

    /** Returns false at the end of the range, and throws if the last step has failed. */
    private boolean isIteratorValid(RocksIterator current) {
        if (current.isValid()) {
            return true;
        }
        try {
            current.status();
            return false;
        } catch (RocksDBException failure) {
            throw database.translateReadFailure(failure);
        }
    }

    private void checkPositioned() {
        checkState(isPositioned && !exhausted, "The cursor is not positioned on an entry");
    }
}
