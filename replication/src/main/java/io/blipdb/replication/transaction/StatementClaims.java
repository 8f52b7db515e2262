package io.blipdb.replication.transaction;

import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockSets;
import io.blipdb.replication.lock.RowLockMode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The accesses of the current statement that need a lock and do not have it yet. The next statement reuses it. */
final class StatementClaims {
    /** The locking reads that are confirmed together. Their entries refer to it, so a grant marks all of them at once. */
    static final class Request {
        /** Whether the locks exclude across nodes until the transaction ends, and their rows were unchanged at the grant. */
        private boolean isPromised;
    }

    final List<Lock> readKeys = new ArrayList<>();
    final List<Lock> ranges = new ArrayList<>();
    final List<Access> writtenKeys = new ArrayList<>();

    /** They take no implicit lock, because their rows do, but they wait for a lock on a range of their index. */
    final List<Lock> indexEntries = new ArrayList<>();

    /** The insert locks of the new unique keys, including keys that the transaction has locked while they were absent. */
    final List<Lock> insertedKeys = new ArrayList<>();

    /** The insert locks of the new {@link #indexEntries}. */
    final List<Lock> insertedEntries = new ArrayList<>();

    /** The absent keys and ranges that locking reads do not lock. They wait for the uncommitted inserts there. */
    final List<Lock> gapReads = new ArrayList<>();

    /** Like {@link #gapReads}, for NOWAIT reads. */
    final List<Lock> immediateGapReads = new ArrayList<>();

    /** The keys and ranges of NOWAIT reads. */
    final List<Lock> immediateLocks = new ArrayList<>();

    /** They take no lock, but must see the latest commits: foreign key parents, and rows that a locking read has rejected. */
    final List<Access> currentReads = new ArrayList<>();

    /** What locking reads have examined without certification; see {@link ExaminedRows}. */
    final List<Access> examinedReads = new ArrayList<>();

    /** The catalog records that define the keys of the other claims. Alone they need no confirmation. */
    final List<Access> definitionReads = new ArrayList<>();

    /** The reference locks of the foreign key parents to which no earlier statement has referred. */
    final List<Lock> parentKeys = new ArrayList<>();

    /** Like {@link #parentKeys}, for parents that do not exist. They only wait for an uncommitted insert. */
    final List<Lock> absentParentKeys = new ArrayList<>();

    /** A statement has at most one delta. */
    CounterReservations.@Nullable Claim reservation;

    /** Whether the statement's certified plain reads count as {@link #currentReads}. */
    boolean hasCurrentPlainReads;

    /** The rows that the statement has scanned or locked for a read. */
    long rowCount;

    /** Whether the statement has read with SKIP LOCKED, whose result no validation covers. */
    boolean skipsLockedRows;

    /** Whether {@link #ranges} has a table lock. */
    boolean locksTables;

    private @Nullable Request request;

    /** Returns whether the lock for an access of {@code kind} to {@code entry} is held or already claimed. */
    @SuppressWarnings("ReferenceEquality")
    boolean isLocked(TableEntry entry, AccessKind kind) {
        Request lockRequest = entry.findLockRequest(kind);
        return lockRequest != null && (lockRequest == request || lockRequest.isPromised);
    }

    void addRead(Lock lock) {
        if (lock.end() == null) {
            readKeys.add(lock);
            rowCount++;
        } else {
            ranges.add(lock);
        }
    }

    void addRead(TableEntry entry, Lock lock) {
        addRead(lock);
        if (request == null) {
            request = new Request();
        }
        entry.lockRequest = request;
        entry.isLockExclusive = lock.mode() != RowLockMode.SHARED;
    }

    /** Beyond the limit, certification alone protects a write. */
    void addWrite(TableEntry entry, Access access) {
        if (!isLocked(entry, access.kind()) && writtenKeys.size() < LockSets.MAX_LOCK_COUNT) {
            writtenKeys.add(access);
        }
    }

