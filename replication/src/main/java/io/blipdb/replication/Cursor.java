package io.blipdb.replication;

import io.blipdb.storage.ValuePrefixes;
import java.util.OptionalLong;

/**
 * Iterates over a key range. It sees the writes that its transaction made before it was opened and none made since.
 * Only the part of the range that was traversed is certified. The transaction closes cursors that are still open when
 * the statement ends.
 */
public interface Cursor extends AutoCloseable {
    int VALUE_PREFIX_BYTES = ValuePrefixes.PREFIX_BYTES;

    /** Moves to the first or next entry, and returns false at the end of the range. */
    boolean next();

    /**
     * Moves over at least one entry, and over up to {@code maxCount} where that is cheaper than reading them. Returns
     * their count, or 0 at the end of the range. {@link #next()} must be called before a key or value is read.
     */
    default int skipEntries(int maxCount) {
        return next() ? 1 : 0;
    }

    /**
     * Before the first step, returns the number of entries in the range if that is known without a scan. The cursor is
     * then at its end, and the whole range counts as traversed.
     */
    default OptionalLong findEntryCount() {
        return OptionalLong.empty();
    }

    byte[] getKey();

    byte[] getValue();

    /** Returns the value, or only the first {@link #VALUE_PREFIX_BYTES} of a large one, which is cheaper. */
    default byte[] getValuePrefix() {
        return getValue();
    }

    @Override
    void close();
}
