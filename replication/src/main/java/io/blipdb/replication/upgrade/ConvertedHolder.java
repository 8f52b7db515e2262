package io.blipdb.replication.upgrade;

import io.blipdb.replication.certification.Access;
import java.util.List;

/**
 * A transaction that holds locks when the version of this release starts. Its process has ended, so it awaits nothing, and keeps
 * the locks until its routed session takes them over or they expire.
 *
 * @param ownerId with {@code attempt}, what a takeover names; 0 if the transaction cannot move
 * @param isLatestAttempt whether a takeover by {@code ownerId} gets the locks of this holder
 * @param isRevoked whether its writeset must be rejected
 */
public record ConvertedHolder(
        long transactionId,
        int memberId,
        long ownerId,
        int attempt,
        boolean isLatestAttempt,
        boolean isRevoked,
        long firstGrantSeqno,
        long grantSeqno,
        List<GrantedLock> locks) {
    /**
     * One lock of a holder.
     *
     * @param access the lock as cluster version 4 encodes it; see {@code LockTarget} for the meaning of its kind and mask
     * @param arrivalNumber unique among all holders, and in the order of the requests
     */
    public record GrantedLock(Access access, long arrivalNumber) {}
}
