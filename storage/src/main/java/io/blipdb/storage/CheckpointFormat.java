package io.blipdb.storage;

import java.nio.file.Path;

/** What a full copy needs to know about the files of a store's checkpoints. Implementations are thread-safe. */
public interface CheckpointFormat {
    /** Returns a hash that is equal for two files only if their contents are. It need not read the whole file. */
    long computeFingerprint(Path file);

    /** Reads all of {@code file}, and throws if it is damaged. */
    void verifyFile(Path file);

    /**
     * Throws unless the files of {@code directory}, each already verified, are a whole checkpoint of a known format.
     */
    void verifyDirectory(Path directory);
}
