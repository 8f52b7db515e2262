package io.blipdb.storage.buffer;

import io.blipdb.storage.Mutation;
import io.blipdb.storage.index.SearchKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Ranges of one version of the store that hold only deleted keys, so that scans need not step over those. A queue table
 * accumulates them at its head until a compaction, and a purge anywhere. Immutable. See {@code journal/key-gaps.md}.
 */
final class KeyGaps {
    static final KeyGaps NONE = new KeyGaps(List.of(), 0);

    private static final int MAX_GAP_COUNT = 32;

    /** Disjoint and ascending. */
    private final List<KeyGap> gaps;

    /** Counts the additions, and so orders the uses of the gaps. */
    private final long generation;

    /** A bit for the first four bytes of each key in a gap, which name its index, modulo 64. It spares most puts a search. */
    private final long indexMask;

    private KeyGaps(List<KeyGap> gaps, long generation) {
        this.gaps = gaps;
        this.generation = generation;
        long mask = 0;
        for (KeyGap gap : gaps) {
            long firstIndex = SearchKey.readFragment(gap.getStart().bytes(), 0);
            long lastIndex = SearchKey.readFragment(gap.getEnd().bytes(), 0);
            for (long index = firstIndex; index <= Math.min(lastIndex, firstIndex + Long.SIZE); index++) {
                mask |= 1L << index;
            }
        }
        this.indexMask = mask;
    }

    /** The arrays are copied, because they may belong to the caller of a scan. */
    static KeyGaps ofRange(byte[] start, byte[] end) {
        return new KeyGaps(List.of(new KeyGap(SearchKey.of(start.clone()), SearchKey.of(end.clone()), 0)), 0);
    }

    boolean isEmpty() {
        return gaps.isEmpty();
    }

    /** Returns a cursor over all gaps and the keys between them. There must be a gap. */
    TrieCursor createTrieCursor() {
        return new TrieCursor(
                gaps.getFirst().getStart().bytes(), gaps.getLast().getEnd().bytes(), false);
    }

    /** Returns the first gap that a scan from {@code from} (inclusive) to {@code to} (exclusive) meets. */
    @Nullable
    KeyGap findFirstGap(SearchKey from, SearchKey to, boolean reverse) {
        int index = findFirstEndingAfter(reverse ? to : from);
        if (reverse && (index == gaps.size() || !gaps.get(index).getStart().isBefore(to))) {
            index--;
        }
        if (index < 0 || index == gaps.size()) {
            return null;
        }
        KeyGap gap = gaps.get(index);
        if (!gap.getStart().isBefore(to) || !from.isBefore(gap.getEnd())) {
            return null;
        }
        gap.recordUse(generation);
        return gap;
    }

    /** Returns the union with {@code added}, which describes the same version, less the least recently used gaps. */
    KeyGaps addGaps(KeyGaps added) {
        List<KeyGap> sorted = new ArrayList<>(gaps);
        added.gaps.forEach(gap -> sorted.add(new KeyGap(gap.getStart(), gap.getEnd(), generation + 1)));
        sorted.sort(Comparator.comparing(KeyGap::getStart, SearchKey.ORDER));
        List<KeyGap> merged = new ArrayList<>(sorted.size());
        for (KeyGap gap : sorted) {
            if (merged.isEmpty() || merged.getLast().getEnd().isBefore(gap.getStart())) {
                merged.add(gap);
            } else {
                KeyGap lower = merged.removeLast();
                SearchKey end = lower.getEnd().isBefore(gap.getEnd()) ? gap.getEnd() : lower.getEnd();
                merged.add(new KeyGap(lower.getStart(), end, generation + 1));
            }
        }
        while (merged.size() > MAX_GAP_COUNT) {
            merged.remove(Collections.min(merged, Comparator.comparingLong(KeyGap::getLastUsedGeneration)));
        }
        return new KeyGaps(merged, generation + 1);
    }

    /** Returns the gaps of the version that follows {@code mutations}. */
    KeyGaps applyMutations(List<Mutation> mutations) {
        KeyGaps remaining = this;
        for (int index = 0; index < mutations.size() && !remaining.isEmpty(); index++) {
            if (mutations.get(index) instanceof Mutation.Put put) {
                remaining = remaining.excludeKey(put.key());
            }
        }
        return remaining;
    }

    /** Returns gaps that do not contain {@code liveKey}. */
    KeyGaps excludeKey(byte[] liveKey) {
        if ((indexMask & (1L << SearchKey.readFragment(liveKey, 0))) == 0) {
            return this;
        }
        SearchKey key = SearchKey.of(liveKey);
        int index = findFirstEndingAfter(key);
        if (index == gaps.size() || key.isBefore(gaps.get(index).getStart())) {
            return this;
        }
        List<KeyGap> remaining = new ArrayList<>(gaps.subList(0, index));
        gaps.get(index).addRemainingParts(key, remaining);
        remaining.addAll(gaps.subList(index + 1, gaps.size()));
        return new KeyGaps(remaining, generation);
    }

    /** Returns the keys that both these gaps and {@code other} contain. */
    KeyGaps intersectGaps(KeyGaps other) {
        List<KeyGap> common = new ArrayList<>();
        for (KeyGap first : gaps) {
            for (KeyGap second : other.gaps) {
                SearchKey start = first.getStart().isBefore(second.getStart()) ? second.getStart() : first.getStart();
                SearchKey end = first.getEnd().isBefore(second.getEnd()) ? first.getEnd() : second.getEnd();
                if (start.isBefore(end)) {
                    common.add(new KeyGap(start, end, generation));
                }
            }
        }
        return new KeyGaps(common, generation);
    }

    private int findFirstEndingAfter(SearchKey key) {
        int lowIndex = 0;
        int highIndex = gaps.size();
        while (lowIndex < highIndex) {
            int index = (lowIndex + highIndex) >>> 1;
            if (key.isBefore(gaps.get(index).getEnd())) {
                highIndex = index;
            } else {
                lowIndex = index + 1;
            }
        }
        return lowIndex;
    }
}
