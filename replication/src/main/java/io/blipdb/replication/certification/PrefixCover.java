package io.blipdb.replication.certification;

import io.blipdb.replication.Keys;
import io.blipdb.storage.index.SearchKey;
import java.util.Arrays;

/**
 * The prefixes of which each key of an access starts with one: its key, the common prefix of a range, or, for a narrow
 * range, a few longer ones with consecutive last bytes. A cover is their length and count, packed in an int.
 */
final class PrefixCover {
    /** The lengths of the prefixes of ranges are kept as bits of a long. */
    static final int MAX_RANGE_PREFIX_BYTES = Long.SIZE - 1;

    /** Each prefix of a range costs a node, whereas a common prefix puts all its keys in one chain. */
    private static final int MAX_PREFIX_COUNT = 8;

    private static final int COUNT_BITS = 4;
    private static final long MAX_FRAGMENT = Integer.toUnsignedLong(-1);

    private PrefixCover() {}

    static int computeCover(Access access) {
        byte[] start = access.key();
        byte[] end = access.end();
        if (end == null) {
            return createCover(start.length, 1);
        }
        int length = Arrays.mismatch(start, end);
        if (length >= Keys.KEYSPACE_ID_BYTES && length < Math.min(start.length, MAX_RANGE_PREFIX_BYTES)) {
            // An exclusive end that has no byte after the differing one admits no key with that byte.
            int count = (end[length] & 0xFF) - (start[length] & 0xFF) + (end.length == length + 1 ? 0 : 1);
            if (count <= MAX_PREFIX_COUNT) {
                return createCover(length + 1, count);
            }
        }
        return createCover(Math.clamp(length, Keys.KEYSPACE_ID_BYTES, MAX_RANGE_PREFIX_BYTES), 1);
    }

    static int getLength(int cover) {
        return cover >>> COUNT_BITS;
    }

    static int getCount(int cover) {
        return cover & ((1 << COUNT_BITS) - 1);
    }

    /** Returns the cover that is the one prefix of {@code length} bytes, which must be shorter than the access's own. */
    static int createAncestor(int length) {
        return createCover(length, 1);
    }

    /** Returns a hash of the first prefix. The hash of each next one is greater by {@code stride}. */
    static int hashFirstPrefix(Access access, int cover, int stride) {
        int lastIndex = getLength(cover) - 1;
        byte[] key = access.key();
        return (int) SearchKey.hashPrefix(key, lastIndex) + stride * (key[lastIndex] & 0xFF);
    }

    /** Returns inclusive bounds on the 4 bytes that follow the prefix {@code index} in each key of {@code access}. */
    static long computeInterval(Access access, int cover, int index) {
        int length = getLength(cover);
        byte[] start = access.key();
        byte[] end = access.end();
        long lowerBound = index == 0 ? SearchKey.readFragment(start, length) : 0;
        if (end == null) {
            return ChainTable.createInterval(lowerBound, lowerBound);
        }
        boolean endHasPrefix = end.length >= length
                && end[length - 1] == (byte) (start[length - 1] + index)
                && Arrays.equals(start, 0, length - 1, end, 0, length - 1);
        return ChainTable.createInterval(lowerBound, endHasPrefix ? SearchKey.readFragment(end, length) : MAX_FRAGMENT);
    }

    private static int createCover(int length, int count) {
        return (length << COUNT_BITS) | count;
    }
}
