package io.blipdb.replication.lock;

import static java.util.stream.Collectors.toSet;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.RowKey;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The locks that make an uncommitted insert visible to locking reads. Their column mask
 * identifies them: that of every other lock on a single key is {@link ColumnMask#ALL}.
 */
public final class InsertLocks {
    /** The table omits the insert locks of a request that has more, if they would fill over half of its capacity. */
    public static final int MAX_GUARANTEED_COUNT = 1000;

    /** The most that the table takes from one statement. */
    public static final int MAX_COUNT = LockCapacity.MAX_OPTIONAL_LOCK_COUNT;

    private InsertLocks() {}

    /** Returns an exclusive lock which states that its holder has inserted {@code key}. No other lock covers it. */
    public static Access createInsertLock(byte[] key) {
        return Access.ofKey(AccessKind.EXCLUSIVE, key, ColumnMask.EXISTENCE);
    }

    public static boolean isInsertLock(Access lock) {
        return lock.kind() == AccessKind.EXCLUSIVE && hasExistenceMask(lock);
    }

    /** Returns those of {@code writes} whose keys have no lock in {@code insertLocks}, followed by those locks. */
    public static List<Access> mergeLocks(List<Access> writes, List<Access> insertLocks) {
        if (insertLocks.isEmpty()) {
            return writes;
        }
        Set<RowKey> insertedKeys =
                insertLocks.stream().map(lock -> new RowKey(lock.key())).collect(toSet());
        return Stream.concat(
                        writes.stream().filter(write -> !insertedKeys.contains(new RowKey(write.key()))),
                        insertLocks.stream())
                .toList();
    }

    /** Returns a shared lock on {@code key} that the table releases when it grants it. */
    public static Access createWaitOnlyLock(byte[] key) {
        return Access.ofKey(AccessKind.SHARED, key, ColumnMask.EXISTENCE);
    }

    static boolean isWaitOnlyLock(Access lock) {
        return lock.kind() == AccessKind.SHARED && hasExistenceMask(lock);
    }

    private static boolean hasExistenceMask(Access lock) {
        return lock.end() == null && lock.columnMask() == ColumnMask.EXISTENCE;
    }
}
