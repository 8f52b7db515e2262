package io.blipdb.group.format;

import io.blipdb.group.Member;

/**
 * An epoch is an election number combined with the id of the only member that may be its sequencer. Concurrent
 * candidates therefore never share an epoch: the higher one wins and votes cannot split.
 */
public final class Epochs {
    /** The bits above the election number hold the sum of the {@link #addRandomOffset} offsets. */
    private static final long NUMBER_LIMIT = 1L << 24;

    private static final long MAX_OFFSET = 1L << 14;

    /** The sum of about 500 random offsets. It leaves room for 2,000 promotions. */
    private static final long PROMOTION_OFFSET = 1L << 52;

    private Epochs() {}

    /** Returns an epoch above those that the cluster of {@code epoch} may have reached without this node. */
    public static long addPromotionOffset(long epoch) {
        return Math.addExact(epoch, PROMOTION_OFFSET);
    }

    /** Returns whether {@code epoch} includes the last promotion offset of {@code promotedEpoch}. */
    public static boolean followsSamePromotion(long epoch, long promotedEpoch) {
        return promotedEpoch - epoch < PROMOTION_OFFSET / 2;
    }

    /** Returns a higher epoch with the number and owner of {@code epoch}, chosen by the non-negative {@code randomId}. */
    public static long addRandomOffset(long epoch, long randomId) {
        return Math.addExact(epoch, (1 + randomId % MAX_OFFSET) * NUMBER_LIMIT * Member.ID_LIMIT);
    }

    public static long createNext(long highestEpoch, int ownerId) {
        return (highestEpoch / Member.ID_LIMIT + 1) * Member.ID_LIMIT + ownerId;
    }

    public static long getNumber(long epoch) {
        return epoch / Member.ID_LIMIT % NUMBER_LIMIT;
    }

    public static int getOwnerId(long epoch) {
        return (int) (epoch % Member.ID_LIMIT);
    }
}
