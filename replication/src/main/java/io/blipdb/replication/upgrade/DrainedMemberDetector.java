package io.blipdb.replication.upgrade;

import io.blipdb.group.Channel;
import io.blipdb.group.Group;
import io.blipdb.group.GroupStatus;
import io.blipdb.group.Member;
import io.blipdb.group.VersionRange;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Ends an upgrade once all remaining members of release 0.3.0 have closed their clients for a shutdown. Such a member stays in
 * the view for 10 s if a routed session has a named lock, and then releases the lock, because no node can take it over.
 *
 * <p>That release reports its traffic every second until it has drained, and its resources five times a second until it has left
 * the view. Counting one against the other needs no clock, so a pause or a cut of the member proves nothing.
 */
public final class DrainedMemberDetector {
    /** Two traffic reports are missing. */
    private static final int DRAINED_REPORT_COUNT = 11;

    private final Group group;

    /** The resource reports of each member since its latest traffic report. */
    private final AtomicIntegerArray reportCounts = new AtomicIntegerArray(Member.NODE_ID_LIMIT);

    public DrainedMemberDetector(Group group) {
        this.group = group;
    }

    /** Thread-safe. */
    public void recordMessage(int senderId, Channel channel) {
        if (channel == Channel.TRAFFIC) {
            reportCounts.set(senderId, 0);
        } else if (channel == Channel.RESOURCES) {
            reportCounts.updateAndGet(senderId, count -> Math.min(count + 1, DRAINED_REPORT_COUNT));
        }
    }

    public void onTick() {
        GroupStatus status = group.getStatus();
        long drainedMask = 0;
        boolean hasServingMember = false;
        for (GroupStatus.MemberStatus member : status.listAllMembers()) {
            int id = member.member().id();
            if (member.supportedVersions().newest() >= VersionRange.CURRENT_VERSION) {
                continue;
            }
            if (reportCounts.get(id) == DRAINED_REPORT_COUNT) {
                drainedMask |= 1L << id;
            } else {
                hasServingMember |= status.view().memberIds().contains(id);
            }
        }
        group.accuseMembers(hasServingMember ? 0 : drainedMask);
    }
}
