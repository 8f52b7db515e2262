package io.blipdb.storage;

/** A cache-only read needs the disk. It has no stack trace, because it is ordinary control flow. */
public final class CacheMissException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public CacheMissException() {
        super("The block is not in the cache", null, false, false);
    }
}
