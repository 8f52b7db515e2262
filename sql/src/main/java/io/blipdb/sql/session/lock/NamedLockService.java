package io.blipdb.sql.session.lock;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.MoreExecutors;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionManager;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part of the named locks. A lock is a replicated row, taken by a certified transaction, so a blip or a
 * sequencer handover can neither lose it nor grant it twice. A row counts only while its member is in the view, and
 * each member deletes the rows that none of its sessions claims, such as those of its previous process.
 */
public final class NamedLockService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NamedLockService.class);
    private static final int RECONCILE_INTERVAL_MILLIS = 250;

    /** A local session's right to a name. Its {@code acquisitionNumber} is 0 until the row is written. */
    private record Claim(SessionLocks owner, long acquisitionNumber) {}

    private final TransactionManager transactionManager;
    private final byte[] keyPrefix;
    private final AtomicLong acquisitionCount = new AtomicLong();
    private final Map<String, Claim> claims = new ConcurrentHashMap<>();
    private final ScheduledExecutorService reconciler = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("named-lock-reconciler").daemon().factory());

    /** The key of each lock is {@code keyPrefix} followed by its name. */
    public NamedLockService(TransactionManager transactionManager, byte[] keyPrefix) {
        this.keyPrefix = keyPrefix;
        this.transactionManager = transactionManager;
        reconciler.scheduleWithFixedDelay(
                this::reconcileLocks, RECONCILE_INTERVAL_MILLIS, RECONCILE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Returns the connection id of the holder of {@code name} on any node, or null. Blocks for a read barrier. */
    public @Nullable Long findOwner(String name) {
        return transactionManager
                .executeBlocking(transaction -> readValidRecord(transaction, name))
                .filter(lock -> !isLocal(lock) || claims.containsKey(name))
                .map(LockRecord::connectionId)
                .orElse(null);
    }

    /** Makes one attempt, blocking for its commit. */
    boolean tryAcquireLock(String name, SessionLocks owner) {
        if (claims.putIfAbsent(name, new Claim(owner, 0)) != null) {
            return false;
        }
        boolean isAcquired = false;
        try {
            isAcquired = transactionManager.executeBlocking(transaction -> {
                if (isHeldByOtherMember(transaction, name)) {
                    return false;
                }
                LockRecord lock = new LockRecord(transactionManager.getLocalMemberId(), owner.getConnectionId());
                transaction.put(encodeKey(name), lock.encode(), ColumnMask.ALL);
                return true;
            });
            return isAcquired;
        } finally {
            if (isAcquired) {
                claims.put(name, new Claim(owner, acquisitionCount.incrementAndGet()));
            } else {
                claims.remove(name);
            }
        }
    }

    /** Returns whether an attempt is worthwhile, judging by the local snapshot. It sends no message. */
    boolean isProbablyFree(String name) {
        try (Transaction snapshot = transactionManager.beginLocalRead()) {
            return !claims.containsKey(name) && !isHeldByOtherMember(snapshot, name);
        }
    }

    /** Returns whether {@code lock} is valid and belongs to a session other than this node's {@code connectionId}. */
    boolean excludesConnection(LockRecord lock, long connectionId) {
        return transactionManager.isMemberInView(lock.memberId())
                && !(isLocal(lock) && lock.connectionId() == connectionId);
    }

    /** Restarts the statement of {@code transaction} on a newer snapshot if the lock {@code name} has changed. */
    void refreshSnapshot(Transaction transaction, String name) {
        byte[] key = encodeKey(name);
        // Unlike a locking point read, a locking scan takes no row lock, which would delay the next holder.
        try (Cursor cursor = transaction.scan(key, Keys.getSuccessor(key), false, ColumnMask.ALL, LockMode.SHARED)) {
            while (cursor.next()) {
                // The snapshot moves when the cursor is exhausted.
            }
        }
    }

    boolean isServing() {
        return transactionManager.getStatus().isReady();
    }

    /** Blocks until every node can acquire {@code name}. */
    void releaseLock(String name) {
        claims.remove(name);
        deleteUnclaimedRecord(name);
    }

    /** Releases {@code names} without blocking. */
    void abandonLocks(Collection<String> names) {
        names.forEach(claims::remove);
        if (!reconciler.isShutdown()) {
            reconciler.execute(this::reconcileLocks);
        }
    }

    @Override
    public void close() {
        MoreExecutors.shutdownAndAwaitTermination(reconciler, Duration.ofSeconds(2));
    }

    private void reconcileLocks() {
        try {
            claims.forEach((name, claim) -> {
                if (claim.acquisitionNumber() > 0 && isLost(name) && claim.equals(claims.get(name))) {
                    claim.owner().reportLockLoss();
                }
            });
            if (isServing()) {
                listUnclaimedNames().forEach(this::deleteUnclaimedRecord);
            }
        } catch (TransactionException failure) {
            LOG.debug("Reconciliation of named locks is postponed: {}", failure.getMessage());
        } catch (RuntimeException failure) {
            LOG.error("Reconciliation of named locks failed", failure);
        }
    }

    private boolean isLost(String name) {
        if (!isServing()) {
            return true;
        }
        Function<Transaction, Boolean> isMissing = transaction ->
                readValidRecord(transaction, name).filter(this::isLocal).isEmpty();
        try (Transaction snapshot = transactionManager.beginLocalRead()) {
            return isMissing.apply(snapshot) && transactionManager.executeBlocking(isMissing);
        }
    }

    private List<String> listUnclaimedNames() {
        List<String> names = new ArrayList<>();
        try (Transaction snapshot = transactionManager.beginLocalRead();
                Cursor cursor =
                        snapshot.scan(keyPrefix, Keys.getPrefixEnd(keyPrefix), false, ColumnMask.ALL, LockMode.PLAIN)) {
            while (cursor.next()) {
                byte[] key = cursor.getKey();
                String name = new String(key, keyPrefix.length, key.length - keyPrefix.length, UTF_8);
                if (isLocal(LockRecord.decode(cursor.getValue())) && !claims.containsKey(name)) {
                    names.add(name);
                }
            }
        }
        return names;
    }

    /** A session that claims the name after the check writes the row too, so certification orders the two. */
    private void deleteUnclaimedRecord(String name) {
        transactionManager.executeBlocking(transaction -> {
            boolean isUnclaimed =
                    readValidRecord(transaction, name).filter(this::isLocal).isPresent() && !claims.containsKey(name);
            if (isUnclaimed) {
                transaction.delete(encodeKey(name));
            }
            return isUnclaimed;
        });
    }

    private boolean isHeldByOtherMember(Transaction transaction, String name) {
        return readValidRecord(transaction, name).filter(lock -> !isLocal(lock)).isPresent();
    }

    private Optional<LockRecord> readValidRecord(Transaction transaction, String name) {
        return Optional.ofNullable(transaction.get(encodeKey(name), ColumnMask.ALL, LockMode.PLAIN))
                .map(LockRecord::decode)
                .filter(lock -> transactionManager.isMemberInView(lock.memberId()));
    }

    private boolean isLocal(LockRecord lock) {
        return lock.memberId() == transactionManager.getLocalMemberId();
    }

    private byte[] encodeKey(String name) {
        return Bytes.concat(keyPrefix, name.getBytes(UTF_8));
    }
}
