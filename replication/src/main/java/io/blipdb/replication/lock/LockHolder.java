package io.blipdb.replication.lock;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The state of one transaction, of any node, in the {@link LockTable}. */
final class LockHolder {
    static final long INITIAL_GRANT_RANK = QueuedRequest.HEAD_RANK + 1;

    private static final int INITIAL_CAPACITY = 8;
    private static final Lock[] NO_LOCKS = {};
    private static final long[] NO_TAGS = {};

    long transactionId;
    int memberId;
    OwnerIdentity identity;

    /** Whether a takeover by the owner of {@code identity} gets the locks of this holder. */
    boolean isLatestAttempt;

    /** Whether its locks were revoked. Its writeset is rejected until its node releases it. */
    boolean isRevoked;

    long grantSeqno;

    /** When it came to hold a lock after holding none. */
    long firstGrantSeqno;

    /** The highest {@link QueuedRequest#rank} at which it has left a queue. */
    long grantRank = INITIAL_GRANT_RANK;

    // Of the latest LockCommand.Acquire.
    long requestId;
    boolean isInstant;

    @Nullable
    QueuedRequest queuedRequest;

    /** The {@link #queuedRequest}, once that has to wait. Only then do the table's capacity and {@link OverflowLocks} reflect it. */
    @Nullable
    QueuedRequest waitingRequest;

    // See GrantCandidates.
    @Nullable
    Set<QueuedRequest> lockWatchers;

    @Nullable
    Set<QueuedRequest> passableLockWatchers;

    /** The index of its locks on single keys, once it has had one. */
    @Nullable
    KeyLocks keyLocks;

    /** Its index in the {@link HolderRegistry}, which differs between nodes. */
    int slot;

    /** The granted locks. No element is ever overwritten, so a flush can encode the array while it grows. */
    private Lock[] locks = NO_LOCKS;

    /** The keyspace id and key hash of each lock, so that a release need not load the locks. */
    private long[] tags = NO_TAGS;

    private int lockCount;
    private long keyBytes;
    private boolean hasEscrows;
    private LockIndex ranges = LockIndex.EMPTY;

    /** Only the holders of this node's transactions have one. */
    private @Nullable HolderSnapshot snapshot;

    LockHolder(long transactionId, int memberId, OwnerIdentity identity) {
        this.transactionId = transactionId;
        this.memberId = memberId;
        this.identity = identity;
    }

    /** Copies what a flush stores of {@code original}, except for its request. */
    LockHolder(LockHolder original) {
        this(original.transactionId, original.memberId, original.identity);
        isLatestAttempt = original.isLatestAttempt;
        isRevoked = original.isRevoked;
        grantSeqno = original.grantSeqno;
        firstGrantSeqno = original.firstGrantSeqno;
        grantRank = original.grantRank;
        requestId = original.requestId;
        isInstant = original.isInstant;
        locks = original.locks;
        lockCount = original.lockCount;
    }

    boolean hasLocks() {
        return lockCount > 0;
    }

    /** Returns whether it holds locks that a later attempt on another node may take over. */
    boolean hasMovableLocks() {
        return identity.isMovable() && hasLocks();
    }

    /** Like {@link #hasMovableLocks}, but includes a wait. No fence ends that, so it may yet be granted. */
    boolean holdsOrAwaitsMovableLocks() {
        return identity.isMovable() && (hasLocks() || queuedRequest != null);
    }

    /** A transaction requests such a lock only as its first. */
    boolean hasPreemptibleLock() {
        return hasLocks() && locks[0].flag() == LockFlag.PREEMPTIBLE;
    }

    /** Returns whether it has the increment lock of {@code key}, or a stronger one. */
    boolean holdsIncrement(byte[] key) {
        Lock probe = Lock.ofKey(key, RowLockMode.INCREMENT);
        Predicate<Lock> includesIncrement = held -> held.mode().includes(RowLockMode.INCREMENT);
        return hasKeyLock(probe, includesIncrement)
                || (hasRanges()
                        && ranges.hasMatch(LockSearch.ofOverlaps(probe)
                                .filterCategories(sample -> includesIncrement.test(sample.lock))));
    }

