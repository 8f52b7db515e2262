package io.blipdb.group.testing;

import java.util.List;
import java.util.stream.IntStream;

/** The faults of the matrix that a {@link LoadedGroup} models. A position counts from the target, which is at 0. */
public enum Blip {
    NONE,
    PAUSE,
    ISOLATION,
    ZONE_ISOLATION,
    OUTBOUND_CUT,
    INBOUND_CUT,
    ONE_WAY_CUT,
    STAR,
    CHAIN,
    BRIDGE;

    /** Runs {@code group} through the blip, and returns the members that it leaves without a quorum. */
    public List<Integer> runOn(LoadedGroup group, int targetId, int durationMillis) {
        int memberCount = group.getStatus().members().size();
        group.pauseMember(targetId, this == PAUSE ? durationMillis : 0);
        group.cutLinks((senderId, receiverId) -> isCut(
                Math.floorMod(senderId - targetId, memberCount),
                Math.floorMod(receiverId - targetId, memberCount),
                memberCount));
        group.runForMillis(durationMillis);
        group.cutLinks((_, _) -> false);
        int affectedCount = switch (this) {
            case NONE, ONE_WAY_CUT, STAR, CHAIN, BRIDGE -> 0;
            case PAUSE, ISOLATION, OUTBOUND_CUT, INBOUND_CUT -> 1;
            case ZONE_ISOLATION -> 2;
        };
        return IntStream.range(0, affectedCount)
                .mapToObj(position -> (targetId + position) % memberCount)
                .toList();
    }

    private boolean isCut(int sender, int receiver, int memberCount) {
        boolean avoidsTarget = sender != 0 && receiver != 0;
        return switch (this) {
            case NONE, PAUSE -> false;
            case ISOLATION -> !avoidsTarget;
            case ZONE_ISOLATION -> (sender < 2) != (receiver < 2);
            case OUTBOUND_CUT -> sender == 0;
            case INBOUND_CUT -> receiver == 0;
            case ONE_WAY_CUT -> sender == 0 && receiver > 1;
            case STAR -> avoidsTarget;
            case CHAIN -> Math.abs(sender - receiver) > 1;
            case BRIDGE -> avoidsTarget && (sender <= memberCount / 2) != (receiver <= memberCount / 2);
        };
    }
}
