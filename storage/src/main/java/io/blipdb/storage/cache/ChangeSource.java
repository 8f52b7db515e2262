package io.blipdb.storage.cache;

import io.blipdb.storage.Mutation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The difference between two generations of a store. The ranges of successive calls must ascend. */
public interface ChangeSource {
    /** Returns the first key at or after {@code from} that may have changed, or null. */
    byte @Nullable [] findChangedKey(byte[] from);

    /**
     * Returns one point mutation for each changed key from the last result of {@link #findChangedKey} to {@code to}
     * (exclusive) in key order, or null if {@code maxCount} such mutations cannot express the change.
     */
    @Nullable
    List<Mutation> takeMutations(byte[] to, int maxCount);

    /** Returns the last changed key from {@code from} to {@code to} (exclusive), or null if none or a range has changed. */
    byte @Nullable [] findLastChangedKey(byte[] from, byte[] to);
}
