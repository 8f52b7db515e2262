package io.blipdb.storage.buffer;

import io.blipdb.storage.index.SearchKey;
import java.util.Arrays;
import java.util.List;

/** A range without live keys, from {@code start} (inclusive) to {@code end} (exclusive). */
final class KeyGap {
    /** The parts that remain after a put into the gap. Only the first put splits it, which bounds their number. */
    private enum RetainedParts {
        BOTH,
        LOWER,
        UPPER
    }

    private final SearchKey start;
    private final SearchKey end;
    private final RetainedParts retainedParts;

    /** Updated without synchronization, because a lost update affects only the order of eviction. */
    private long lastUsedGeneration;

    KeyGap(SearchKey start, SearchKey end, long lastUsedGeneration) {
        this(start, end, RetainedParts.BOTH, lastUsedGeneration);
    }

    private KeyGap(SearchKey start, SearchKey end, RetainedParts retainedParts, long lastUsedGeneration) {
        this.start = start;
        this.end = end;
        this.retainedParts = retainedParts;
        this.lastUsedGeneration = lastUsedGeneration;
    }

    static byte[] getSuccessor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    SearchKey getStart() {
        return start;
    }

    SearchKey getEnd() {
        return end;
    }

    long getLastUsedGeneration() {
        return lastUsedGeneration;
    }

    void recordUse(long generation) {
        if (lastUsedGeneration < generation) {
            lastUsedGeneration = generation;
        }
    }

    /** Adds to {@code parts} what remains after a put of {@code key}, which lies in the gap. */
    void addRemainingParts(SearchKey key, List<KeyGap> parts) {
        if (retainedParts != RetainedParts.UPPER && start.isBefore(key)) {
            parts.add(new KeyGap(start, SearchKey.of(key.bytes().clone()), RetainedParts.LOWER, lastUsedGeneration));
        }
        SearchKey successor = SearchKey.of(getSuccessor(key.bytes()));
        if (retainedParts != RetainedParts.LOWER && successor.isBefore(end)) {
            parts.add(new KeyGap(successor, end, RetainedParts.UPPER, lastUsedGeneration));
        }
    }
}
