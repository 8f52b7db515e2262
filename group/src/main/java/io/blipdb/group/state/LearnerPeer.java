package io.blipdb.group.state;

import io.blipdb.group.LearnerIdentity;
import io.blipdb.group.format.LearnerMessage;
import io.blipdb.group.format.LearnerMessage.LearnerProgress;
import io.blipdb.group.format.LearnerMessage.Report;
import io.blipdb.group.format.Session;
import io.blipdb.group.transport.LearnerLinks.Downlink;
import org.jspecify.annotations.Nullable;

/** What this node knows about one learner, directly or through that learner's upstream. */
public final class LearnerPeer {
    private final LearnerIdentity identity;
    private final ProtocolClock clock;
    private final Timeouts timeouts;
    private final long createdNanos;
    private final LagMeter lagMeter;
    private @Nullable Report report;
    private long contactNanos = ProtocolClock.NEVER;
    private @Nullable Downlink link;

    LearnerPeer(LearnerIdentity identity, ProtocolClock clock, Timeouts timeouts) {
        this.identity = identity;
        this.clock = clock;
        this.timeouts = timeouts;
        this.createdNanos = clock.getNowNanos();
        this.lagMeter = new LagMeter(clock);
    }

    public LearnerIdentity getIdentity() {
        return identity;
    }

    /** Returns the latest report, unless it is too old to say what the learner wants now. */
    public @Nullable Report findCurrentReport() {
        return isSilentFor(timeouts.contactNanos()) ? null : report;
    }

    /** Returns when the newest digest was sent that the learner has echoed. */
    public long getContactNanos() {
        return contactNanos;
    }

    /** The silence of a learner that was never heard counts from when this node learned of it. */
    public boolean isSilentFor(long durationNanos) {
        return clock.hasElapsed(report == null ? createdNanos : contactNanos, durationNanos);
    }

    /** Returns whether it has recently applied the commits of a moment before. */
    public boolean isCaughtUp() {
        return lagMeter.isBelow(timeouts.contactNanos());
    }

    public long getSessionId() {
        return report == null ? Session.NONE : report.sessionId();
    }

    public int getUpstreamId() {
        return report == null ? LearnerMessage.NO_NODE : report.upstreamId();
    }

    public @Nullable Downlink getLink() {
        return link;
    }

    public void setLink(Downlink newLink) {
        link = newLink;
    }

    /** Returns whether another process than that of {@code candidate} may still run, or serve, under this identity. */
    public boolean isDuplicate(Report candidate) {
        return report != null
                && report.processId() != candidate.processId()
                && !isSilentFor(
                        report.sessionId() == Session.NONE
                                ? timeouts.contactNanos() / 2
                                : timeouts.getReplicaLeaseNanos());
    }

    /** Returns whether a removed replica with the same id may still serve. It was removed before this object was created. */
    public boolean mayOverlapPredecessor() {
        return !clock.hasElapsed(createdNanos, timeouts.getReplicaLeaseNanos());
    }

    /** Records {@code next}, which echoes a digest from {@code echoNanos}, unless a later report has overtaken it. */
    public void recordReport(Report next, long echoNanos) {
        if (isDuplicate(next) || clock.hasElapsed(echoNanos, timeouts.contactNanos())) {
            return;
        }
        if (report == null
                || report.processId() != next.processId()
                || report.sequenceNumber() <= next.sequenceNumber()) {
            report = next;
        }
        contactNanos = Math.max(contactNanos, echoNanos);
    }

    public LearnerProgress getProgress() {
        return new LearnerProgress(
                identity.id(),
                findCurrentReport() != null,
                report == null ? 0 : report.durableSeqno(),
                report == null ? 0 : report.appliedSeqno(),
                lagMeter.getLagNanos());
    }

    void measureLag(long committedSeqno) {
        lagMeter.recordProgress(committedSeqno, report == null ? 0 : report.appliedSeqno());
    }
}
