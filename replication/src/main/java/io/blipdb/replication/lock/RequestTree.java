package io.blipdb.replication.lock;

import io.blipdb.replication.RowKey;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A {@link LockTree} of awaited locks or of escrows, whose nodes summarize those too. Other locks omit that to save heap. */
final class RequestTree extends LockTree {
    private static final int SEVERAL_MEMBERS = -1;

    // In queue order. Null for granted locks.
    final @Nullable QueuedRequest firstRequest;
    final @Nullable QueuedRequest lastRequest;

    final int soleMemberId;

    /** Has a bit for each member id modulo 64. */
    final long memberBits;

    // See IndexedLock.getEscrowId.
    final long minEscrowId;
    final long maxEscrowId;

    /** The cache of {@link RangeUpgrades}. */
    volatile @Nullable Set<RowKey> upgradedKeys;

    RequestTree(IndexedLock entry, int priority, @Nullable LockTree left, @Nullable LockTree right) {
        super(entry, priority, left, right);
        QueuedRequest first = entry.request;
        QueuedRequest last = first;
        int memberId = entry.holder.memberId;
        long bits = 1L << memberId;
        long minId = entry.getEscrowId();
        long maxId = minId;
        for (int side = 0; side < 2; side++) {
            if ((side == 0 ? left : right) instanceof RequestTree child) {
                first = QueuedRequest.precedes(child.firstRequest, first) ? child.firstRequest : first;
                last = QueuedRequest.precedes(last, child.lastRequest) ? child.lastRequest : last;
                memberId = child.soleMemberId == memberId ? memberId : SEVERAL_MEMBERS;
                bits |= child.memberBits;
                minId = Math.min(minId, child.minEscrowId);
                maxId = Math.max(maxId, child.maxEscrowId);
            }
        }
        this.firstRequest = first;
        this.lastRequest = last;
        this.soleMemberId = memberId;
        this.memberBits = bits;
        this.minEscrowId = minId;
        this.maxEscrowId = maxId;
    }
}