    void addIndexEntry(Access access) {
        if (indexEntries.size() < LockSets.MAX_LOCK_COUNT) {
            indexEntries.add(Lock.of(access));
        }
    }

    void addCurrentRead(Access access) {
        addCoverableRead(currentReads, access);
    }

    void addExaminedRead(Access access) {
        addCoverableRead(examinedReads, access);
    }

    /** Beyond the limit, ranges cover the {@code reads}. */
    private static void addCoverableRead(List<Access> reads, Access access) {
        reads.add(access);
        if (reads.size() > 2 * LockSets.MAX_LOCK_COUNT) {
            List<Lock> covering = LockSets.coverLocks(LockSets.toLocks(reads));
            reads.clear();
            covering.forEach(lock -> reads.add(lock.toAccess().toRead()));
        }
    }

    void addDefinitionRead(Access read) {
        if (!definitionReads.contains(read)) {
            definitionReads.add(read);
        }
    }

    /** Beyond the limit, certification alone covers an insert into {@code read}. */
    void addGapRead(Access read, boolean isImmediate) {
        List<Lock> reads = isImmediate ? immediateGapReads : gapReads;
        if (reads.size() < LockSets.MAX_LOCK_COUNT) {
            reads.add(Lock.of(read));
        }
    }

    /** Removes the latest insert locks, up to the first that does not match {@code isUndone}. */
    void removeLastInserts(Predicate<Lock> isUndone) {
        for (List<Lock> inserts : List.of(insertedKeys, insertedEntries)) {
            while (!inserts.isEmpty() && isUndone.test(inserts.getLast())) {
                inserts.removeLast();
            }
        }
    }

    /** Removes the claims of the writes whose keys match {@code isUndone}. */
    void removeWrites(Predicate<byte[]> isUndone) {
        writtenKeys.removeIf(write -> isUndone.test(write.key()));
        List.of(indexEntries, insertedKeys, insertedEntries)
                .forEach(locks -> locks.removeIf(lock -> isUndone.test(lock.key())));
    }

    boolean hasReads() {
        return !readKeys.isEmpty() || !ranges.isEmpty();
    }

    boolean isEmpty() {
        return !hasReads()
                && writtenKeys.isEmpty()
                && indexEntries.isEmpty()
                && insertedKeys.isEmpty()
                && gapReads.isEmpty()
                && immediateGapReads.isEmpty()
                && immediateLocks.isEmpty()
                && currentReads.isEmpty()
                && examinedReads.isEmpty()
                && reservation == null
                && !hasCurrentPlainReads;
    }

    /** Records that the reads have locks that exclude across nodes, so that no later statement claims them. */
    void recordPromise() {
        if (request != null) {
            request.isPromised = true;
        }
    }

    void clearGapReads() {
        gapReads.clear();
        immediateGapReads.clear();
    }

    void clear() {
        if (!isEmpty()) {
            readKeys.clear();
            ranges.clear();
            writtenKeys.clear();
            indexEntries.clear();
            insertedKeys.clear();
            insertedEntries.clear();
            clearGapReads();
            immediateLocks.clear();
            examinedReads.clear();
            currentReads.clear();
        }
        definitionReads.clear();
        parentKeys.clear();
        absentParentKeys.clear();
        hasCurrentPlainReads = false;
        rowCount = 0;
        skipsLockedRows = false;
        locksTables = false;
        request = null;
        reservation = null;
    }

    static <T> List<T> concat(List<T> first, List<T> second) {
        if (first.isEmpty() || second.isEmpty()) {
            return first.isEmpty() ? second : first;
        }
        List<T> both = new ArrayList<>(first.size() + second.size());
        for (int index = 0; index < first.size() + second.size(); index++) {
            both.add(index < first.size() ? first.get(index) : second.get(index - first.size()));
        }
        return both;
    }
}
