package io.blipdb.replication.verification;

import io.blipdb.group.DivergenceException;
import io.blipdb.group.Group;
import io.blipdb.group.GroupStatus;
import io.blipdb.group.Member;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares this node's running hash with those of its peers. Only a majority can show which side is wrong. */
final class DivergenceDetector {
    private static final Logger LOGGER = LoggerFactory.getLogger(DivergenceDetector.class);
    private static final int HISTORY_LENGTH = 1 << 14;
    private static final long REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Group group;
    private final long[] seqnos = new long[HISTORY_LENGTH];
    private final long[] hashes = new long[HISTORY_LENGTH];
    private final Map<Integer, VerificationMessage.RunningHash> uncheckedReports = new TreeMap<>();
    private final Set<Integer> disagreeingMemberIds = new TreeSet<>();
    private long lastSeqno;
    private long lastReportNanos;

    DivergenceDetector(Group group, long nowNanos) {
        this.group = group;
        this.lastReportNanos = nowNanos;
    }

    void recordHash(long seqno, long hash) {
        seqnos[getSlot(seqno)] = seqno;
        hashes[getSlot(seqno)] = hash;
        lastSeqno = seqno;
    }

    /** Keeps the oldest unchecked report, so that a node that always lags still reaches one. */
    void handleReport(int senderId, VerificationMessage.RunningHash report) {
        uncheckedReports.putIfAbsent(senderId, report);
    }

    /** Throws {@link DivergenceException} if this node has diverged. */
    void onTick(long nowNanos) {
        uncheckedReports.entrySet().removeIf(entry -> tryCheckReport(entry.getKey(), entry.getValue()));
        GroupStatus status = group.getStatus();
        if (2 * disagreeingMemberIds.size() > status.members().size()) {
            throw new DivergenceException("This node's verdicts differ from those of members " + disagreeingMemberIds);
        }
        // Learners check their verdicts against the members, which ignore theirs.
        if (lastSeqno > 0
                && !Member.isLearnerId(group.getLocalMemberId())
                && nowNanos - lastReportNanos >= REPORT_INTERVAL_NANOS) {
            lastReportNanos = nowNanos;
            var report = new VerificationMessage.RunningHash(lastSeqno, hashes[getSlot(lastSeqno)]);
            status.view().listIdsWithoutReplicas().forEach(memberId -> report.sendTo(group, memberId));
            status.learners()
                    .forEach(learner -> report.sendTo(group, learner.learner().getId()));
        }
    }

    private boolean tryCheckReport(int memberId, VerificationMessage.RunningHash report) {
        int slot = getSlot(report.seqno());
        if (seqnos[slot] == report.seqno() && hashes[slot] == report.hash()) {
            disagreeingMemberIds.remove(memberId);
        } else if (seqnos[slot] == report.seqno() && disagreeingMemberIds.add(memberId)) {
            LOGGER.error(
                    "The verdicts of member {} differ from this node's at or before seqno {}",
                    memberId,
                    report.seqno());
        }
        return report.seqno() <= lastSeqno;
    }

    private static int getSlot(long seqno) {
        return Math.floorMod(seqno, HISTORY_LENGTH);
    }
}
