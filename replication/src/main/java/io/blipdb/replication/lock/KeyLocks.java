package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;

import io.netty.util.collection.IntObjectHashMap;
import java.util.BitSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The granted locks on single keys, by the hash of the key. A lock takes one word of a bucket of four, which holds 16 bits of
 * the hash, the slot of its holder and its index there. Its grant and its release thus each touch one cache line, and
 * allocate nothing. The further locks of a bucket, such as those of a hot counter, are {@link OverflowLocks}.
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
    private final IntObjectHashMap<OverflowLocks> overflows = new IntObjectHashMap<>();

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

    /** Searches the locks on keys with {@code keyHash} that conflict with {@code probe}. It may omit those that {@code stateFilter} rejects. */
    boolean hasConflict(int keyHash, Lock probe, @Nullable Predicate<GrantState> stateFilter, LockPredicate predicate) {
        if (hasInlineLock(keyHash, (holder, lock) -> lock.conflictsWith(probe) && predicate.test(holder, lock))) {
            return true;
        }
        OverflowLocks overflow = findOverflow(keyHash);
        return overflow != null && overflow.hasConflict(probe, stateFilter, predicate);
    }

    /** Returns false only if no lock on a key with {@code keyHash} is in {@code state}. */
    boolean mayHaveState(int keyHash, GrantState state) {
        OverflowLocks overflow = findOverflow(keyHash);
        return (overflow != null && overflow.hasState(state))
                || hasInlineLock(keyHash, (holder, lock) -> GrantState.of(holder, lock) == state);
    }

    /** Searches the locks of {@code holder} on the key with which {@code probe} starts. */
    boolean hasLock(LockHolder holder, Lock probe, Predicate<Lock> predicate) {
        LockPredicate isMatch =
                (other, lock) -> other.equals(holder) && lock.containsKey(probe.key()) && predicate.test(lock);
        if (hasInlineLock(probe.keyHash(), isMatch)) {
            return true;
        }
        OverflowLocks overflow = findOverflow(probe.keyHash());
        return overflow != null && overflow.hasLock(holder, isMatch);
    }

    void addLock(LockHolder holder, int index) {
        holder.keyLocks = this;
        int keyHash = holder.getKeyHash(index);
        if (!tryReplaceWord(keyHash, FREE_WORD, createWord(keyHash, holder, index))) {
            overflows
                    .computeIfAbsent(keyHash >>> bucketShift, _ -> new OverflowLocks())
                    .addLock(holder, holder.getLock(index));
            overflowingBuckets.set(keyHash >>> bucketShift);
        }
    }

    /** Returns false, without a change, if the lock at {@code index} is not in a word. */
    boolean tryRemoveInlineLock(LockHolder holder, int index) {
        int keyHash = holder.getKeyHash(index);
        return tryReplaceWord(keyHash, createWord(keyHash, holder, index), FREE_WORD);
    }

    void removeOverflowingLock(LockHolder holder, Lock lock) {
        OverflowLocks overflow = requireNonNull(findOverflow(lock.keyHash()));
        overflow.removeLock(holder, lock);
        if (overflow.isEmpty()) {
            overflows.remove(lock.keyHash() >>> bucketShift);
            overflowingBuckets.clear(lock.keyHash() >>> bucketShift);
        }
    }

    /** Follows a change of the {@link LockHolder#waitingRequest} of {@code holder} from {@code oldRequest}. */
    void updateStates(LockHolder holder, @Nullable QueuedRequest oldRequest) {
        for (int index = 0; index < holder.getLockCount(); index++) {
            OverflowLocks overflow = findOverflow(holder.getKeyHash(index));
            if (overflow != null) {
                overflow.updateState(holder, holder.getLock(index), oldRequest);
            }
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

    private @Nullable OverflowLocks findOverflow(int keyHash) {
        int bucket = keyHash >>> bucketShift;
        return overflowingBuckets.get(bucket) ? requireNonNull(overflows.get(bucket)) : null;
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
