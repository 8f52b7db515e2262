package io.blipdb.replication.apply;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Suppliers;
import io.blipdb.group.Delivery;
import io.blipdb.group.VersionRange;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.Certifier;
import io.blipdb.replication.certification.Writeset;
import io.blipdb.replication.lock.LockEntryFormat;
import io.blipdb.replication.lock.LockManager;
import io.blipdb.replication.upgrade.ReleasedLockProtocol;
import io.blipdb.replication.upgrade.ReleasedLockTable;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes the log to the lock table of its cluster version. Below version 5 that is a
 * {@link ReleasedLockTable}, and the table of the {@link LockManager} stays empty. The apply thread owns it.
 */
final class VersionedLocks {
    private final LockManager manager;
    private final ReleasedLockProtocol releasedProtocol;
    private @Nullable ReleasedLockTable releasedTable;

    VersionedLocks(LockManager manager, ReleasedLockProtocol releasedProtocol) {
        this.manager = manager;
        this.releasedProtocol = releasedProtocol;
    }

    static boolean isLockEntry(byte[] payload) {
        return LockEntryFormat.isLockEntry(payload) || ReleasedLockTable.isLockEntry(payload);
    }

    /** Replaces the table at a start or after a full copy. */
    void installTable(byte[] encodedTable, int clusterVersion) {
        boolean isReleased = clusterVersion < VersionRange.VERSION_5;
        releasedTable = isReleased ? new ReleasedLockTable(encodedTable, clusterVersion) : null;
        manager.installTable(isReleased ? new byte[0] : encodedTable);
        manager.setClusterVersion(clusterVersion);
    }

    /** The version only decreases at the first entry of a cluster, where no lock is in use. */
    void applyVersion(int clusterVersion) {
        if (clusterVersion < VersionRange.VERSION_5) {
            installTable(releasedTable == null ? new byte[0] : releasedTable.encode(), clusterVersion);
            return;
        }
        if (releasedTable != null) {
            manager.installHolders(releasedTable.convertHolders());
            releasedTable = null;
        }
        manager.setClusterVersion(clusterVersion);
    }

    /** An entry of an earlier version that follows the version change only releases locks, which expire anyway. */
    void applyEntry(Delivery.Message message, Certifier certifier) {
        if (LockEntryFormat.isLockEntry(message.payload())) {
            checkState(releasedTable == null, "The lock entry at seqno %s precedes its version", message.seqno());
            manager.applyEntry(message, certifier.getWindow(), certifier.getChannels());
        } else if (releasedTable != null) {
            releasedTable.applyEntry(
                    message, certifier.getWindow()::hasConflict, certifier.getChannels()::admitsStream);
        }
    }

    /** Returns an access for which {@code writeset} must be rejected, or null. */
    @Nullable
    Access findLockedAccess(Writeset writeset) {
        return releasedTable == null ? manager.findLockedAccess(writeset) : releasedTable.findLockedAccess(writeset);
    }

    void releaseCommitted(long transactionId, long seqno) {
        if (releasedTable == null) {
            manager.releaseCommitted(transactionId, seqno);
        } else {
            releasedTable.releaseCommitted(transactionId, seqno);
        }
    }

    void applyView(List<Integer> memberIds, long seqno) {
        if (releasedTable == null) {
            manager.applyView(memberIds, seqno);
        } else {
            releasedTable.applyView(memberIds, seqno);
        }
    }

    /** Runs while the node is in the primary component. */
    void onTick(long appliedSeqno) {
        if (releasedTable != null) {
            releasedProtocol.onTick(releasedTable, appliedSeqno);
        }
    }

    /** Returns whether the heap may have no room for {@link #captureTable}, as in the replay of a log of version 3. */
    boolean isTableOversized() {
        return releasedTable != null && releasedTable.isOversized();
    }

    /** Any thread may later call the supplier, which encodes the table as it is now. */
    Supplier<byte[]> captureTable() {
        return releasedTable == null ? manager.captureTable() : Suppliers.ofInstance(releasedTable.encode());
    }
}
