package io.blipdb.replication.lock;

import com.google.common.collect.Iterables;
import io.blipdb.replication.certification.Access;
import java.util.ArrayList;
import java.util.List;

/**
 * The locks between a child row and its foreign key parent. A reference lock conflicts only with a parent lock, which is an
 * exclusive lock in all other respects, so children do not exclude the updates of their parent.
 */
public final class ReferenceLocks {
    private ReferenceLocks() {}

    /** Returns the lock that the writer of a child holds on {@code parentKey}. */
    public static Access createReferenceLock(byte[] parentKey) {
        return RowLockMode.REFERENCE.createLock(parentKey, null);
    }

    /** Returns the parent lock on the key or range of {@code access}. */
    public static Access createParentLock(Access access) {
        return RowLockMode.PARENT.createLock(access.key(), access.end());
    }

    public static boolean isParentLock(Access lock) {
        return RowLockMode.of(lock) == RowLockMode.PARENT;
    }

    static boolean isReferenceLock(Access lock) {
        return RowLockMode.of(lock) == RowLockMode.REFERENCE;
    }

    /**
     * Returns {@code request} with as many of {@code references} as fit. They precede its first insert lock, or else all
     * its locks, since the holder of a parent lock may go on to lock the children.
     */
    public static List<Access> addReferences(List<Access> request, List<Access> references) {
        if (references.isEmpty()) {
            return request;
        }
        List<Access> sorted = LockSets.sortLocks(references);
        List<Access> locks = new ArrayList<>(request);
        locks.addAll(sorted);
        int fittingCount = Math.max(0, LockSets.countFittingLocks(locks) - request.size());
        locks.subList(request.size(), locks.size()).clear();
        locks.addAll(
                Math.max(0, Iterables.indexOf(request, InsertLocks::isInsertLock)), sorted.subList(0, fittingCount));
        return locks;
    }
}
