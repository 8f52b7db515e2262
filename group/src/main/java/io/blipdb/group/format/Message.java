package io.blipdb.group.format;

import io.blipdb.group.Channel;
import io.blipdb.group.Member;
import io.blipdb.group.log.LogEntry;
import java.util.List;

/** A message between members. Any of them may be lost, duplicated, delayed or reordered. */
public sealed interface Message
        permits LearnerMessage,
                Message.Heartbeat,
                Message.Acknowledgement,
                Message.Submission,
                Message.SubmissionReply,
                Message.Entries,
                Message.Fetch,
                Message.PayloadRequest,
                Message.PayloadReply,
                Message.PreVote,
                Message.PreVoteGrant,
                Message.BarrierRequest,
                Message.BarrierReply,
                Message.Reconfiguration,
                Message.Direct {
    /**
     * The periodic status.
     *
     * @param processId random per start; with {@code sequenceNumber} it orders the heartbeats of one process
     * @param timestamp the sender's clock, meaningful only to the sender when it is echoed
     */
    record Heartbeat(
            long processId,
            long sequenceNumber,
            long timestamp,
            Status status,
            Echo echo,
            RollbackReport rollbackReport)
            implements Message {}

    /**
     * The end of a heartbeat. Releases up to 0.2.0 accept only {@link #NONE}, which takes no bytes.
     *
     * @param generation the sender's {@link Metadata#generation}
     * @param contradiction {@link RollbackEvidence#findContradiction} for the receiver's commit position
     * @param voterMask the sender's {@link Membership#getVoterMask}, or 0 below cluster version 4 and if the
     *     receiver's log gives the sender a vote
     */
    record RollbackReport(long generation, LogPosition contradiction, long voterMask) {
        public static final RollbackReport NONE = new RollbackReport(Metadata.FIRST_GENERATION, LogPosition.ZERO, 0);

        static final int SIZE_BYTES = 2 * Long.BYTES + LogPosition.SIZE_BYTES;
    }

    /**
     * What the sender of a heartbeat has recorded about its receiver. It proves two-way contact, and exposes a disk
     * that was rolled back.
     */
    record Echo(long timestamp, long incarnation, boolean voting, long promisedEpoch, LogPosition acknowledged) {}

    /** {@link Status#acknowledged}, sent to everyone after each fsync. */
    record Acknowledgement(LogPosition position) implements Message {}

    /**
     * Consecutive fragments for the sequencer. All counters below {@code baseCounter} are delivered.
     *
     * @param attempt changes whenever the origin starts to resend, and is echoed in a reply
     * @param fragments a header without data only asks for a reply
     * @param multicast whether the followers get this message too, so that the sequencer need not relay the data
     */
    record Submission(long epoch, long attempt, long baseCounter, boolean multicast, List<byte[]> fragments)
            implements Message {}

    /** The sequencer's answer to a duplicate submission, or to one that follows a {@code gap}. */
    record SubmissionReply(long epoch, long attempt, long joinViewId, long orderedCounter, boolean gap)
            implements Message {}

    /**
     * Consecutive entries after {@code previous}.
     *
     * @param streamed true if pushed by the sequencer, false in answer to a {@link Fetch}
     * @param previousEpochStartSeqno where the epoch of {@code previous} starts in the source's log
     * @param sourceLast the end of the source's log, which decides who yields in a conflict
     */
    record Entries(
            boolean streamed,
            LogPosition previous,
            long previousEpochStartSeqno,
            LogPosition sourceLast,
            long sourceCommittedSeqno,
            List<LogEntry> entries)
            implements Message {
        /** The size at which a message of entries or fragments is closed. */
        public static final int TARGET_SIZE_BYTES = 256 << 10;

        public long getFirstSeqno() {
            return previous.seqno() + 1;
        }

        public long getLastSeqno() {
            return previous.seqno() + entries.size();
        }

        public int computeSizeBytes() {
            int sizeBytes = 0;
            for (LogEntry entry : entries) {
                sizeBytes += Long.BYTES + Integer.BYTES + entry.payload().length;
            }
            return sizeBytes;
        }
    }

    /** Asks for a prefix of the inclusive range. */
    record Fetch(long fromSeqno, long toSeqno) implements Message {}

    /** Asks the sequencer for one origin's fragments in a prefix of the inclusive range. */
    record PayloadRequest(int originId, long fromSeqno, long toSeqno) implements Message {}

    /** The answer to a {@link PayloadRequest}; never empty. */
    record PayloadReply(List<byte[]> fragments) implements Message {}

    /** Asks whether the receiver would promise a new epoch now. It changes no state. */
    record PreVote(long nonce) implements Message {}

    /** The positive answer to a {@link PreVote}. */
    record PreVoteGrant(long nonce, long promisedEpoch) implements Message {}

    /** Asks for the receiver's last durable position. */
    record BarrierRequest(long roundId) implements Message {}

    /** The answer to a {@link BarrierRequest}, which also answers all earlier rounds. */
    record BarrierReply(long roundId, LogPosition durable) implements Message {}

    /**
     * Asks the sequencer to replace the members if the configuration is still at {@code baseVersion}.
     *
     * @param excludesEarlierSnapshots see {@link VoterHistory.Coverage#WAIVED}; false below cluster version 5, and then
     *     takes no bytes
     */
    record Reconfiguration(long baseVersion, List<Member> members, boolean excludesEarlierSnapshots)
            implements Message {}

    /** A point-to-point payload of the consumer. */
    record Direct(Channel channel, byte[] payload) implements Message {}
}
