package io.blipdb.replication.resource;

import com.google.common.collect.Maps;
import io.blipdb.group.GroupStatus;
import io.blipdb.storage.DiskSpace;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides whether the cluster writes on without one member whose disk is too small for the data, and when that member leaves
 * and returns. It leaves by isolating itself, which the others treat like any partition. See {@code journal/disk-space.md}.
 *
 * @param otherReports the recent reports of the other members by id, only of the primary ones if there are any
 * @param canOthersServe whether the others can go on without this member. That needs all of them while it is in the primary
 *     component, and a quorum while it is outside
 */
record FullMemberPolicy(ResourceReport report, Map<Integer, ResourceReport> otherReports, boolean canOthersServe) {
    /** Each other member needs its volume divided by this as headroom. */
    private static final int HEADROOM_DIVISOR = 10;

    static FullMemberPolicy create(
            int memberId, ResourceReport report, GroupStatus status, Map<Integer, ResourceReport> recentReports) {
        Map<Integer, ResourceReport> otherReports = new HashMap<>();
        boolean areAllOthersPrimary = true;
        for (GroupStatus.MemberStatus member : status.listAllMembers()) {
            int otherId = member.member().id();
            if (otherId != memberId) {
                ResourceReport other = recentReports.get(otherId);
                areAllOthersPrimary &= other != null && other.disk().isPrimary();
                if (other != null) {
                    otherReports.put(otherId, other);
                }
            }
        }
        Map<Integer, ResourceReport> primaryReports =
                Maps.filterValues(otherReports, other -> other.disk().isPrimary());
        boolean canOthersServe = (areAllOthersPrimary || !report.disk().isPrimary())
                && status.quorumRule().test(primaryReports.keySet())
                && primaryReports.values().stream().allMatch(other -> canServeWithout(other, report));
        return new FullMemberPolicy(report, primaryReports.isEmpty() ? otherReports : primaryReports, canOthersServe);
    }

    /** Equal disks differ in headroom only by their backlog of compaction, which is no reason to lose a member. */
    private static boolean canServeWithout(ResourceReport other, ResourceReport full) {
        long minHeadroomBytes = other.disk().volumeBytes() / HEADROOM_DIVISOR;
        return other.headroomBytes() >= minHeadroomBytes
                && full.disk().volumeBytes() > 0
                && other.disk().capacityBytes() - full.disk().capacityBytes() >= minHeadroomBytes / 2;
    }

    /** Returns whether writes ignore the member's disk. They wait for one that is only about to free its garbage. */
    boolean isDiskIgnored() {
        return canOthersServe && (isOutgrown() || !report.disk().isReclaiming());
    }

    /** {@code isCatchingUp} tells whether the member has returned, and is not yet in the primary component again. */
    boolean mustLeave(DiskSpace space, boolean isCatchingUp) {
        boolean isExhausted = space.freeBytes() < space.getMarginBytes() / 2;
        // A member that starts on an exhausted volume without a backlog must stay, so that data can be deleted.
        boolean isBacklogTooLarge = !report.disk().isPrimary()
                && getMissingBytes() > space.getMarginBytes()
                && space.freeBytes() - getMissingBytes() < space.getMarginBytes() / 2;
        return (isCatchingUp && isExhausted)
                || (isBacklogTooLarge && report.isVolumeUsedByStore() && space.isFull())
                || (canOthersServe && report.isVolumeUsedByStore() && space.isFull() && (isOutgrown() || isExhausted));
    }

    /** A member that the others need returns if it can store what it has missed, although writes then get error 1114. */
    boolean mayReturn(DiskSpace space) {
        long minFreeBytes = space.getMarginBytes() * 3 / 4;
        if (space.freeBytes() - Math.max(0, getMissingBytes()) < minFreeBytes) {
            return false;
        }
        return !canOthersServe
                || (space.isFull()
                        ? -getMissingBytes() > space.getMarginBytes()
                        : report.headroomBytes() > getMissingBytes());
    }

    /** Returns whether the disk would be about full even with the smallest store of the others. */
    private boolean isOutgrown() {
        return report.headroomBytes() - getMissingBytes() <= report.disk().getMarginBytes() / 2;
    }

    /** Returns by how much the smallest store of the others exceeds the member's. It is negative after deletions. */
    private long getMissingBytes() {
        return otherReports.values().stream()
                .mapToLong(other -> other.disk().dataBytes() - report.disk().dataBytes())
                .min()
                .orElse(0);
    }
}
