package io.blipdb.group.state;

import io.blipdb.group.Member;
import io.blipdb.group.VersionRange;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.Message;
import java.util.Arrays;

/**
 * Separates the members whose release does not support the cluster version. The transport refuses their connections, but a relay
 * or an open connection would still pass them an entry of that version, and they stop when they read one.
 */
public final class ReleaseFilter {
    private final Replica replica;

    /** According to the latest heartbeat of each member. One that was never heard is admitted. */
    private final int[] newestVersions = new int[Member.ID_LIMIT];

    ReleaseFilter(Replica replica) {
        this.replica = replica;
        Arrays.fill(newestVersions, Integer.MAX_VALUE);
    }

    /** Returns the cluster version that a peer must support, as of {@code membership}. */
    static int getRequiredVersion(Membership membership) {
        return membership.clusterId() == Membership.NO_CLUSTER
                ? VersionRange.SUPPORTED.oldest()
                : membership.clusterVersion();
    }

    public boolean admitMessage(int senderId, Message message) {
        if (message instanceof Message.Heartbeat heartbeat) {
            newestVersions[senderId] = heartbeat.status().supportedVersions().newest();
        }
        return isAdmitted(senderId);
    }

    boolean isAdmitted(int memberId) {
        return newestVersions[memberId] >= getRequiredVersion(replica.getMembership());
    }

    long filterMembers(long memberMask) {
        long admittedMask = memberMask;
        for (long remainingMask = memberMask; remainingMask != 0; remainingMask &= remainingMask - 1) {
            if (!isAdmitted(Long.numberOfTrailingZeros(remainingMask))) {
                admittedMask &= ~Long.lowestOneBit(remainingMask);
            }
        }
        return admittedMask;
    }
}
