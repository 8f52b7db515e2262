package io.blipdb.replication.lock;

import io.blipdb.replication.Keys;
import io.blipdb.replication.RowKey;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Reduces accesses to the locks that protect them. */
public final class LockSets {
    /** Bounds the size of a request, and the memory that it takes on every node. */
    public static final int MAX_LOCK_COUNT = 10_000;

    static final long MAX_WEIGHT_BYTES = 4 << 20;

    private static final Comparator<Access> WIDEST_FIRST = Comparator.comparing(Access::key, Arrays::compareUnsigned)
            .thenComparing(
                    Access::end,
                    Comparator.<byte[]>nullsFirst(Arrays::compareUnsigned).reversed())
            .thenComparing(RowLockMode::of, Comparator.reverseOrder())
            .thenComparing(InsertLocks::isInsertLock);

    private LockSets() {}

    /**
     * Returns locks that cover {@code accesses}, in key order, so that two requests cannot deadlock each other. Beyond
     * the limits of a request there is one range for each keyspace, which is all of it if the bounds are too long.
     */
    public static List<Access> coverAccesses(Collection<Access> accesses) {
        List<Access> locks = new ArrayList<>();
        for (Access access : sortLocks(accesses)) {
            if (access.kind() != AccessKind.UNCERTIFIED_WRITE
                    && (locks.isEmpty() || !covers(locks.getLast(), access))) {
                locks.add(toLock(access));
            }
        }
        if (fitsRequest(locks)) {
            return locks;
        }
        List<Access> ranges = coverByRanges(locks);
        return fitsRequest(ranges) ? ranges : coverKeyspaces(ranges);
    }

    /** The increment lock of a delta excludes the writers of its row. Its holders would deadlock on an earlier shared lock. */
    public static List<Access> omitCounterReads(List<Access> accesses, List<Access> writes) {
        Set<RowKey> counterKeys = writes.stream()
                .filter(write -> write.kind() == AccessKind.DELTA)
                .map(write -> new RowKey(write.key()))
                .collect(Collectors.toSet());
        return accesses.stream()
                .filter(access -> !access.kind().isColumnRead()
                        || access.end() != null
                        || !counterKeys.contains(new RowKey(access.key())))
                .toList();
    }

    /** Returns the lock of LOCK TABLES or DDL on a range. Its empty column mask tells it from that of a scan. */
    public static Access createTableLock(AccessKind kind, byte[] from, byte[] to) {
        return new Access(kind, from, to, 0);
    }

    static boolean isTableLock(Access lock) {
        return lock.end() != null && lock.columnMask() == 0;
    }

    private static Access toLock(Access access) {
        if (access.kind() == AccessKind.WRITE && access.end() != null) {
            return createTableLock(AccessKind.EXCLUSIVE, access.key(), access.getExclusiveEnd());
        }
        return InsertLocks.isInsertLock(access) || isTableLock(access)
                ? access
                : RowLockMode.of(access).createLock(access.key(), access.end());
    }

    static List<Access> sortLocks(Collection<Access> locks) {
        List<Access> sorted = new ArrayList<>(locks);
        sorted.sort(WIDEST_FIRST);
        return sorted;
    }

    /** Returns as many of the first {@code locks} as fit in a request, and fails if the first alone does not. */
    public static List<Access> takeRequest(List<Access> locks) {
        int lockCount = countFittingLocks(locks);
        if (lockCount == 0 && !locks.isEmpty()) {
            throw new TransactionException(
                    TransactionException.Reason.TOO_LARGE,
                    "A locked key of %d bytes exceeds the limit of %d MiB"
                            .formatted(locks.getFirst().getKeyBytes(), MAX_WEIGHT_BYTES >> 20));
        }
        return List.copyOf(locks.subList(0, lockCount));
    }

    static boolean fitsRequest(List<Access> locks) {
        return countFittingLocks(locks) == locks.size();
    }

    /** Returns how many of the first {@code locks} fit in a request. */
    public static int countFittingLocks(List<Access> locks) {
        int maxCount = Math.min(locks.size(), MAX_LOCK_COUNT);
        long weightBytes = 0;
        for (int index = 0; index < maxCount; index++) {
            weightBytes += locks.get(index).getWeightBytes();
            if (weightBytes > MAX_WEIGHT_BYTES) {
                return index;
            }
        }
        return maxCount;
    }

    /** Returns a lock on the whole of each keyspace that {@code locks} use. */
    static List<Access> coverKeyspaces(List<Access> locks) {
        return coverByRanges(locks).stream()
                .map(range -> {
                    int keyspaceId = Keys.getKeyspaceId(range.key());
                    return RowLockMode.of(range)
                            .createLock(Keys.getKeyspaceStart(keyspaceId), Keys.getKeyspaceEnd(keyspaceId));
                })
                .toList();
    }

    /** {@code access} does not start before {@code lock}. */
    static boolean covers(Access lock, Access access) {
        byte[] end = lock.end();
        byte[] accessEnd = access.end();
        boolean contains = end == null
                ? accessEnd == null && Arrays.equals(lock.key(), access.key())
                : accessEnd == null
                        ? Arrays.compareUnsigned(access.key(), end) < 0
                        : Arrays.compareUnsigned(accessEnd, end) <= 0;
        return contains
                && RowLockMode.of(lock).includes(RowLockMode.of(access))
                && (!PreemptibleLocks.isPreemptible(lock) || PreemptibleLocks.isPreemptible(access))
                && (InsertLocks.isInsertLock(lock) || !InsertLocks.isInsertLock(access));
    }

    private static List<Access> coverByRanges(List<Access> locks) {
        Map<Integer, Access> ranges = new LinkedHashMap<>();
        for (Access lock : locks) {
            ranges.merge(Keys.getKeyspaceId(lock.key()), lock, LockSets::coverPair);
        }
        return List.copyOf(ranges.values());
    }

    private static Access coverPair(Access first, Access second) {
        Access range = first.extendTo(second, first.kind() == second.kind() ? first.kind() : AccessKind.EXCLUSIVE);
        return ReferenceLocks.isParentLock(first) || ReferenceLocks.isParentLock(second)
                ? ReferenceLocks.createParentLock(range)
                : range;
    }
}
