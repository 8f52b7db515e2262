package io.blipdb.replication.transaction;

import static io.blipdb.replication.transaction.SharedLists.append;
import static io.blipdb.replication.transaction.SharedLists.concat;
import static java.util.Objects.requireNonNullElseGet;
import static java.util.stream.Collectors.toCollection;

import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockSets;
import io.blipdb.replication.lock.RowLockMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The locks that one execution of a statement needs and does not have yet, and the accesses that it has to validate. */
final class PendingLocks {
    /** The locks of one kind that are acquired together. Their entries refer to it, so a grant marks all of them at once. */
    static final class Request {
        /** Whether the locks exclude across nodes until the transaction ends, and their rows were unchanged at the grant. */
        private boolean isAcknowledged;
    }

    // Most of these lists stay empty, and are then immutable and shared.

    List<Lock> readKeys = List.of();

    /** Includes the table locks. */
    List<Lock> readRanges = List.of();

    /** Null unless a locking read has scanned rows that no range may cover. */
    @Nullable
    ScannedRows scannedRows;

    /** Of rows and unique keys. */
    List<Lock> writtenKeys = List.of();

    /** Of non-unique indexes. They take no implicit lock, because their rows do. */
    List<Lock> writtenEntries = List.of();

    /** The index of the execution's first write that inserts a key or an index entry. */
    int firstInsertIndex = Integer.MAX_VALUE;

    /** They replace the locks of the keys and entries that they contain. */
    InsertedRanges insertedRanges = InsertedRanges.EMPTY;

    /** The foreign key parents whose reference locks no earlier statement has requested. */
    List<Lock> references = List.of();

    /** Like {@link #references}, in a replay. They are never awaited, since another lock may have followed the original check. */
    List<Lock> replayedReferences = List.of();

    /** The parents that do not exist. They only wait for an uncommitted insert. */
    List<Lock> absentParents = List.of();

    /** The absent keys and ranges that locking reads do not lock. They wait for the uncommitted inserts there. */
    List<Lock> gaps = List.of();

    /** Like {@link #gaps}, for NOWAIT reads. */
    List<Lock> immediateGaps = List.of();

    /** Whether gaps were dropped after a search of the lock table that no barrier had preceded. */
    boolean hasEarlyGapSearch;

    /** The keys and ranges of NOWAIT reads. */
    List<Lock> immediateLocks = List.of();

    /** The accesses of {@link #writtenKeys}, whose columns decide about a conflict with a reference. */
    List<Access> writes = List.of();

    /** They take no lock, but must see the latest commits: foreign key parents, and rows that a locking read has rejected. */
    List<Access> currentReads = List.of();

    /** What locking reads have examined without certification. */
    List<Access> examinedReads = List.of();

    /** The catalog records that define the keys of the other locks. Alone they need no validation. */
    List<Access> definitionReads = List.of();

    /** Of the first delta that needs one. */
    CounterReservations.@Nullable Claim reservation;

    /** Of the other hot counters that the stored programs of a single statement increment. */
    List<CounterReservations.Claim> furtherReservations = List.of();

    /** The rows that the execution has scanned or locked for a read. */
    long rowCount;

    /** Whether the statement's certified plain reads count as {@link #currentReads}. */
    boolean hasCurrentPlainReads;

    /** The NOWAIT and SKIP LOCKED reads of a call that {@link EarlierLocks} has preceded. */
    int immediateReadCount;

    /** Whether the execution has run a trigger or function. */
    boolean hasRunProgram;

    /**
     * The uncertified reads since then. They precede the statement's lock request, but must see the commits that it waits for, so
     * they count as {@link #currentReads} if the statement takes any lock.
     */
    List<Access> programReads = List.of();

    /** Whether the execution has read with SKIP LOCKED, whose result no validation covers. */
    boolean skipsLockedRows;

    boolean locksTables;

    /** Whether a rollback may have undone an insert whose lock is pending. */
    boolean hasUndoneWrites;

    /** Whether the execution has gone on to acquire its locks, so that a failure has shown nothing to the client. */
    boolean isAcquiring;

    private @Nullable Request request;
    private @Nullable Request referenceRequest;

    /** It is never acknowledged, since an absent parent keeps no lock. */
    private @Nullable Request absenceRequest;

    /** Returns whether the lock for an access of {@code kind} to {@code entry} is held or already pending. */
    @SuppressWarnings("ReferenceEquality")
    boolean isLocked(TableEntry entry, AccessKind kind) {
        Request lockRequest = entry.findLockRequest(kind);
        return lockRequest != null && (lockRequest == request || lockRequest.isAcknowledged);
    }

