package io.blipdb.storage;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Iterates over a range of a {@link StoreSnapshot}. One thread at a time may use it. */
public interface StoreCursor extends AutoCloseable {
    /** Moves to the first or next entry, and returns false at the end of the range. */
    boolean next();

    /**
     * Discards up to {@code maxCount} entries that follow the current one and precede {@code bound}, as far as that is
     * cheaper than reading them, and returns their count. The next call must be {@link #next()} or {@link #close()}.
     */
    default int skipEntries(byte @Nullable [] bound, int maxCount) {
        return 0;
    }

    /**
     * Before the first step, returns the number of entries in the range if that is known without a scan. If it is not,
     * a scan to the end may make it known to later cursors.
     */
    default OptionalLong findEntryCount() {
        return OptionalLong.empty();
    }

    /** Returns a lower estimate of the deleted keys that the steps so far have passed. */
    default long getSkippedKeyCount() {
        return 0;
    }

    byte[] getKey();

    /** Like {@link #next()}, it may need the disk. */
    byte[] getValue();

    /** Returns the value, or only the first {@link ValuePrefixes#PREFIX_BYTES} of a large one, which is cheaper. */
    default byte[] getValuePrefix() {
        return getValue();
    }

    @Override
    void close();
}
