package io.blipdb.replication.verification;

import io.blipdb.group.Group;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Polls the members for their checksums at one marker. A member may compute for any time, but not be silent. */
final class ChecksumCollector {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

    private final Group group;
    private final long seqno;
    private final CompletableFuture<ChecksumReport> report;
    private final Map<Integer, Long> lastReplyNanosByPendingMember = new TreeMap<>();
    private final Map<Integer, String> checksums = new TreeMap<>();
    private long lastPollNanos;

    ChecksumCollector(Group group, long seqno, CompletableFuture<ChecksumReport> report, long nowNanos) {
        this.group = group;
        this.seqno = seqno;
        this.report = report;
        this.lastPollNanos = nowNanos;
        group.getStatus().view().memberIds().forEach(memberId -> lastReplyNanosByPendingMember.put(memberId, nowNanos));
    }

    void handleReply(int senderId, VerificationMessage.ChecksumReply reply, long nowNanos) {
        if (reply.seqno() == seqno
                && lastReplyNanosByPendingMember.replace(senderId, nowNanos) != null
                && !reply.checksum().isEmpty()) {
            lastReplyNanosByPendingMember.remove(senderId);
            checksums.put(senderId, reply.checksum());
        }
    }

    /** Polls if it is time to, and returns true once the report is complete. */
    boolean pollMembers(long nowNanos) {
        lastReplyNanosByPendingMember.values().removeIf(replyNanos -> nowNanos - replyNanos > SILENCE_TIMEOUT_NANOS);
        if (lastReplyNanosByPendingMember.isEmpty()) {
            report.complete(new ChecksumReport(seqno, checksums));
        } else if (nowNanos - lastPollNanos >= POLL_INTERVAL_NANOS) {
            lastPollNanos = nowNanos;
            var request = new VerificationMessage.ChecksumRequest(seqno);
            lastReplyNanosByPendingMember.keySet().forEach(memberId -> request.sendTo(group, memberId));
        }
        return report.isDone();
    }
}
