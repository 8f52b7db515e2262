package io.blipdb.replication.resource;

import com.google.common.base.Ticker;
import io.blipdb.group.Group;
import io.blipdb.group.GroupStatus;
import io.blipdb.group.GroupStatus.MemberStatus;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Detects the time from a member's failure to the end of its catch-up, in which the other members serve its clients. See
 * {@code journal/background-work-during-blips.md}.
 */
public final class BlipDetector {
    /** A member lags if it has not applied what was committed one to two intervals ago. */
    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** The default {@code eviction_timeout} and a catch-up. A longer impairment may be permanent. */
    private static final long MAX_BLIP_NANOS = TimeUnit.SECONDS.toNanos(15);

    private final Group group;
    private final Ticker ticker;
    private final Map<Integer, Long> impairedSinceNanosById = new HashMap<>();
    private long sampleNanos;
    private long sampledSeqno;
    private long previousSampledSeqno;

    public BlipDetector(Group group, Ticker ticker) {
        this.group = group;
        this.ticker = ticker;
        this.sampleNanos = ticker.read();
    }

    /** Returns whether a member has recently become unreachable or started to lag, while this one is in a healthy quorum. */
    public boolean detectBlip() {
        GroupStatus status = group.getStatus();
        long nowNanos = ticker.read();
        sampleSeqno(status, nowNanos);
        boolean isBlip = false;
        Set<Integer> healthyIds = new HashSet<>();
        for (MemberStatus member : status.members()) {
            int memberId = member.member().id();
            if (isHealthy(member)) {
                impairedSinceNanosById.remove(memberId);
                healthyIds.add(memberId);
            } else {
                isBlip |= nowNanos - impairedSinceNanosById.computeIfAbsent(memberId, _ -> nowNanos) < MAX_BLIP_NANOS;
            }
        }
        return isBlip
                && healthyIds.contains(group.getLocalMemberId())
                && status.quorumRule().test(healthyIds);
    }

    /** Returns the members and replicas of the view that are unreachable or lag. */
    public Set<Integer> listImpairedNodeIds() {
        GroupStatus status = group.getStatus();
        sampleSeqno(status, ticker.read());
        return status.listAllNodes().stream()
                .filter(node -> !isHealthy(node))
                .map(node -> node.member().id())
                .filter(status.view().memberIds()::contains)
                .collect(Collectors.toSet());
    }

    private void sampleSeqno(GroupStatus status, long nowNanos) {
        if (nowNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS) {
            sampleNanos = nowNanos;
            previousSampledSeqno = sampledSeqno;
            sampledSeqno = status.committedSeqno();
        }
    }

    private boolean isHealthy(MemberStatus node) {
        return node.reachable() && node.appliedSeqno() >= previousSampledSeqno;
    }
}
