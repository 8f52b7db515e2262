package io.blipdb.sql.type;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Bytes;
import java.util.Arrays;

/**
 * Makes an order PAD SPACE: each string compares as if an endless run of spaces followed it.
 *
 * <p>Trimming alone gives the right equality but not the right order, because a tab sorts before the padding. In a sort
 * key, each space is therefore followed by a marker for what ends its run, and the padding is one last marked space.
 */
final class SpacePadding implements StringOrder {
    private static final byte BEFORE_LOWER_WEIGHT = 2;
    private static final byte BEFORE_END = 3;
    private static final byte BEFORE_HIGHER_WEIGHT = 4;
    private static final CharMatcher PRINTABLE_ASCII = CharMatcher.inRange(' ', '~');

    private final StringOrder order;
    private final byte spaceWeight;

    SpacePadding(StringOrder order) {
        this.order = order;
        this.spaceWeight = order.createSortKey(" ")[0];
    }

    @Override
    public int compare(String left, String right) {
        if (PRINTABLE_ASCII.matchesAllOf(left) && PRINTABLE_ASCII.matchesAllOf(right)) {
            return order.compare(Values.trimTrailingSpaces(left), Values.trimTrailingSpaces(right));
        }
        return Arrays.compareUnsigned(createSortKey(left), createSortKey(right));
    }

    @Override
    public byte[] createSortKey(String text) {
        // The added space closes a run of weights that ICU has compressed.
        return Bytes.concat(markSpaces(order.createSortKey(text + " ")), new byte[] {spaceWeight, BEFORE_END});
    }

    @Override
    public byte[] createSortKeyPrefix(String prefix) {
        return markSpaces(order.createSortKeyPrefix(prefix));
    }

    /** Drops the trailing spaces of {@code weights} and adds a marker to each other space. */
    private byte[] markSpaces(byte[] weights) {
        byte[] key = new byte[weights.length * 2];
        int start = key.length;
        byte marker = BEFORE_END;
        for (int i = weights.length - 1; i >= 0; i--) {
            if (weights[i] != spaceWeight) {
                marker = Byte.compareUnsigned(weights[i], spaceWeight) < 0 ? BEFORE_LOWER_WEIGHT : BEFORE_HIGHER_WEIGHT;
                key[--start] = weights[i];
            } else if (marker != BEFORE_END) {
                key[--start] = marker;
                key[--start] = spaceWeight;
            }
        }
        return Arrays.copyOfRange(key, start, key.length);
    }
}
