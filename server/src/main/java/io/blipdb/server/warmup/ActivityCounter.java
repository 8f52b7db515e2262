package io.blipdb.server.warmup;

import io.blipdb.group.GroupStatus;

/**
 * Derives the count that pauses a {@link WarmUp} for as long as it changes. During a blip no statement or commit
 * completes, but the node needs its CPU for the backlog that follows, so a blip counts as activity. Not thread-safe.
 */
public final class ActivityCounter {
    private long blockedSampleCount;

    /** Returns the previous result only if the node was able to work and had nothing to do. */
    public long recordSample(boolean isReady, GroupStatus group, long statementCount) {
        if (!isReady || isInBlip(group)) {
            blockedSampleCount++;
        }
        return blockedSampleCount + statementCount + group.committedSeqno() + group.appliedSeqno();
    }

    private static boolean isInBlip(GroupStatus group) {
        return !group.waitingReason().isEmpty()
                || group.pendingBytes() > 0
                || group.members().stream()
                        .anyMatch(status -> !status.reachable()
                                && group.view()
                                        .memberIds()
                                        .contains(status.member().id()));
    }
}