    /** Returns whether the lock for a foreign key check of {@code entry} was requested, or is already pending. */
    @SuppressWarnings("ReferenceEquality")
    boolean hasParentLock(TableEntry entry) {
        Request latest = entry.parentRequest;
        return latest != null && (latest == referenceRequest || latest == absenceRequest || latest.isAcknowledged);
    }

    void addReference(TableEntry parent, boolean isReplay) {
        Lock lock = Lock.ofKey(parent.key, RowLockMode.REFERENCE);
        if (isReplay) {
            replayedReferences = appendIfRoom(replayedReferences, lock);
        } else {
            references = appendIfRoom(references, lock);
        }
        referenceRequest = requireNonNullElseGet(referenceRequest, Request::new);
        parent.parentRequest = referenceRequest;
    }

    void addAbsentParent(TableEntry parent) {
        absentParents = appendIfRoom(absentParents, Lock.ofKey(parent.key, RowLockMode.SHARED));
        absenceRequest = requireNonNullElseGet(absenceRequest, Request::new);
        parent.parentRequest = absenceRequest;
    }

    /** Records that all reference locks are granted or weak, so that no later statement needs them again. */
    void acknowledgeReferences() {
        if (referenceRequest != null && references.size() + replayedReferences.size() < LockSets.MAX_LOCK_COUNT) {
            referenceRequest.isAcknowledged = true;
        }
    }

    ScannedRows getScannedRows() {
        if (scannedRows == null) {
            scannedRows = new ScannedRows();
        }
        return scannedRows;
    }

    List<Lock> listScannedRows(LockWaitPolicy waitPolicy) {
        return scannedRows == null ? List.of() : scannedRows.getLocks(waitPolicy);
    }

    void addRead(Lock lock) {
        if (lock.end() == null) {
            readKeys = append(readKeys, lock);
            rowCount++;
        } else {
            readRanges = append(readRanges, lock);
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

    /** Beyond {@code maxCount} keys, certification alone protects a write. */
    void addWrite(Access write, Lock lock, int maxCount) {
        writes = appendIfRoom(writes, write);
        if (writtenKeys.size() < maxCount) {
            writtenKeys = append(writtenKeys, lock);
        }
    }

    void addDefinitionRead(Access read) {
        if (!definitionReads.contains(read)) {
            definitionReads = append(definitionReads, read);
        }
    }

    /** Replaces the lock of each write by its result of {@code replacer}, or removes the write if that is null. */
    void replaceWrites(Function<Lock, @Nullable Lock> replacer) {
        writtenKeys = replaceLocks(writtenKeys, replacer);
        writtenEntries = replaceLocks(writtenEntries, replacer);
        if (!writes.isEmpty()) {
            writes.removeIf(write -> replacer.apply(Lock.of(write)) == null);
        }
    }

    /** Returns the locks of its reads, and of the rows and unique keys that it writes. */
    List<Lock> listRowLocks() {
        return concat(concat(readKeys, readRanges), concat(writtenKeys, listScannedRows(LockWaitPolicy.WAIT)));
    }

    boolean hasReads() {
        return !readKeys.isEmpty() || !readRanges.isEmpty() || (scannedRows != null && !scannedRows.isEmpty());
    }

    /** Returns whether a weak reference lock would let another holder of a parent change {@link #programReads}. */
    boolean dependsOnParentHolders() {
        return !programReads.isEmpty() && !references.isEmpty();
    }

    boolean isEmpty() {
        return !hasReads()
                && writtenKeys.isEmpty()
                && writtenEntries.isEmpty()
                && gaps.isEmpty()
                && immediateGaps.isEmpty()
                && immediateLocks.isEmpty()
                && currentReads.isEmpty()
                && examinedReads.isEmpty()
                && reservation == null
                && !hasCurrentPlainReads;
    }

    /** Records that the reads have locks that exclude across nodes, so that no later statement needs them again. */
    void acknowledgeReads() {
        if (request != null) {
            request.isAcknowledged = true;
        }
    }

    /** Beyond the limit, ranges cover the {@code reads}. */
    static List<Access> appendCoverable(List<Access> reads, Access read) {
        if (reads.size() < 2 * LockSets.MAX_LOCK_COUNT) {
            return append(reads, read);
        }
        List<Access> ranges = new ArrayList<>(List.of(read));
        LockSets.coverLocks(LockSets.toLocks(reads))
                .forEach(lock -> ranges.add(lock.toAccess().toRead()));
        return ranges;
    }

    /** Beyond the limit, certification alone covers {@code element}. */
    static <T> List<T> appendIfRoom(List<T> list, T element) {
        return list.size() < LockSets.MAX_LOCK_COUNT ? append(list, element) : list;
    }

    private static List<Lock> replaceLocks(List<Lock> locks, Function<Lock, @Nullable Lock> replacer) {
        return locks.stream().map(replacer).filter(Objects::nonNull).collect(toCollection(ArrayList::new));
    }
}
