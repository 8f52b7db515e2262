package io.blipdb.sql.session.lock;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Stopwatch;
import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Runnables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.catalog.LockRecord;
import io.blipdb.sql.error.PeriodicTasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part of the named locks. A lock is a replicated row, taken by a certified transaction, so a blip or a
 * sequencer handover can neither lose it nor grant it twice. A row counts only while its member is in the view or its
 * routed session may still take it over, and each member deletes the rows that none of its sessions claims, such as
 * those of its previous process once {@link InheritedLocks} have expired. It also deletes those of evicted members, which would count again at their return.
 */
public final class NamedLockService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NamedLockService.class);
    private static final int RECONCILE_INTERVAL_MILLIS = 250;

    /** How long the rows of a session that has left this node remain for another node to take over. */
    private static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration TAKEOVER_RETRY_INTERVAL = Duration.ofMillis(1);

    /** A local session's right to a name. Its {@code acquisitionNumber} is 0 until the row is written. */
    private record Claim(SessionLocks owner, long acquisitionNumber) {}

    private final TransactionManager transactionManager;
    private final byte[] keyPrefix;
    private final BiPredicate<Transaction, Long> retainsLocks;
    private final LongPredicate isConnectionEnded;
    private final AtomicLong acquisitionCount = new AtomicLong();
    private final Map<String, Claim> claims = new ConcurrentHashMap<>();
    private final InheritedLocks inheritedLocks = new InheritedLocks(TAKEOVER_TIMEOUT);

    /** The names that each closed session still claims for its next node. */
    private final Map<SessionLocks, List<String>> movingNamesByOwner = new ConcurrentHashMap<>();

    private final ScheduledThreadPoolExecutor reconciler = new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform().name("named-lock-reconciler").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());

    /**
     * The key of each lock is {@code keyPrefix} followed by its name.
     *
     * @param retainsLocks tells whether the rows of a connection id stay valid without their session and member
     * @param isConnectionEnded tells whether no node will resume the session of a connection id
     */
    public NamedLockService(
            TransactionManager transactionManager,
            byte[] keyPrefix,
            BiPredicate<Transaction, Long> retainsLocks,
            LongPredicate isConnectionEnded) {
        this.isConnectionEnded = isConnectionEnded;
        this.retainsLocks = retainsLocks;
        this.keyPrefix = keyPrefix;
        this.transactionManager = transactionManager;
        reconciler.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        PeriodicTasks.scheduleTask(
                reconciler,
                this::reconcileLocks,
                RECONCILE_INTERVAL_MILLIS,
                RECONCILE_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    /** Returns the connection id of the holder of {@code name} on any node, or null. Blocks for a read barrier. */
    @Nullable
    Long findOwner(String name) {
        return transactionManager
                .executeBlocking(transaction -> readValidRecord(transaction, name)
                        .filter(lock -> claims.containsKey(name) || !needsLocalClaim(transaction, name, lock)))
                .map(LockRecord::connectionId)
                .orElse(null);
    }

    /**
     * Makes one attempt, blocking for its commit.
     *
     * @param committer executes and commits a transaction that checks whether the locks are available, and if so passes
     *     itself to the given writer of their rows; it returns whether they were
     */
    boolean tryAcquireLocks(Collection<String> names, SessionLocks owner, Predicate<Consumer<Transaction>> committer) {
        discardMovedClaims(names, owner);
        Claim pendingClaim = new Claim(owner, 0);
        LockRecord lock = createRecord(owner);
        try {
            boolean isAcquired = names.stream().allMatch(name -> addClaim(name, pendingClaim))
                    && committer.test(transaction -> {
                        inheritedLocks.recordWrite(names);
                        names.forEach(name -> transaction.put(encodeKey(name), lock.encode(), ColumnMask.ALL));
                    });
            if (isAcquired) {
                names.forEach(name ->
                        claims.replace(name, pendingClaim, new Claim(owner, acquisitionCount.incrementAndGet())));
            }
            return isAcquired;
        } finally {
            names.forEach(name -> claims.remove(name, pendingClaim));
        }
    }

    /** Acquires the locks {@code names} if each row, or its absence, satisfies {@code isAvailable}. */
    boolean tryAcquireLocksIf(
            Collection<String> names, SessionLocks owner, BiPredicate<Transaction, String> isAvailable) {
        return tryAcquireLocks(
                names,
                owner,
                rowWriter -> transactionManager.executeBlocking(transaction -> {
                    boolean areAvailable = names.stream().allMatch(name -> isAvailable.test(transaction, name));
                    if (areAvailable) {
                        rowWriter.accept(transaction);
                    }
                    return areAvailable;
                }));
    }

    /**
     * Acquires the locks {@code names} if their rows still name the connection of {@code owner}. It repeats an attempt that
     * has met the pending claim of another session, whose own attempt fails while those rows are valid.
     */
    boolean tryTakeOverLocks(Collection<String> names, SessionLocks owner) {
        while (!tryAcquireLocksIf(names, owner, (transaction, name) -> wasLastAcquiredBy(transaction, name, owner))) {
            if (!transactionManager.executeBlocking(
                    transaction -> names.stream().allMatch(name -> wasLastAcquiredBy(transaction, name, owner)))) {
                return false;
            }
            Uninterruptibles.sleepUninterruptibly(TAKEOVER_RETRY_INTERVAL);
        }
        return true;
    }

    /**
     * Records that {@code waiter} waits for the lock {@code name}, or returns false if that would close a cycle. The
     * record is a row like a lock's, so certification orders it with the other waits, and it ends with its node.
     */
    boolean tryRecordWait(String name, SessionLocks waiter) {
        return tryAcquireLocksIf(
                List.of(getWaitPrefix(waiter.getConnectionId()) + name),
                waiter,
                (transaction, _) -> !closesCycle(transaction, name, waiter.getConnectionId()));
    }

    /** Blocks, so that no later waiter finds a cycle through a wait that has ended. */
    void deleteWait(String name, SessionLocks waiter) {
        releaseLocks(List.of(getWaitPrefix(waiter.getConnectionId()) + name), waiter);
    }

    /** Returns whether an attempt is worthwhile, judging by the local snapshot. It sends no message. */
    boolean isProbablyFree(String name) {
        try (Transaction snapshot = transactionManager.beginLocalRead()) {
            return !claims.containsKey(name) && !isHeldWithoutLocalClaim(snapshot, name);
        }
    }

    boolean isHeldWithoutLocalClaim(Transaction transaction, String name) {
        return readValidRecord(transaction, name)
                .filter(lock -> !needsLocalClaim(transaction, name, lock))
                .isPresent();
    }

    /** The member of the row may have left the view: any later holder would have replaced the row. */
    boolean wasLastAcquiredBy(Transaction transaction, String name, SessionLocks owner) {
        return readRecord(transaction, name)
                .filter(lock -> owner.succeeds(lock.connectionId(), lock.moveCount()))
                .isPresent();
    }

    LockRecord createRecord(SessionLocks owner) {
        return new LockRecord(
                transactionManager.getLocalMemberId(),
                owner.getConnectionId(),
                owner.getMoveCount(),
                owner.isMovable());
    }

    TransactionManager getTransactionManager() {
        return transactionManager;
    }

    /** Blocks until every node can acquire {@code names}. */
    void releaseLocks(List<String> names, SessionLocks owner) {
        removeClaims(names, owner);
        deleteUnclaimedRecords(names);
    }

    /** Releases {@code names} without blocking. */
    void abandonLocks(List<String> names, SessionLocks owner) {
        removeClaims(names, owner);
        reconciler.execute(this::reconcileLocks);
    }

    /** Returns a future that completes once the locks that were abandoned so far are free, or the node has no quorum. */
    public CompletableFuture<?> getLockRelease() {
        return CompletableFuture.runAsync(Runnables.doNothing(), reconciler);
    }

    void abandonLocksUnlessTakenOver(List<String> names, SessionLocks owner) {
        movingNamesByOwner.merge(
                owner,
                names,
                (earlier, _) -> Stream.concat(earlier.stream(), names.stream()).toList());
        reconciler.schedule(() -> removeMovingClaims(owner), TAKEOVER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Blocks until the locks of all sessions that have left this node are taken over or have expired. */
    public void awaitTakeovers() {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (claims.values().stream()
                        .anyMatch(claim ->
                                claim.owner().isMoving() && !claim.owner().hasLeftPrimary())
                && stopwatch.elapsed().compareTo(TAKEOVER_TIMEOUT) < 0) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(RECONCILE_INTERVAL_MILLIS));
        }
    }

    @Override
    public void close() {
        MoreExecutors.shutdownAndAwaitTermination(reconciler, Duration.ofSeconds(2));
    }

    private boolean closesCycle(Transaction transaction, String name, long waiterConnectionId) {
        Set<Long> visitedConnectionIds = new HashSet<>();
        Optional<LockRecord> holder = readValidRecord(transaction, name);
        while (holder.isPresent() && visitedConnectionIds.add(holder.get().connectionId())) {
            holder = findAwaitedName(transaction, holder.get())
                    .flatMap(awaitedName -> readValidRecord(transaction, awaitedName));
        }
        return visitedConnectionIds.contains(waiterConnectionId);
    }

    /** Ignores the waits that the session of {@code holder} has left on another node. */
    private Optional<String> findAwaitedName(Transaction transaction, LockRecord holder) {
        byte[] prefix = encodeKey(getWaitPrefix(holder.connectionId()));
        try (Cursor cursor =
                transaction.scan(prefix, Keys.getPrefixEnd(prefix), false, ColumnMask.ALL, LockMode.PLAIN)) {
            while (cursor.next()) {
                if (LockRecord.decode(cursor.getValue()).memberId() == holder.memberId()) {
                    return Optional.of(decodeName(cursor.getKey(), prefix));
                }
            }
        }
        return Optional.empty();
    }

    /** The names of locks are in lower case, so none starts with this. */
    private static String getWaitPrefix(long connectionId) {
        return "WAIT " + connectionId + " ";
    }

    private static String decodeName(byte[] key, byte[] prefix) {
        return new String(key, prefix.length, key.length - prefix.length, UTF_8);
    }

    /** A session that returns to this node replaces the claims that it left here. */
    private boolean addClaim(String name, Claim claim) {
        return claim.equals(claims.merge(
                name,
                claim,
                (existing, _) -> claim.owner()
                                .succeeds(
                                        existing.owner().getConnectionId(),
                                        existing.owner().getMoveCount())
                        ? claim
                        : existing));
    }

    /** A claim outlasts the move of its session, which may since have released the lock on another node. */
    private void discardMovedClaims(Collection<String> names, SessionLocks claimant) {
        Map<String, Claim> otherClaims = new HashMap<>();
        for (String name : names) {
            Claim claim = claims.get(name);
            if (claim != null && claim.owner().getConnectionId() != claimant.getConnectionId()) {
                otherClaims.put(name, claim);
            }
        }
        if (!otherClaims.isEmpty()) {
            transactionManager.executeBlocking(Transaction::getSnapshotSeqno);
            otherClaims.forEach(this::discardClaimIfLost);
        }
    }

    private void discardClaimIfLost(String name, Claim claim) {
        SessionLocks owner = claim.owner();
        if (claim.acquisitionNumber() > 0 && (owner.hasLeftPrimary() || isTakenOver(name))) {
            // The end of a routed session removes its claim, after the time for a takeover if it can move.
            boolean keepsClaim = owner.isMovable() && !isTakenOver(name);
            if (keepsClaim ? claim.equals(claims.get(name)) : claims.remove(name, claim)) {
                owner.reportLockLoss();
            }
        }
    }

    private void removeClaims(List<String> names, SessionLocks owner) {
        names.forEach(name ->
                claims.computeIfPresent(name, (_, claim) -> claim.owner().equals(owner) ? null : claim));
    }

    private void removeMovingClaims(SessionLocks owner) {
        List<String> names = movingNamesByOwner.remove(owner);
        if (names != null) {
            removeClaims(names, owner);
        }
    }

    private void reconcileLocks() {
        try {
            movingNamesByOwner.keySet().stream()
                    .filter(owner -> isConnectionEnded.test(owner.getConnectionId()))
                    .forEach(this::removeMovingClaims);
            claims.forEach(this::discardClaimIfLost);
            if (!transactionManager.isPrimary()) {
                return;
            }
            inheritedLocks.startTimeout();
            List<String> unclaimedNames = listUnclaimedNames();
            if (!unclaimedNames.isEmpty()) {
                deleteUnclaimedRecords(unclaimedNames);
            }
        } catch (TransactionException failure) {
            LOG.debug("Reconciliation of named locks is postponed: {}", failure.getMessage());
        } catch (RuntimeException failure) {
            LOG.error("Reconciliation of named locks failed", failure);
        }
    }

    /** The local snapshot suffices, because it has contained the row since its acquisition. */
    private boolean isTakenOver(String name) {
        try (Transaction snapshot = transactionManager.beginLocalRead()) {
            return readRecord(snapshot, name).filter(this::isLocal).isEmpty();
        }
    }

    private List<String> listUnclaimedNames() {
        List<String> names = new ArrayList<>();
        try (Transaction snapshot = transactionManager.beginLocalRead();
                Cursor cursor =
                        snapshot.scan(keyPrefix, Keys.getPrefixEnd(keyPrefix), false, ColumnMask.ALL, LockMode.PLAIN)) {
            while (cursor.next()) {
                String name = decodeName(cursor.getKey(), keyPrefix);
                if (isObsolete(snapshot, name, LockRecord.decode(cursor.getValue()))) {
                    names.add(name);
                }
            }
        }
        return names;
    }

    /** A session that claims a name after the check writes the row too, so certification orders the two. */
    private void deleteUnclaimedRecords(List<String> names) {
        transactionManager.executeBlocking(transaction -> {
            for (String name : names) {
                if (readRecord(transaction, name)
                        .filter(lock -> isObsolete(transaction, name, lock))
                        .isPresent()) {
                    transaction.delete(encodeKey(name));
                }
            }
            return transaction.hasWrites();
        });
    }

    private boolean isObsolete(Transaction transaction, String name, LockRecord lock) {
        return !claims.containsKey(name) && (needsLocalClaim(transaction, name, lock) || !isValid(transaction, lock));
    }

    private Optional<LockRecord> readValidRecord(Transaction transaction, String name) {
        return readRecord(transaction, name).filter(lock -> isValid(transaction, lock));
    }

    private boolean isValid(Transaction transaction, LockRecord lock) {
        return transactionManager.isMemberInView(lock.memberId())
                || (lock.isMovable()
                        && transactionManager.isMemberRecentlyRemoved(lock.memberId())
                        && !isConnectionEnded.test(lock.connectionId()))
                || retainsLocks.test(transaction, lock.connectionId());
    }

    private Optional<LockRecord> readRecord(Transaction transaction, String name) {
        return Optional.ofNullable(transaction.get(encodeKey(name), ColumnMask.ALL, LockMode.PLAIN))
                .map(LockRecord::decode);
    }

    /** Returns whether {@code lock} is valid only while a session of this node claims it. */
    private boolean needsLocalClaim(Transaction transaction, String name, LockRecord lock) {
        return isLocal(lock)
                && !retainsLocks.test(transaction, lock.connectionId())
                && !(lock.isMovable()
                        && inheritedLocks.awaitsTakeover(name)
                        && !isConnectionEnded.test(lock.connectionId()));
    }

    private boolean isLocal(LockRecord lock) {
        return lock.memberId() == transactionManager.getLocalMemberId();
    }

    byte[] encodeKey(String name) {
        return Bytes.concat(keyPrefix, name.getBytes(UTF_8));
    }
}
