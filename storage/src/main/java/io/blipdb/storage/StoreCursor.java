package io.blipdb.storage;

/** Iterates over a range of a {@link StoreSnapshot}. One thread at a time may use it. */
public interface StoreCursor extends AutoCloseable {
    /** Moves to the first or next entry, and returns false at the end of the range. */
    boolean next();

    byte[] getKey();

    byte[] getValue();

    @Override
    void close();
}
