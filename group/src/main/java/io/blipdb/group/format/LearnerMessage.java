package io.blipdb.group.format;

import io.blipdb.group.Learner;
import io.blipdb.group.LearnerIdentity;
import java.util.List;

/** The messages that exist only in a cluster with learners, and so from cluster version 5. */
public sealed interface LearnerMessage extends Message {
    /** The value of a field that names no node. */
    int NO_NODE = -1;

    /**
     * A learner's periodic status. Like a {@link Message.Heartbeat}, it repeats every request.
     *
     * @param echoTimestamp the latest {@link Digest#timestamp} of the receiver
     * @param sessionId the session under which it asks to be in the view
     * @param upstreamId the member that forwards its messages and runs its barriers
     * @param membershipSeqno that of the newest membership that it knows
     */
    record Report(
            Learner learner,
            long processId,
            long sequenceNumber,
            long timestamp,
            long echoTimestamp,
            long sessionId,
            int upstreamId,
            Subscription subscription,
            long durableSeqno,
            long appliedSeqno,
            long membershipSeqno,
            long evictionNanos)
            implements LearnerMessage {}

    /** Asks {@code sourceId} for the committed entries. A new {@code attempt} restarts them after {@code lastSeqno}. */
    record Subscription(int sourceId, long attempt, long lastSeqno) {}

    /**
     * The answer to a {@link Report}.
     *
     * @param sent the receiver's subscription, with the last entry that was sent for it
     * @param membership the encoded membership at {@code membershipSeqno}, or empty if the receiver has it
     * @param members empty, like {@code learners}, unless the sender is the receiver's upstream
     */
    record Digest(
            long timestamp,
            long echoTimestamp,
            SourceStatus source,
            Subscription sent,
            long membershipSeqno,
            byte[] membership,
            List<MemberState> members,
            List<LearnerProgress> learners)
            implements LearnerMessage {}

    /**
     * How well a node can serve learners.
     *
     * @param isPrimary whether it is a member of the primary component
     * @param isFit whether it is current and healthy, and as a member hears a sequencer
     * @param quorumAgeNanos how long ago a quorum had answered it
     */
    record SourceStatus(
            boolean isPrimary,
            boolean isFit,
            boolean isSequencer,
            long quorumAgeNanos,
            long firstSeqno,
            LogPosition committed,
            long appliedSeqno) {}

    /** The latest heartbeat of a member that the sender hears. */
    record MemberState(int memberId, long incarnation, boolean isConfirmed, long generation, Status status) {}

    /** See {@link io.blipdb.group.GroupStatus.LearnerStatus}. */
    record LearnerProgress(int learnerId, boolean isReachable, long durableSeqno, long appliedSeqno, long lagNanos) {}

    /** The answer to a {@link Report} that is not admitted. */
    record Refusal(String reason, boolean isRevoked) implements LearnerMessage {}

    /** What a member tells the others: the reports of the learners whose upstream it is, and its operator's removals. */
    record Gossip(List<AgedReport> reports, List<LearnerIdentity> removals) implements LearnerMessage {}

    /** A report, and how long ago the digest was sent that it echoes. */
    record AgedReport(Report report, long ageNanos) {}

    /** A message from or to a learner, on its way through one or two members. */
    record Relayed(int originId, int destinationId, Message message) implements LearnerMessage {}
}
