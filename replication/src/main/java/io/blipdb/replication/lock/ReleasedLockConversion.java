package io.blipdb.replication.lock;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Keys;
import io.blipdb.replication.RowKey;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.upgrade.ConvertedHolder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Turns the locks of cluster version 4, which are accesses with special masks and keys, into those of this version. */
final class ReleasedLockConversion {
    private ReleasedLockConversion() {}

    /** Fills the empty {@code table}. */
    static void addHolders(LockTable table, List<ConvertedHolder> holders) {
        Map<Long, Runnable> grantsByArrival = new TreeMap<>();
        for (ConvertedHolder converted : holders) {
            var identity = new OwnerIdentity(converted.ownerId(), converted.attempt());
            var holder = new LockHolder(converted.transactionId(), converted.memberId(), identity);
            holder.isLatestAttempt = converted.isLatestAttempt();
            holder.isRevoked = converted.isRevoked();
            holder.firstGrantSeqno = converted.firstGrantSeqno();
            holder.grantSeqno = converted.grantSeqno();
            table.getRules().holders().addHolder(holder);
            for (ConvertedHolder.GrantedLock granted : converted.locks()) {
                Lock lock = convertLock(granted.access());
                if (lock != null) {
                    grantsByArrival.put(
                            granted.arrivalNumber(), () -> table.getScheduler().addLock(holder, lock));
                }
            }
        }
        grantsByArrival.values().forEach(Runnable::run);
    }

    /** Returns null for the marker of a table lock. */
    static @Nullable Lock convertLock(Access access) {
        int keyspaceId = Keys.getKeyspaceId(access.key());
        if (keyspaceId == Keys.RESERVATION_KEYSPACE_ID) {
            return access.end() == null ? convertReservation(ByteBuffer.wrap(access.key())) : null;
        }
        Lock lock = Lock.ofRange(access.key(), access.end(), RowLockMode.of(access.kind()));
        boolean isExclusive = access.kind() == AccessKind.EXCLUSIVE;
        long mask = access.columnMask();
        if (access.end() != null && mask == 0) {
            return Lock.ofTable(keyspaceId, isExclusive ? RowLockMode.PARENT : lock.mode());
        }
        if (mask == ~ColumnMask.EXISTENCE && (isExclusive || access.kind() == AccessKind.REFERENCE)) {
            return lock.withMode(isExclusive ? RowLockMode.PARENT : RowLockMode.REFERENCE);
        }
        if (isExclusive && access.end() == null && (mask == 0 || mask == ColumnMask.EXISTENCE)) {
            return lock.withFlag(mask == 0 ? LockFlag.PREEMPTIBLE : LockFlag.INSERTED);
        }
        return lock;
    }

    /** {@code key} holds the length of the counter's key, that key, a transaction id, a write index and the amount. */
    private static @Nullable Lock convertReservation(ByteBuffer key) {
        byte[] counterKey = new byte[key.position(Keys.KEYSPACE_ID_BYTES).getInt()];
        if (key.get(counterKey).remaining() <= Long.BYTES + Integer.BYTES) {
            return null;
        }
        long transactionId = key.getLong();
        int writeIndex = key.getInt();
        byte[] amount = new byte[key.remaining()];
        key.get(amount);
        return Lock.ofKey(counterKey, RowLockMode.INCREMENT)
                .withEscrow(new Escrow(transactionId, writeIndex, new RowKey(amount)));
    }
}
