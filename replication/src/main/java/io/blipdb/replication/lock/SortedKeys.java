package io.blipdb.replication.lock;

import io.blipdb.replication.Keys;
import io.blipdb.storage.index.SearchKey;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Finds the hashes of the locked keys in a range: a sorted array, followed by a short unsorted tail. A grant appends to the
 * tail, and a release changes nothing. A merge of the two parts drops the keys that are no longer locked.
 */
final class SortedKeys {
    private static final int MIN_TAIL_LENGTH = 64;

    /** A search reads the tail, and a merge all keys. A tail of this many times the root of their count balances the two. */
    private static final int TAIL_LENGTH_FACTOR = 32;

    /** Bounds what the entry of a released key retains. */
    private static final int MAX_KEY_BYTES = 256;

    /** {@code high} and {@code low} are those of a {@link SearchKey}, and spare most comparisons the load of {@code key}. */
    private record Entry(long high, long low, byte[] key, int keyHash) implements Comparable<Entry> {
        static Entry of(byte[] key, int keyHash) {
            var prefix = SearchKey.of(Keys.truncateKey(key, MAX_KEY_BYTES));
            return new Entry(prefix.high(), prefix.low(), prefix.bytes(), keyHash);
        }

        @Override
        public int compareTo(Entry other) {
            int order = high != other.high ? Long.compare(high, other.high) : Long.compare(low, other.low);
            order = order != 0 ? order : Arrays.compareUnsigned(key, other.key);
            return order != 0 ? order : Integer.compare(keyHash, other.keyHash);
        }
    }

    private final KeyLocks locks;
    private Entry[] entries = new Entry[MIN_TAIL_LENGTH];

    /** The first word of each key of the tail, so that a search loads few of its entries. */
    private long[] tailPrefixes = new long[MIN_TAIL_LENGTH];

    private int sortedCount;
    private int entryCount;

    /** With fewer locks than this, most entries are those of released keys. */
    private int minLockCount;

    SortedKeys(KeyLocks locks) {
        this.locks = locks;
    }

    /** Searches the hashes of the keys in {@code range}. It may repeat one, and add those of other or released keys. */
    boolean hasKeyHash(Lock range, IntPredicate predicate) {
        Entry first = Entry.of(range.key(), Integer.MIN_VALUE);
        Entry last = Entry.of(range.getExclusiveEnd(), Integer.MAX_VALUE);
        int searchResult = Arrays.binarySearch(entries, 0, sortedCount, first);
        for (int index = Math.max(searchResult, ~searchResult); index < sortedCount; index++) {
            if (entries[index].compareTo(last) > 0) {
                break;
            }
            if (predicate.test(entries[index].keyHash)) {
                return true;
            }
        }
        // The tail repeats a key for each of its holders.
        Set<Integer> visitedHashes = new HashSet<>();
        long minPrefix = readPrefix(first.key);
        long prefixSpan = (Keys.getKeyspaceId(last.key) == range.keyspaceId() ? readPrefix(last.key) : -1) - minPrefix;
        for (int index = sortedCount; index < entryCount; index++) {
            if (Long.compareUnsigned(tailPrefixes[index - sortedCount] - minPrefix, prefixSpan) > 0) {
                continue;
            }
            Entry entry = entries[index];
            if (entry.compareTo(first) >= 0
                    && entry.compareTo(last) <= 0
                    && visitedHashes.add(entry.keyHash)
                    && predicate.test(entry.keyHash)) {
                return true;
            }
        }
        return false;
    }

    /** {@code lock} is in the {@link KeyLocks} already. */
    void addKey(Lock lock) {
        if (entryCount == entries.length) {
            mergeTail();
        }
        tailPrefixes[entryCount - sortedCount] = readPrefix(lock.key());
        entries[entryCount++] = Entry.of(lock.key(), lock.keyHash());
    }

    /** Follows a release, which has left {@code lockCount} locks. */
    void limitReleasedKeys(int lockCount) {
        if (lockCount < minLockCount) {
            mergeTail();
            minLockCount = lockCount / 4;
        }
    }

    private static long readPrefix(byte[] key) {
        return SearchKey.readPaddedLong(key, Keys.KEYSPACE_ID_BYTES);
    }

    private void mergeTail() {
        Entry[] kept = new Entry[entryCount];
        int keptCount = 0;
        for (int index = 0; index < entryCount; index++) {
            if (locks.mayHaveLock(entries[index].keyHash, 0)) {
                kept[keptCount++] = entries[index];
            }
        }
        Arrays.sort(kept, 0, keptCount);
        entryCount = 0;
        for (int index = 0; index < keptCount; index++) {
            if (entryCount == 0 || kept[index].compareTo(kept[entryCount - 1]) != 0) {
                kept[entryCount++] = kept[index];
            }
        }
        entries = new Entry[entryCount + Math.max(MIN_TAIL_LENGTH, TAIL_LENGTH_FACTOR * (int) Math.sqrt(entryCount))];
        System.arraycopy(kept, 0, entries, 0, entryCount);
        sortedCount = entryCount;
        tailPrefixes = new long[entries.length - sortedCount];
        minLockCount = (sortedCount - MIN_TAIL_LENGTH) / 4;
    }
}
