package io.blipdb.sql.session.lock;

import com.google.common.base.Stopwatch;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.snapshot.AppliedState;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.variable.SessionMemory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The recursive locks that one session holds in one service. Acquiring and releasing block. */
public final class SessionLocks {
    private static final int MIN_POLL_INTERVAL_MILLIS = 5;
    private static final int MAX_POLL_INTERVAL_MILLIS = 25;

    private static final int MAX_ENTRY_BYTES = 256;

    /** The name, and its entries here and in the service. */
    private static final int HEAP_BYTES_PER_LOCK = 512;

    private final NamedLockService service;
    private final long connectionId;
    private final Runnable lockLossHandler;
    private final Runnable changeListener;
    private final Multiset<String> heldNames = HashMultiset.create();
    private final SessionMemory memory = new SessionMemory();
    private volatile long initialPrimaryLossCount;
    private volatile boolean isMovable;
    private volatile boolean isMoving;
    private volatile int moveCount;

    /**
     * @param lockLossHandler runs on another thread when the node has lost a lock of the session
     * @param changeListener runs whenever the result of {@link #getAcquisitionCounts} changes
     */
    public SessionLocks(
            NamedLockService service, long connectionId, Runnable lockLossHandler, Runnable changeListener) {
        this.changeListener = changeListener;
        this.service = service;
        this.connectionId = connectionId;
        this.lockLossHandler = lockLossHandler;
    }

    /**
     * Returns false once {@code timeout} has passed; a negative one is infinite. Throws error 3058 if the wait would
     * close a cycle.
     *
     * @param sleeper waits between attempts, and throws if the statement is killed
     */
    public boolean acquireLock(String name, Duration timeout, Consumer<Duration> sleeper) {
        if (heldNames.contains(name)) {
            confirmLocks();
            addNames(List.of(name));
            return true;
        }
        if (!hasLocks() || timeout.isZero()) {
            return pollLock(name, timeout, sleeper);
        }
        if (pollLock(name, Duration.ZERO, sleeper)) {
            return true;
        }
        if (!service.tryRecordWait(name, this)) {
            throw new SqlException(ErrorCode.USER_LOCK_DEADLOCK);
        }
        try {
            return pollLock(name, timeout, sleeper);
        } finally {
            service.deleteWait(name, this);
        }
    }

    private boolean pollLock(String name, Duration timeout, Consumer<Duration> sleeper) {
        List<String> names = List.of(name);
        Stopwatch stopwatch = Stopwatch.createStarted();
        return acquireLocks(
                names,
                () -> service.tryAcquireLocksIf(
                        names, this, (transaction, _) -> !service.isHeldWithoutLocalClaim(transaction, name)),
                () -> service.isProbablyFree(name),
                () -> !timeout.isNegative() && stopwatch.elapsed().compareTo(timeout) >= 0,
                sleeper);
    }

    /** Repeats {@code attempt} whenever {@code isWorthwhile}, which must send no message, until {@code isExpired}. */
    boolean acquireLocks(
            List<String> names,
            BooleanSupplier attempt,
            BooleanSupplier isWorthwhile,
            BooleanSupplier isExpired,
            Consumer<Duration> sleeper) {
        if (!memory.canHold((long) names.size() * HEAP_BYTES_PER_LOCK)) {
            throw new SqlException(
                    ErrorCode.OUT_OF_RESOURCES,
                    "the locks, variables and other state of all sessions would exceed %d MiB"
                            .formatted(SessionMemory.PROCESS_LIMIT_BYTES >> 20));
        }
        service.getTransactionManager().checkLockAdmission();
        while (!tryAcquireLocks(names, attempt)) {
            do {
                if (isExpired.getAsBoolean()) {
                    return false;
                }
                sleeper.accept(Duration.ofMillis(choosePollIntervalMillis()));
                if (!service.getTransactionManager().isPrimary()) {
                    throw AppliedState.createNotPrimaryException();
                }
            } while (!isWorthwhile.getAsBoolean());
        }
        return true;
    }

    /**
     * Replaces the locks with those that the connection held on another node. Returns false, and takes none, if one of them
     * has been released or has had another holder since.
     */
    public boolean takeOverLocks(Map<String, Integer> acquisitionCounts) {
        List<String> names = List.copyOf(acquisitionCounts.keySet());
        service.abandonLocks(
                takeNames().stream()
                        .filter(name -> !acquisitionCounts.containsKey(name))
                        .toList(),
                this);
        boolean isTakenOver = tryAcquireLocks(names, () -> service.tryTakeOverLocks(names, this));
        if (isTakenOver) {
            acquisitionCounts.forEach(heldNames::setCount);
        }
        return isTakenOver;
    }

