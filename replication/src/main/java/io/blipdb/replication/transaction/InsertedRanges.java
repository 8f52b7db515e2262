package io.blipdb.replication.transaction;

import static java.util.Comparator.comparing;

import io.blipdb.replication.Keys;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockFlag;
import io.blipdb.replication.lock.RowLockMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One lock for each sequence of consecutive keys that a statement has inserted, such as the ids of an import. No key of an index
 * is a prefix of another, so such a range contains no further key, and excludes only what the locks on its keys would.
 *
 * @param locks in key order
 */
record InsertedRanges(List<Lock> locks) {
    static final InsertedRanges EMPTY = new InsertedRanges(List.of());

    /** A range costs the lock table more than a few keys do. */
    static final int MIN_KEY_COUNT = 100;

    /** Like {@link #ofKeys}, for the keys that {@code writes} have inserted. */
    static InsertedRanges ofWrites(List<Write> writes, Predicate<Lock> isHeld) {
        return ofKeys(writes.stream().filter(InsertedRanges::isInsert).map(write -> write.entry().key), isHeld);
    }

    /** Omits a range whose keys are held singly, as in a batch of statements. {@code distinctKeys} may be in any order. */
    static InsertedRanges ofKeys(Stream<byte[]> distinctKeys, Predicate<Lock> isHeld) {
        List<byte[]> keys = distinctKeys.sorted(Arrays::compareUnsigned).toList();
        List<Lock> ranges = new ArrayList<>();
        int startIndex = 0;
        for (int endIndex = 1; endIndex <= keys.size(); endIndex++) {
            byte[] last = keys.get(endIndex - 1);
            if (endIndex < keys.size() && areConsecutive(last, keys.get(endIndex))) {
                continue;
            }
            if (endIndex - startIndex >= MIN_KEY_COUNT) {
                byte[] first = keys.get(startIndex);
                Lock range = Lock.ofRange(first, Keys.getSuccessor(last), RowLockMode.EXCLUSIVE)
                        .withFlag(LockFlag.INSERTED);
                if (isHeld.test(range) || !isHeld.test(Lock.ofInsert(first)) || !isHeld.test(Lock.ofInsert(last))) {
                    ranges.add(range);
                }
            }
            startIndex = endIndex;
        }
        return new InsertedRanges(ranges);
    }

    /** Returns the {@code keyLocks} that lie in no range. */
    List<Lock> omitCoveredLocks(List<Lock> keyLocks) {
        return locks.isEmpty()
                ? keyLocks
                : keyLocks.stream().filter(lock -> !coversLock(lock)).toList();
    }

    boolean coversLock(Lock lock) {
        int index = Collections.binarySearch(locks, lock, comparing(Lock::key, Arrays::compareUnsigned));
        int rangeIndex = index >= 0 ? index : -index - 2;
        return rangeIndex >= 0 && locks.get(rangeIndex).covers(lock);
    }

    private static boolean isInsert(Write write) {
        Write latest = write.entry().write;
        return write.previous() == null && write.entry().isInserted && latest != null && latest.value() != null;
    }

    /** Returns whether {@code next} is {@code key} plus one, as an unsigned big-endian number of the same length. */
    private static boolean areConsecutive(byte[] key, byte[] next) {
        int index = Arrays.mismatch(key, next);
        if (key.length != next.length
                || Keys.getKeyspaceId(key) != Keys.getKeyspaceId(next)
                || next[index] != (byte) (key[index] + 1)) {
            return false;
        }
        while (++index < key.length) {
            if (key[index] != (byte) 0xFF || next[index] != 0) {
                return false;
            }
        }
        return true;
    }
}
