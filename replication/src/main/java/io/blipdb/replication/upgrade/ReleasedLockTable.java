package io.blipdb.replication.upgrade;

import io.blipdb.group.Delivery;
import io.blipdb.group.VersionRange;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.Writeset;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;
import io.blipdb.replication.upgrade.Holder.Attempt;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The lock table of cluster versions 3 and 4, with the format of their lock entries. Under version 1 it stays empty. No
 * transaction of this node uses it, so it only decides verdicts. The apply thread owns it.
 */
public final class ReleasedLockTable {
    private static final int ACQUIRE = 0;
    private static final int TRY_ACQUIRE = 1;
    private static final int TAKE_OVER = 2;
    private static final int RELEASE = 3;
    private static final int CANCEL_WAIT = 4;
    private static final int REVOKE = 5;
    private static final int PROBE = 6;
    private static final int EXPIRE = 7;
    private static final int REACQUIRE = 8;
    private static final int STREAM_FLAG = 0x40;

    /** Tells whether a router's stream may still send requests. */
    public interface StreamFilter {
        boolean admitsStream(long channelId, int streamId);
    }

    private final LockStore store;
    private final boolean isVersion4;
    private final GrantRules rules;

    public ReleasedLockTable(byte[] encodedTable, int clusterVersion) {
        store = new LockStore(encodedTable);
        isVersion4 = clusterVersion >= VersionRange.VERSION_4;
        rules = new GrantRules(store, isVersion4);
    }

    public static boolean isLockEntry(byte[] payload) {
        return payload[0] == Writeset.RELEASED_LOCK_ENTRY_TYPE;
    }

    public boolean isEmpty() {
        return store.holders.isEmpty();
    }

    /** Returns whether the heap may have no room for {@link #encode}. */
    public boolean isOversized() {
        return store.capacity.isExceeded();
    }

    public byte[] encode() {
        return store.encode();
    }

    /** {@code changedSince} tells whether a commit after a seqno conflicts with an access. */
    public void applyEntry(Delivery.Message message, BiPredicate<Access, Long> changedSince, StreamFilter streams) {
        store.seqno = message.seqno();
        var reader = new BinaryReader(message.payload(), 1);
        for (int remainingCount = reader.readVarintAsInt(); remainingCount > 0; remainingCount--) {
            long transactionId = reader.readLong();
            int type = reader.readByte();
            switch (type & ~STREAM_FLAG) {
                case ACQUIRE, REACQUIRE, TRY_ACQUIRE ->
                    applyRequest(reader, type, transactionId, message.originId(), changedSince, streams);
                default -> applyOtherCommand(reader, type, transactionId, message.originId());
            }
            rules.grantWaiters();
        }
    }

    /** Returns an access for which {@code writeset} must be rejected, or null. */
    public @Nullable Access findLockedAccess(Writeset writeset) {
        if (isEmpty()) {
            return null;
        }
        Holder committer = store.holders.get(writeset.transactionId());
        return committer != null && committer.isRevoked
                ? writeset.accesses().getFirst()
                : writeset.findAccess(access -> isLocked(writeset.transactionId(), access));
    }

    public void releaseCommitted(long transactionId, long seqno) {
        store.seqno = seqno;
        store.removeHolder(store.holders.get(transactionId));
        rules.grantWaiters();
    }

    /** Ends the transactions of the members outside {@code memberIds}. Under version 4, the locks of routed ones remain. */
    public void applyView(List<Integer> memberIds, long seqno) {
        store.seqno = seqno;
        for (Holder holder : List.copyOf(store.holders.values())) {
            if (!memberIds.contains(holder.memberId)) {
                store.cancelWait(holder);
                store.removeHolder(isVersion4 && holder.hasMovableLocks() ? null : holder);
            }
        }
        rules.grantWaiters();
    }

    /** Returns the holders in the order of their transaction ids. */
    public List<ConvertedHolder> convertHolders() {
        return store.holders.values().stream()
                .map(holder -> new ConvertedHolder(
                        holder.transactionId,
                        holder.memberId,
                        holder.attempt.ownerId(),
                        holder.attempt.number(),
                        store.isLatestAttempt(holder),
                        holder.isRevoked,
                        holder.firstGrantSeqno,
                        holder.grantSeqno,
                        holder.grantedLocks.stream()
                                .map(lock ->
                                        new ConvertedHolder.GrantedLock(lock.target.toAccess(), lock.arrivalNumber))
                                .toList()))
                .toList();
    }

    /**
     * Returns the entry that ends the transactions of {@code memberId}, or null if there is none to end. With
     * {@code keepsMovableLocks}, a routed transaction only loses its wait.
     */
    byte @Nullable [] encodeReleaseEntry(int memberId, boolean keepsMovableLocks) {
        List<Holder> holders = store.holders.values().stream()
                .filter(holder -> holder.memberId == memberId)
                .filter(holder -> !keepsMovableLocks || !holder.hasMovableLocks() || holder.awaitedLock != null)
                .toList();
        BinaryWriter writer = new BinaryWriter(64).writeByte(Writeset.RELEASED_LOCK_ENTRY_TYPE);
        writer.writeList(holders, holder -> {
            writer.writeLong(holder.transactionId);
            if (keepsMovableLocks && holder.hasMovableLocks()) {
                writer.writeByte(CANCEL_WAIT);
            } else {
                writer.writeByte(RELEASE).writeVarint(0);
            }
        });
        return holders.isEmpty() ? null : writer.toByteArray();
    }

