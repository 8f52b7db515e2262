package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.netty.util.collection.IntObjectHashMap;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.Map;

/**
 * The granted locks on single keys, by the hash of the key. A lock takes one word of a bucket of four, which holds 16 bits of
 * the hash, the slot of its holder and its index there. Its grant and its release thus each touch one cache line, and
 * allocate nothing. The further locks of a bucket, such as those of a hot counter, are in maps by mode and holder.
 *
 * <p>No word ever moves, so {@link #mayHaveLock} needs no synchronization.
 */
final class KeyLocks {
    /** 2 MiB. A full table overflows with 5% of its locks. */
    static final int DEFAULT_BUCKET_COUNT = 1 << 16;

    private static final int BUCKET_SIZE = 4;
    private static final int FIELD_BITS = 24;
    private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;
    private static final int HASH_SHIFT = 2 * FIELD_BITS;
    private static final long FREE_WORD = 0;

    private final HolderRegistry holders;
    private final int bucketShift;
    private final long[] words;
    private final BitSet overflowingBuckets;
    private final IntObjectHashMap<Map<RowLockMode, ListMultimap<LockHolder, Lock>>> overflows =
            new IntObjectHashMap<>();

    /** {@code bucketCount} is a power of two, and at least 2. */
    KeyLocks(int bucketCount, HolderRegistry holders) {
        this.holders = holders;
        bucketShift = Integer.numberOfLeadingZeros(bucketCount - 1);
        words = new long[bucketCount * BUCKET_SIZE];
        overflowingBuckets = new BitSet(bucketCount);
    }

    /** Returns false only if no holder but the one in {@code ignoredSlot} has a lock on a key with {@code keyHash}. */
    boolean mayHaveLock(int keyHash, int ignoredSlot) {
        int start = getBucketStart(keyHash);
        for (int position = start; position < start + BUCKET_SIZE; position++) {
            long word = words[position];
            if (matchesHash(word, keyHash) && getSlot(word) != ignoredSlot) {
                return true;
            }
        }
        return overflowingBuckets.get(keyHash >>> bucketShift);
    }

    /** Searches the locks on keys with {@code keyHash} that conflict with {@code probe}. */
    boolean hasConflict(int keyHash, Lock probe, LockPredicate predicate) {
        if (hasInlineLock(keyHash, (holder, lock) -> lock.conflictsWith(probe) && predicate.test(holder, lock))) {
            return true;
        }
        for (var locksOfMode : getOverflow(keyHash).entrySet()) {
            if (!locksOfMode.getKey().isCompatibleWith(probe.mode())) {
                for (Map.Entry<LockHolder, Lock> entry : locksOfMode.getValue().entries()) {
                    if (entry.getValue().conflictsWith(probe) && predicate.test(entry.getKey(), entry.getValue())) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    /** Searches the locks of {@code holder} that cover {@code probe}. */
    boolean hasCoveringLock(LockHolder holder, Lock probe, LockPredicate predicate) {
        LockPredicate isMatch =
                (other, lock) -> other.equals(holder) && lock.covers(probe) && predicate.test(other, lock);
        if (hasInlineLock(probe.keyHash(), isMatch)) {
            return true;
        }
        for (ListMultimap<LockHolder, Lock> locks : getOverflow(probe.keyHash()).values()) {
            for (Lock lock : locks.get(holder)) {
                if (isMatch.test(holder, lock)) {
                    return true;
                }
            }
        }
        return false;
    }

    void addLock(LockHolder holder, int index) {
        int keyHash = holder.getKeyHash(index);
        if (!tryReplaceWord(keyHash, FREE_WORD, createWord(keyHash, holder, index))) {
            Lock lock = holder.getLock(index);
            overflows
                    .computeIfAbsent(keyHash >>> bucketShift, _ -> new EnumMap<>(RowLockMode.class))
                    .computeIfAbsent(
                            lock.mode(),
                            _ -> MultimapBuilder.linkedHashKeys()
                                    .arrayListValues(2)
                                    .build())
                    .put(holder, lock);
            overflowingBuckets.set(keyHash >>> bucketShift);
        }
    }

    /** Returns false, without a change, if the lock at {@code index} is not in a word. */
    boolean tryRemoveInlineLock(LockHolder holder, int index) {
        int keyHash = holder.getKeyHash(index);
        return tryReplaceWord(keyHash, createWord(keyHash, holder, index), FREE_WORD);
    }

    void removeOverflowingLock(LockHolder holder, Lock lock) {
        Map<RowLockMode, ListMultimap<LockHolder, Lock>> overflow = getOverflow(lock.keyHash());
        requireNonNull(overflow.get(lock.mode())).remove(holder, lock);
        if (overflow.values().stream().allMatch(ListMultimap::isEmpty)) {
            overflows.remove(lock.keyHash() >>> bucketShift);
            overflowingBuckets.clear(lock.keyHash() >>> bucketShift);
        }
    }

    /** Follows the move of a lock of {@code holder} from {@code oldIndex} to {@code newIndex}. */
    void moveLock(LockHolder holder, int oldIndex, int newIndex) {
        int keyHash = holder.getKeyHash(newIndex);
        var _ = tryReplaceWord(keyHash, createWord(keyHash, holder, oldIndex), createWord(keyHash, holder, newIndex));
    }

    /** Loads the bucket of {@code keyHash} into the CPU cache. The result has no meaning. */
    long prefetchBucket(int keyHash) {
        int start = getBucketStart(keyHash);
        return words[start] + words[start + BUCKET_SIZE - 1];
    }

    private boolean hasInlineLock(int keyHash, LockPredicate predicate) {
        int start = getBucketStart(keyHash);
        for (int position = start; position < start + BUCKET_SIZE; position++) {
            long word = words[position];
            if (matchesHash(word, keyHash)) {
                LockHolder holder = holders.getHolder(getSlot(word));
                if (predicate.test(holder, holder.getLock((int) word & FIELD_MASK))) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean tryReplaceWord(int keyHash, long oldWord, long newWord) {
        int start = getBucketStart(keyHash);
        for (int position = start; position < start + BUCKET_SIZE; position++) {
            if (words[position] == oldWord) {
                words[position] = newWord;
                return true;
            }
        }
        return false;
    }

    private Map<RowLockMode, ListMultimap<LockHolder, Lock>> getOverflow(int keyHash) {
        int bucket = keyHash >>> bucketShift;
        return overflowingBuckets.get(bucket) ? requireNonNull(overflows.get(bucket)) : Map.of();
    }

    private int getBucketStart(int keyHash) {
        return (keyHash >>> bucketShift) * BUCKET_SIZE;
    }

    /** The {@link LockCapacity} keeps {@code index} far below the limit of its field. */
    private static long createWord(int keyHash, LockHolder holder, int index) {
        return (long) keyHash << HASH_SHIFT | (long) holder.slot << FIELD_BITS | index;
    }

    private static boolean matchesHash(long word, int keyHash) {
        return (short) (word >>> HASH_SHIFT) == (short) keyHash && word != FREE_WORD;
    }

    private static int getSlot(long word) {
        return (int) (word >>> FIELD_BITS) & FIELD_MASK;
    }
}
