package io.blipdb.storage.index;

/** Holds the full keys of a {@link KeyTree}, which stores only their prefixes and references. Thread-safe. */
public interface KeyResolver {
    /** Returns a negative number if the key of {@code reference} precedes {@code key}. */
    int compareKey(long reference, byte[] key);

    byte[] readKey(long reference);
}
