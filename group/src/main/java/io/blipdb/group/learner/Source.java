package io.blipdb.group.learner;

import io.blipdb.group.Member;
import io.blipdb.group.format.LearnerMessage.Digest;
import io.blipdb.group.format.LearnerMessage.Refusal;
import io.blipdb.group.format.LearnerMessage.SourceStatus;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.state.ProtocolClock;
import io.blipdb.group.state.Timeouts;
import org.jspecify.annotations.Nullable;

/** What a learner knows about one node that it has dialed. */
final class Source {
    private static final SourceStatus UNKNOWN =
            new SourceStatus(false, false, false, 0, Long.MAX_VALUE, LogPosition.ZERO, 0);

    final Member node;
    private final ProtocolClock clock;
    private final Timeouts timeouts;
    SourceStatus status = UNKNOWN;
    /** The source's latest timestamp, for the echo. */
    long timestamp;

    long heardNanos = ProtocolClock.NEVER;
    /** When a quorum had last answered the source, by the local clock. */
    long quorumContactNanos = ProtocolClock.NEVER;

    long reportNanos = ProtocolClock.NEVER;

    @Nullable
    Refusal refusal;

    private long echoNanos = ProtocolClock.NEVER;

    private long fitNanos = ProtocolClock.NEVER;

    Source(Member node, ProtocolClock clock, Timeouts timeouts) {
        this.node = node;
        this.clock = clock;
        this.timeouts = timeouts;
    }

    boolean isMember() {
        return !Member.isLearnerId(node.id());
    }

    boolean isInContact() {
        return !clock.hasElapsed(heardNanos, timeouts.contactNanos());
    }

    /** Returns whether it is fit, or said so less than {@code durationNanos} ago. */
    boolean wasFitWithin(long durationNanos) {
        return status.isFit() || !clock.hasElapsed(fitNanos, durationNanos);
    }

    /** Returns whether it can continue a log that ends at {@code seqno}, now or after the next commit. */
    boolean canContinue(long seqno) {
        return status.firstSeqno() <= seqno + 1;
    }

    boolean hasEntryAfter(long seqno) {
        return canContinue(seqno) && status.committed().seqno() > seqno;
    }

    /** Returns false, and ignores {@code digest}, if it was delayed for long or overtaken. */
    boolean recordDigest(Digest digest) {
        long sentNanos = clock.resolveTimestamp(digest.echoTimestamp());
        if (sentNanos < echoNanos || clock.hasElapsed(sentNanos, timeouts.contactNanos())) {
            return false;
        }
        echoNanos = sentNanos;
        heardNanos = clock.getNowNanos();
        timestamp = digest.timestamp();
        status = digest.source();
        fitNanos = status.isFit() ? heardNanos : fitNanos;
        refusal = null;
        if (status.isPrimary()) {
            quorumContactNanos = heardNanos - Math.min(status.quorumAgeNanos(), timeouts.evictionNanos());
        }
        return true;
    }
}
