package io.blipdb.storage.rocks;

import static com.google.common.base.Preconditions.checkState;

import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.ValuePrefixes;
import java.util.Arrays;
import org.rocksdb.ReadOptions;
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

    private long remainingCachedBytes;
    private boolean started;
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
        this.options =
                new ReadOptions(template).setIterateLowerBound(lowerBound).setIterateUpperBound(upperBound);
        this.iterator = rocks.newIterator(options);
    }

    @Override
    public boolean next() {
        if (exhausted) {
            return false;
        }
        if (remainingCachedBytes < 0) {
            stopFillingCache();
        }
        moveIterator();
        if (iterator.isValid()) {
            return true;
        }
        exhausted = true;
        checkStatus();
        return false;
    }

    @Override
    public byte[] getKey() {
        checkPositioned();
        int length = iterator.key(copyBuffer);
        return recordCopy(length) ? Arrays.copyOf(copyBuffer, length) : iterator.key();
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

    private void stopFillingCache() {
        byte[] currentKey = getKey();
        remainingCachedBytes = Long.MAX_VALUE;
        iterator.close();
        iterator = rocks.newIterator(options.setFillCache(false));
        iterator.seek(currentKey);
        exhausted = !iterator.isValid();
        checkStatus();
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
            throw database.translateReadFailure(failure);
        }
    }

    private void checkPositioned() {
        checkState(started && !exhausted, "The cursor is not positioned on an entry");
    }
}
