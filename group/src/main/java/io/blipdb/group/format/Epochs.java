package io.blipdb.group.format;

import io.blipdb.group.Member;

/**
 * An epoch is an election number combined with the id of the only member that may be its sequencer. Concurrent
 * candidates therefore never share an epoch: the higher one wins and votes cannot split.
 */
public final class Epochs {
    private Epochs() {}

    public static long createNext(long highestEpoch, int ownerId) {
        return (getNumber(highestEpoch) + 1) * Member.ID_LIMIT + ownerId;
    }

    public static long getNumber(long epoch) {
        return epoch / Member.ID_LIMIT;
    }

    public static int getOwnerId(long epoch) {
        return (int) (epoch % Member.ID_LIMIT);
    }
}
