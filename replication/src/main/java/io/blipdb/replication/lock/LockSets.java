package io.blipdb.replication.lock;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import io.blipdb.replication.Keys;
import io.blipdb.replication.RowKey;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Reduces locks to those of one request. */
public final class LockSets {
    /** Bounds the size of a request, and the memory that it takes on every node. */
    public static final int MAX_LOCK_COUNT = 10_000;

    static final long MAX_WEIGHT_BYTES = 4 << 20;

    private LockSets() {}

    /** Returns the locks that protect {@code accesses}. An uncertified write needs none. */
    public static List<Lock> toLocks(List<Access> accesses) {
        List<Lock> locks = new ArrayList<>(accesses.size());
        for (Access access : accesses) {
            if (access.kind() != AccessKind.UNCERTIFIED_WRITE) {
                locks.add(Lock.of(access));
            }
        }
        return locks;
    }

    /**
     * Returns locks that cover {@code neededLocks}, in key order, so that two requests cannot deadlock each other. Beyond
     * the limits of a request there is one range for each keyspace, which is all of it if the bounds are too long.
     */
    public static List<Lock> coverLocks(List<Lock> neededLocks) {
        if (neededLocks.size() <= 1 && fitsRequest(neededLocks)) {
            return List.copyOf(neededLocks);
        }
        List<Lock> locks = new ArrayList<>(neededLocks.size());
        for (Lock lock : sortLocks(neededLocks)) {
            if (locks.isEmpty() || !locks.getLast().covers(lock)) {
                locks.add(lock);
            }
        }
        if (fitsRequest(locks)) {
            return locks;
        }
        List<Lock> ranges = coverByRanges(locks, UnaryOperator.identity());
        return fitsRequest(ranges) ? ranges : coverKeyspaces(ranges);
    }

    /** Returns all {@code locks}, and the {@code optionalLocks} that they do not cover, in key order. It may exceed a request. */
    public static List<Lock> mergeLocks(List<Lock> locks, Set<Lock> optionalLocks) {
        if (optionalLocks.isEmpty()) {
            return locks;
        }
        List<Lock> merged = new ArrayList<>(locks.size() + optionalLocks.size());
        for (Lock lock :
                sortLocks(Stream.concat(locks.stream(), optionalLocks.stream()).toList())) {
            if (merged.isEmpty()
                    || !optionalLocks.contains(lock)
                    || !merged.getLast().covers(lock)) {
                merged.add(lock);
            }
        }
        return merged;
    }

    /** Returns {@code locks} in the order of the first of {@code accesses} that needs each. Those without one come last. */
    public static List<Lock> sortByAccesses(List<Lock> locks, List<Access> accesses) {
        Map<RowKey, Integer> referenceIndexes = new HashMap<>();
        Map<RowKey, Integer> lockIndexes = new HashMap<>();
        for (int index = 0; index < accesses.size(); index++) {
            Access access = accesses.get(index);
            if (access.kind() == AccessKind.REFERENCE || access.kind().needsLock()) {
                (access.kind().needsLock() ? lockIndexes : referenceIndexes)
                        .putIfAbsent(new RowKey(access.key()), index);
            }
        }
        return locks.stream()
                .sorted(Comparator.comparingInt(
                        lock -> (lock.mode() == RowLockMode.REFERENCE ? referenceIndexes : lockIndexes)
                                .getOrDefault(new RowKey(lock.key()), Integer.MAX_VALUE)))
                .toList();
    }

    /** The increment lock of a delta excludes the writers of its row. Its holders would deadlock on an earlier shared lock. */
    public static List<Access> omitCounterReads(List<Access> accesses, List<Access> writes) {
        Set<RowKey> counterKeys = writes.stream()
                .filter(write -> write.kind() == AccessKind.DELTA)
                .map(write -> new RowKey(write.key()))
                .collect(toSet());
        return accesses.stream()
                .filter(access -> !access.kind().isColumnRead()
                        || access.end() != null
                        || !counterKeys.contains(new RowKey(access.key())))
                .toList();
    }

    /**
     * Returns {@code request} with as many of {@code references} as fit. They precede its first insert lock, or else all
     * its locks, since the holder of a parent lock may go on to lock the children.
     */
    public static List<Lock> addReferences(List<Lock> request, List<Lock> references) {
        if (references.isEmpty()) {
            return request;
        }
        List<Lock> sorted = sortLocks(references);
        List<Lock> locks = new ArrayList<>(request);
        locks.addAll(sorted);
        int fittingCount = Math.max(0, countFittingLocks(locks) - request.size());
        locks.subList(request.size(), locks.size()).clear();
        int insertIndex = Iterables.indexOf(request, lock -> lock.flag() == LockFlag.INSERTED);
        locks.addAll(Math.max(0, insertIndex), sorted.subList(0, fittingCount));
        return locks;
    }

    /** Returns as many of the first {@code locks} as fit in a request, and fails if the first alone does not. */
    public static List<Lock> takeRequest(List<Lock> locks) {
        int lockCount = countFittingLocks(locks);
        if (lockCount == 0 && !locks.isEmpty()) {
            throw new TransactionException(
                    TransactionException.Reason.TOO_LARGE,
                    "A locked key of %d bytes exceeds the limit of %d MiB"
                            .formatted(locks.getFirst().getKeyBytes(), MAX_WEIGHT_BYTES >> 20));
        }
        return List.copyOf(locks.subList(0, lockCount));
    }

    public static boolean fitsRequest(List<Lock> locks) {
        return countFittingLocks(locks) == locks.size();
    }

    static long computeWeightBytes(List<Lock> locks) {
        long weightBytes = 0;
        for (int index = 0; index < locks.size(); index++) {
            weightBytes += locks.get(index).getWeightBytes();
        }
        return weightBytes;
    }

    /** Returns how many of the first {@code locks} fit in a request. */
    public static int countFittingLocks(List<Lock> locks) {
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
    static List<Lock> coverKeyspaces(List<Lock> locks) {
        return coverByRanges(
                locks,
                lock -> Lock.ofRange(
                        Keys.getKeyspaceStart(lock.keyspaceId()), Keys.getKeyspaceEnd(lock.keyspaceId()), lock.mode()));
    }

    /** Table locks and escrows have no coarser form, and follow the ranges unchanged. */
    private static List<Lock> coverByRanges(List<Lock> locks, UnaryOperator<Lock> widener) {
        Map<Integer, Lock> ranges = new LinkedHashMap<>();
        List<Lock> keptLocks = new ArrayList<>();
        for (Lock lock : locks) {
            if (lock.resource() == Lock.Resource.TABLE || lock.isTableLock() || lock.escrow() != null) {
                keptLocks.add(lock);
            } else {
                ranges.merge(lock.keyspaceId(), lock, LockSets::coverPair);
            }
        }
        return Stream.concat(ranges.values().stream().map(widener), keptLocks.stream())
                .toList();
    }

    private static Lock coverPair(Lock first, Lock second) {
        Access range = first.toAccess().extendTo(second.toAccess(), AccessKind.EXCLUSIVE);
        RowLockMode mode = Arrays.stream(RowLockMode.values())
                .filter(candidate -> candidate.includes(first.mode()) && candidate.includes(second.mode()))
                .findFirst()
                .orElseThrow();
        return Lock.ofRange(range.key(), range.end(), mode);
    }

    private static List<Lock> sortLocks(Collection<Lock> locks) {
        List<Lock> sorted = new ArrayList<>(locks);
        sorted.sort(Lock.KEY_ORDER);
        return sorted;
    }
}
