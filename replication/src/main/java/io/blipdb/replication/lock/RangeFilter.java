package io.blipdb.replication.lock;

import io.blipdb.storage.index.SearchKey;
import java.util.Arrays;

/**
 * Tells, without a search, that no range of a set contains a key. It counts the ranges by keyspace, and by the hash of the
 * prefix that all keys of a range share. Any thread may read it.
 */
final class RangeFilter {
    /** Keyspaces with equal ids modulo this form a group, which shares counters. */
    static final int GROUP_COUNT = 1024;

    private static final int PREFIX_COUNTER_COUNT = 4096;

    private final int[] rangeCountsByGroup = new int[GROUP_COUNT];
    private final int[] rangeCountsByPrefix = new int[PREFIX_COUNTER_COUNT];

    /** One bit for each length of a prefix that the group has had since it last had no range. */
    private final long[] prefixLengthsByGroup = new long[GROUP_COUNT];

    private int globalLockCount;

    static int getGroup(int keyspaceId) {
        return keyspaceId & (GROUP_COUNT - 1);
    }

    boolean mayHaveRange(int keyspaceId) {
        return globalLockCount > 0 || prefixLengthsByGroup[getGroup(keyspaceId)] != 0;
    }

    boolean mayContainKey(int keyspaceId, byte[] key) {
        for (long lengths = prefixLengthsByGroup[getGroup(keyspaceId)]; lengths != 0; lengths &= lengths - 1) {
            int length = Long.numberOfTrailingZeros(lengths);
            if (length <= key.length && rangeCountsByPrefix[getCounterIndex(key, length)] > 0) {
                return true;
            }
        }
        return globalLockCount > 0;
    }

    boolean mayOverlap(Lock probe) {
        return switch (probe.resource()) {
            case KEY -> mayContainKey(probe.keyspaceId(), probe.key());
            case RANGE, TABLE -> mayHaveRange(probe.keyspaceId());
            case GLOBAL -> true;
        };
    }

    /** {@code change} is 1 for an added {@code range}, and -1 for a removed one. */
    void changeCount(Lock range, int change) {
        if (range.resource() == Lock.Resource.GLOBAL) {
            globalLockCount += change;
            return;
        }
        int group = getGroup(range.keyspaceId());
        int length = Math.min(computePrefixLength(range.key(), range.getExclusiveEnd()), Long.SIZE - 1);
        rangeCountsByPrefix[getCounterIndex(range.key(), length)] += change;
        rangeCountsByGroup[group] += change;
        prefixLengthsByGroup[group] = rangeCountsByGroup[group] == 0 ? 0 : prefixLengthsByGroup[group] | 1L << length;
    }

    /** If {@code end} is the smallest key after a prefix of {@code start}, the keys share all of that prefix. */
    private static int computePrefixLength(byte[] start, byte[] end) {
        int index = Arrays.mismatch(start, end);
        boolean endsPrefix = index < start.length && index == end.length - 1 && end[index] == (byte) (start[index] + 1);
        return endsPrefix ? index + 1 : index;
    }

    private static int getCounterIndex(byte[] key, int prefixLength) {
        return (int) SearchKey.hashPrefix(key, prefixLength) & (PREFIX_COUNTER_COUNT - 1);
    }
}
