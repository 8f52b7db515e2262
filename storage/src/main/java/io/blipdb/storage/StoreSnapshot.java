package io.blipdb.storage;

import org.jspecify.annotations.Nullable;

/**
 * An immutable, thread-safe view of a store. With {@code cacheOnly}, a read that needs the disk throws {@link
 * CacheMissException}. All cursors must be closed before the snapshot is.
 */
public interface StoreSnapshot extends AutoCloseable {
    byte @Nullable [] get(byte[] key, boolean cacheOnly);

    /** Opens a cursor from {@code from} (inclusive) to {@code to} (exclusive). */
    StoreCursor scan(byte[] from, byte[] to, boolean reverse, boolean cacheOnly);

    /** Returns whether this open snapshot occupies the disk with data that has since been deleted or overwritten. */
    default boolean retainsReplacedData() {
        return false;
    }

    @Override
    void close();
}
