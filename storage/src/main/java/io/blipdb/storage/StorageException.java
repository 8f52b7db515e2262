package io.blipdb.storage;

import org.jspecify.annotations.Nullable;

/** The store cannot be opened, read or written. It must not be used further. */
public final class StorageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean corruption;

    public StorageException(String message, boolean corruption, @Nullable Throwable cause) {
        super(message, cause);
        this.corruption = corruption;
    }

    /** Returns true for damaged contents, and false for a fault of the environment such as a full disk. */
    public boolean isCorruption() {
        return corruption;
    }
}