    /** Returns false if the session does not hold the lock. */
    public boolean releaseLock(String name) {
        int previousCount = heldNames.count(name);
        if (previousCount > 0) {
            confirmLocks();
            heldNames.remove(name);
            recordChange();
        }
        if (previousCount == 1) {
            service.releaseLocks(List.of(name), this);
        }
        return previousCount > 0;
    }

    /** Returns the number of acquisitions that were released. */
    public int releaseAllLocks() {
        int acquisitionCount = heldNames.size();
        if (acquisitionCount > 0) {
            confirmLocks();
            service.releaseLocks(takeNames(), this);
        }
        return acquisitionCount;
    }

    /** Releases all locks in the background. */
    public void abandonLocks() {
        if (hasLocks() && isMoving) {
            service.abandonLocksUnlessTakenOver(takeNames(), this);
        } else if (hasLocks()) {
            service.abandonLocks(takeNames(), this);
        }
    }

    /** Releases in the background the locks that are not among {@code keptNames}. */
    void retainLocks(Set<String> keptNames) {
        List<String> names = List.copyOf(Sets.difference(heldNames.elementSet(), keptNames));
        if (!names.isEmpty()) {
            heldNames.retainAll(keptNames);
            recordChange();
            service.abandonLocks(names, this);
        }
    }

    /** Makes later locks outlast the eviction of this node, so that a router can take them to another one. */
    public void allowMoves() {
        isMovable = true;
    }

    /** Sets the number of the move that has brought the connection to this node. */
    public void setMoveCount(int moveCount) {
        this.moveCount = moveCount;
    }

    /** Makes {@link #abandonLocks} leave another node the time for {@link #takeOverLocks}. */
    public void prepareMove() {
        isMoving = true;
    }

    public boolean hasLocks() {
        return !heldNames.isEmpty();
    }

    /** Ends the session if others may have taken its locks. That is certain to be noticed only after a read barrier. */
    public void checkLocksHeld() {
        if (hasLocks() && hasLeftPrimary()) {
            reportLockLoss();
            throw new TransactionException(
                    TransactionException.Reason.NOT_PRIMARY,
                    "The session lost its locks when its node left the primary component");
        }
    }

    /** Returns how often each lock is held. */
    public Map<String, Integer> getAcquisitionCounts() {
        return Maps.toMap(heldNames.elementSet(), heldNames::count);
    }

    public long estimateSizeBytes() {
        return (long) heldNames.elementSet().size() * MAX_ENTRY_BYTES;
    }

    public @Nullable Long findOwner(String name) {
        return service.findOwner(name);
    }

    boolean holdsLock(String name) {
        return heldNames.contains(name);
    }

    long getConnectionId() {
        return connectionId;
    }

    boolean isMovable() {
        return isMovable;
    }

    boolean isMoving() {
        return isMoving;
    }

    int getMoveCount() {
        return moveCount;
    }

    /** Returns whether this may replace a holder. A delayed move must not take the locks back from a later one. */
    boolean succeeds(long holderConnectionId, int holderMoveCount) {
        return holderConnectionId == connectionId && holderMoveCount <= moveCount;
    }

    /** Any thread may call it. */
    boolean hasLeftPrimary() {
        return initialPrimaryLossCount != service.getTransactionManager().getPrimaryLossCount();
    }

    void reportLockLoss() {
        if (!isMoving) {
            lockLossHandler.run();
        }
    }

    static int choosePollIntervalMillis() {
        return ThreadLocalRandom.current().nextInt(MIN_POLL_INTERVAL_MILLIS, MAX_POLL_INTERVAL_MILLIS);
    }

    private boolean tryAcquireLocks(List<String> names, BooleanSupplier attempt) {
        if (!hasLocks()) {
            initialPrimaryLossCount = service.getTransactionManager().getPrimaryLossCount();
        }
        if (!attempt.getAsBoolean()) {
            return false;
        }
        addNames(names);
        checkLocksHeld();
        return true;
    }

    /** A node that was paused learns only from a read barrier that it has been evicted. */
    private void confirmLocks() {
        service.getTransactionManager().executeBlocking(Transaction::getSnapshotSeqno);
        checkLocksHeld();
    }

    private void addNames(List<String> names) {
        heldNames.addAll(names);
        recordChange();
    }

    private void recordChange() {
        changeListener.run();
        memory.addUsage((long) heldNames.elementSet().size() * HEAP_BYTES_PER_LOCK - memory.getUsedBytes());
    }

    private List<String> takeNames() {
        List<String> names = List.copyOf(heldNames.elementSet());
        heldNames.clear();
        recordChange();
        return names;
    }
}