    private boolean isLocked(long transactionId, Access access) {
        return switch (access.kind()) {
            case REFERENCE ->
                access.end() == null
                        && store.hasConflict(
                                transactionId, LockTarget.create(LockMode.REFERENCE, access.key(), null), false);
            case SHARED, EXCLUSIVE, WRITE, DELTA -> store.hasConflict(transactionId, LockTarget.of(access), false);
            default -> false;
        };
    }

    private void applyRequest(
            BinaryReader reader,
            int type,
            long transactionId,
            int memberId,
            BiPredicate<Access, Long> changedSince,
            StreamFilter streams) {
        long requestId = reader.readVarint();
        Attempt attempt = Attempt.readFrom(reader);
        boolean isAdmitted =
                (type & STREAM_FLAG) == 0 || streams.admitsStream(reader.readLong(), reader.readVarintAsInt());
        if ((type & ~STREAM_FLAG) == TRY_ACQUIRE) {
            int maxCount = reader.readVarintAsInt();
            long sinceSeqno = reader.readVarint();
            List<LockTarget> targets = LockTarget.readList(reader);
            if (isAdmitted) {
                rules.takeAvailableLocks(
                        resolveHolder(transactionId, memberId, attempt),
                        targets,
                        maxCount,
                        target -> changedSince.test(target.toAccess(), sinceSeqno));
            }
            return;
        }
        boolean isInstant = reader.readBoolean();
        List<LockTarget> targets = LockTarget.readList(reader);
        List<LockTarget> provisionalTargets =
                (type & ~STREAM_FLAG) == REACQUIRE ? LockTarget.readList(reader) : List.of();
        if (isAdmitted) {
            Holder holder = resolveHolder(transactionId, memberId, attempt);
            store.cancelWait(holder);
            holder.requestId = requestId;
            holder.isInstant = isInstant && holder.grantedLocks.isEmpty();
            rules.acquireLocks(holder, targets, provisionalTargets);
        }
    }

    private void applyOtherCommand(BinaryReader reader, int type, long transactionId, int memberId) {
        Holder holder = store.holders.get(transactionId);
        // A request id, or the seqno of the grant that the sender has seen.
        long argument = type == PROBE || type == CANCEL_WAIT ? 0 : reader.readVarint();
        switch (type) {
            case TAKE_OVER -> {
                var _ = takeOverLocks(transactionId, memberId, Attempt.readFrom(reader));
            }
            case RELEASE -> store.removeHolder(holder);
            case EXPIRE -> store.removeHolder(holder != null && holder.grantSeqno == argument ? holder : null);
            case CANCEL_WAIT, REVOKE -> {
                boolean takesLocks = type == REVOKE && reader.readBoolean();
                if (holder != null && (type == CANCEL_WAIT || holder.grantSeqno == argument)) {
                    revokeHolder(holder, takesLocks && isRevocable(holder));
                }
            }
            case PROBE -> {}
            default -> throw new IllegalArgumentException("Unknown lock command type " + type);
        }
    }

    private void revokeHolder(Holder holder, boolean takesLocks) {
        store.cancelWait(holder);
        if (takesLocks) {
            store.releaseLocks(holder, _ -> true);
            holder.isRevoked = true;
        }
    }

    private boolean isRevocable(Holder holder) {
        return holder.grantedLocks.stream()
                .anyMatch(granted -> (isVersion4 && holder.attempt.isSingleStatement())
                        || store.waiters.hasLock(
                                granted.target,
                                waiter -> waiter.holder.memberId != holder.memberId && waiter.waitsFor(granted)));
    }

    private Holder resolveHolder(long transactionId, int memberId, Attempt attempt) {
        Holder holder = store.holders.get(transactionId);
        holder = holder != null ? holder : takeOverLocks(transactionId, memberId, attempt);
        if (holder == null) {
            holder = new Holder(transactionId, memberId, attempt);
            Holder latest = store.holdersByOwnerId.get(attempt.ownerId());
            if (attempt.ownerId() != 0 && (latest == null || attempt.number() >= latest.attempt.number())) {
                store.holdersByOwnerId.put(attempt.ownerId(), holder);
            }
            store.holders.put(transactionId, holder);
        }
        return holder;
    }

    /** Returns the holder that now belongs to {@code transactionId}, or null. The earlier attempt stays as revoked. */
    private @Nullable Holder takeOverLocks(long transactionId, int memberId, Attempt attempt) {
        Holder holder = store.holdersByOwnerId.get(attempt.ownerId());
        if (holder == null
                || holder.isRevoked
                || holder.attempt.number() >= attempt.number()
                || store.holders.containsKey(transactionId)) {
            return null;
        }
        var predecessor = new Holder(holder.transactionId, holder.memberId, holder.attempt);
        predecessor.isRevoked = true;
        store.holders.put(predecessor.transactionId, predecessor);
        store.cancelWait(holder);
        holder.transactionId = transactionId;
        holder.memberId = memberId;
        holder.attempt = attempt;
        holder.grantSeqno = store.seqno;
        store.holders.put(transactionId, holder);
        return holder;
    }
}
