package io.blipdb.sql.executor.scan;

import io.blipdb.replication.Keys;
import io.blipdb.sql.type.codec.KeyPart;
import io.blipdb.sql.type.codec.KeyReader;
import io.blipdb.sql.type.codec.KeyWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The keys from {@code from} (inclusive) to {@code to} (exclusive).
 *
 * @param isPoint whether {@code from} is the only key that can exist in the range
 */
record KeyRange(byte[] from, byte[] to, boolean isPoint) {
    private static final int MAXIMUM_SPLIT_KEY_COUNT = 8;

    static KeyRange ofPrefix(byte[] prefix, boolean isPoint) {
        return new KeyRange(prefix, Keys.getPrefixEnd(prefix), isPoint);
    }

    /** Returns the sorted, disjoint ranges that contain the same keys as {@code ranges}. */
    static List<KeyRange> mergeRanges(List<KeyRange> ranges) {
        ranges.sort(Comparator.comparing(KeyRange::from, Arrays::compareUnsigned));
        List<KeyRange> merged = new ArrayList<>(ranges.size());
        for (KeyRange range : ranges) {
            if (merged.isEmpty() || Arrays.compareUnsigned(range.from, merged.getLast().to) >= 0) {
                merged.add(range);
            } else if (Arrays.compareUnsigned(range.to, merged.getLast().to) > 0) {
                merged.add(new KeyRange(merged.removeLast().from, range.to, false));
            }
        }
        return merged;
    }

    /** Returns the common keys, or null if there are none. */
    @Nullable
    KeyRange intersectWith(@Nullable KeyRange other) {
        if (other == null) {
            return null;
        }
        byte[] start = Arrays.compareUnsigned(from, other.from) >= 0 ? from : other.from;
        byte[] end = Arrays.compareUnsigned(to, other.to) <= 0 ? to : other.to;
        return Arrays.compareUnsigned(start, end) < 0 ? new KeyRange(start, end, false) : null;
    }

    static KeyWriter continueKey(byte[] prefix) {
        return new KeyWriter().writeBytes(prefix, 0, prefix.length);
    }

    boolean containsKey(byte[] key) {
        return Keys.isInRange(key, from, to);
    }

    /** Returns the length of the start of {@code key} that ends with the values of {@code leadingParts}. */
    static int findPrefixLength(byte[] key, List<KeyPart> leadingParts) {
        KeyReader reader = new KeyReader(key, Keys.KEYSPACE_ID_BYTES);
        for (int index = 0; index < leadingParts.size(); index++) {
            reader.skipValue(leadingParts.get(index));
        }
        return reader.getOffset();
    }

    /**
     * Adds this range to {@code output}, as single keys if {@code lastPart} is an integer and admits only a few.
     *
     * @param prefix the other parts of a unique key
     */
    void splitIntoKeys(byte[] prefix, KeyPart lastPart, List<KeyRange> output) {
        OptionalLong first = lastPart.type().isInteger() && !lastPart.descending()
                ? KeyReader.findNonNegativeNumber(from, prefix.length)
                : OptionalLong.empty();
        if (first.isPresent() && first.getAsLong() < Long.MAX_VALUE - MAXIMUM_SPLIT_KEY_COUNT) {
            int previousCount = output.size();
            for (long offset = 0; offset <= MAXIMUM_SPLIT_KEY_COUNT; offset++) {
                byte[] key = continueKey(prefix)
                        .writeValue(lastPart, first.getAsLong() + offset)
                        .toByteArray();
                if (Arrays.compareUnsigned(key, to) >= 0) {
                    return;
                }
                output.add(ofPrefix(key, true));
            }
            output.subList(previousCount, output.size()).clear();
        }
        output.add(this);
    }

    /** Adds the keys of this range that are not in the sorted, disjoint {@code excluded} to {@code output}. */
    void subtractRanges(List<KeyRange> excluded, List<KeyRange> output) {
        KeyRange rest = this;
        for (int index = 0; index < excluded.size() && rest != null; index++) {
            KeyRange preceding = rest.intersectWith(new KeyRange(from, excluded.get(index).from, false));
            if (preceding != null) {
                output.add(preceding);
            }
            rest = rest.intersectWith(new KeyRange(excluded.get(index).to, to, false));
        }
        if (rest != null) {
            output.add(rest);
        }
    }
}
