package io.blipdb.group.format;

/**
 * Derives the ids of the clusters that continue the log of another. Promoted standbys start with a provisional id, which each
 * derives from the same promotion id. It is equal for two promotions of those standbys, so their first sequencer replaces it.
 */
public final class ClusterIds {
    /** A successor keeps these bits of the cluster id, since a store may still be replaying the old history. */
    private static final long LINEAGE_MASK = (1L << 30) - 1;

    private ClusterIds() {}

    public static boolean haveSameLineage(long firstId, long secondId) {
        return (firstId & LINEAGE_MASK) == (secondId & LINEAGE_MASK);
    }

    public static long createSuccessorId(long clusterId, long randomId) {
        return (randomId & ~LINEAGE_MASK) | (clusterId & LINEAGE_MASK);
    }

    public static long createProvisionalId(long clusterId, long promotionId) {
        return createSuccessorId(clusterId, promotionId & (Voter.COPIED_LOG_BIT - 1));
    }

    /** A cluster that was promoted below version 6 keeps such an id. {@code promotionId} is 0 without a promotion. */
    public static boolean isProvisionalId(long clusterId, long promotionId) {
        return promotionId != 0
                && clusterId != Membership.NO_CLUSTER
                && clusterId == createProvisionalId(clusterId, promotionId);
    }
}
