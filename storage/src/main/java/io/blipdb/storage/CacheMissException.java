package io.blipdb.storage;

/** A cache-only read needs the disk. It has no stack trace, because it is ordinary control flow. */
public final class CacheMissException extends RuntimeException {
    /** Stepping over more consecutive deleted keys takes as long as a disk read, and counts as a cache miss. */
    public static final int MAX_SKIPPED_KEY_COUNT = 2000;

    private static final long serialVersionUID = 1;

    public CacheMissException() {
        super("The block is not in the cache", null, false, false);
    }
}