    /** Searches its locks on the single key with which {@code probe} starts. */
    boolean hasKeyLock(Lock probe, Predicate<Lock> predicate) {
        return keyLocks != null && keyLocks.hasLock(this, probe, predicate);
    }

    /** Searches its locks that cover {@code probe}. */
    boolean hasCoveringLock(Lock probe, Predicate<Lock> predicate) {
        return (probe.end() == null && hasKeyLock(probe, lock -> lock.covers(probe) && predicate.test(lock)))
                || (hasRanges()
                        && ranges.hasMatch(
                                LockSearch.ofCoveringLocks(probe).filterEntries(entry -> predicate.test(entry.lock))));
    }

    boolean hasTableLock() {
        return IntStream.range(0, ranges.getTreeCount())
                .anyMatch(treeIndex -> ranges.getTree(treeIndex).entry.lock.isTableLock());
    }

    /** Returns whether {@code lock} is on one key whose writers wait for this holder anyway. */
    boolean isUpgrade(Lock lock) {
        return lock.end() == null && !lock.awaitsEscrow() && holdsIncrement(lock.key());
    }

    /** Returns whether it excludes the writers of a row other than {@code key} that it has not inserted itself. */
    boolean holdsRowBeside(byte[] key) {
        return findLock(held ->
                        !QueuedRequest.isPassable(held) && held.flag() == LockFlag.NONE && !held.containsKey(key))
                != null;
    }

    boolean hasEscrows() {
        return hasEscrows;
    }

    boolean hasRanges() {
        return ranges.getTreeCount() > 0;
    }

    int getLockCount() {
        return lockCount;
    }

    long getKeyBytes() {
        return keyBytes;
    }

    Lock getLock(int index) {
        return locks[index];
    }

    int getKeyspaceId(int index) {
        return (int) (tags[index] >> Integer.SIZE);
    }

    int getKeyHash(int index) {
        return (int) tags[index];
    }

    /** Returns the granted locks in the order of their grants. Later changes do not affect the list. */
    List<Lock> getLocks() {
        return Arrays.asList(locks).subList(0, lockCount);
    }

    /** Returns the latest granted lock that matches {@code predicate}, or null. */
    @Nullable
    Lock findLock(Predicate<Lock> predicate) {
        for (int index = lockCount - 1; index >= 0; index--) {
            if (predicate.test(locks[index])) {
                return locks[index];
            }
        }
        return null;
    }

    /** Returns a snapshot that replaces the previous one. */
    HolderSnapshot createSnapshot() {
        invalidateSnapshot();
        snapshot = new HolderSnapshot(getLocks());
        return snapshot;
    }

    /** The holder passes to another transaction. */
    void detachSnapshot() {
        invalidateSnapshot();
        snapshot = null;
    }

    void recordRemoval() {
        if (snapshot != null) {
            snapshot.markRemoved();
        }
    }

    private void invalidateSnapshot() {
        if (snapshot != null) {
            snapshot.markOutdated();
        }
    }

    void addLock(Lock lock) {
        invalidateSnapshot();
        if (lockCount == locks.length) {
            locks = Arrays.copyOf(locks, Math.max(INITIAL_CAPACITY, 2 * lockCount));
            tags = Arrays.copyOf(tags, locks.length);
        }
        locks[lockCount] = lock;
        tags[lockCount++] = (long) lock.keyspaceId() << Integer.SIZE | Integer.toUnsignedLong(lock.keyHash());
        keyBytes += lock.getKeyBytes();
        hasEscrows |= lock.escrow() != null;
        if (lock.end() != null) {
            ranges = ranges.withEntry(new IndexedLock(this, lock, null));
        }
    }

    void clearLocks() {
        invalidateSnapshot();
        locks = NO_LOCKS;
        tags = NO_TAGS;
        lockCount = 0;
        keyBytes = 0;
        hasEscrows = false;
        ranges = LockIndex.EMPTY;
    }
}
