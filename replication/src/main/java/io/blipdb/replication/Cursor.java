package io.blipdb.replication;

/**
 * Iterates over a key range. It sees the writes that its transaction made before it was opened and none made since.
 * Only the part of the range that was traversed is certified. The transaction closes cursors that are still open when
 * the statement ends.
 */
public interface Cursor extends AutoCloseable {
    /** Moves to the first or next entry, and returns false at the end of the range. */
    boolean next();

    byte[] getKey();

    byte[] getValue();

    @Override
    void close();
}
