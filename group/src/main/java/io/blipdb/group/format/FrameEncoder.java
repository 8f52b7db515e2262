package io.blipdb.group.format;

import static com.google.common.base.Preconditions.checkState;

import io.blipdb.group.Member;
import java.nio.ByteBuffer;
import java.util.List;

/** Encodes one {@link Frame} into an array of the exact size. */
public final class FrameEncoder {
    private static final int HEARTBEAT_BYTES = 6 * Long.BYTES + 1 + Status.SIZE_BYTES + LogPosition.SIZE_BYTES;
    private static final int ENTRIES_HEADER_BYTES = 1 + 2 * LogPosition.SIZE_BYTES + 2 * Long.BYTES + Integer.BYTES;

    private final Frame frame;

    private FrameEncoder(Frame frame) {
        this.frame = frame;
    }

    @SuppressWarnings("ByteBufferBackingArray") // Every buffer comes from allocateBuffer.
    public static byte[] encode(Frame frame) {
        ByteBuffer encoded = new FrameEncoder(frame).writeMessage();
        checkState(!encoded.hasRemaining(), "frame is %s bytes shorter than its buffer", encoded.remaining());
        return encoded.array();
    }

    private ByteBuffer writeMessage() {
        return switch (frame.message()) {
            case Message.Heartbeat heartbeat -> writeHeartbeat(heartbeat);
            case Message.Acknowledgement(LogPosition position) ->
                writePosition(allocateBuffer(Frame.Type.ACKNOWLEDGEMENT, LogPosition.SIZE_BYTES), position);
            case Message.Submission submission -> writeSubmission(submission);
            case Message.SubmissionReply reply -> writeSubmissionReply(reply);
            case Message.Entries entries -> writeEntries(entries);
            case Message.Fetch(long fromSeqno, long toSeqno) ->
                allocateBuffer(Frame.Type.FETCH, 2 * Long.BYTES)
                        .putLong(fromSeqno)
                        .putLong(toSeqno);
            case Message.PayloadRequest(int originId, long fromSeqno, long toSeqno) ->
                allocateBuffer(Frame.Type.PAYLOAD_REQUEST, 1 + 2 * Long.BYTES)
                        .put((byte) originId)
                        .putLong(fromSeqno)
                        .putLong(toSeqno);
            case Message.PayloadReply(List<byte[]> fragments) ->
                writeFragments(allocateBuffer(Frame.Type.PAYLOAD_REPLY, getFragmentsSizeBytes(fragments)), fragments);
            case Message.PreVote(long nonce) ->
                allocateBuffer(Frame.Type.PRE_VOTE, Long.BYTES).putLong(nonce);
            case Message.PreVoteGrant(long nonce, long promisedEpoch) ->
                allocateBuffer(Frame.Type.PRE_VOTE_GRANT, 2 * Long.BYTES)
                        .putLong(nonce)
                        .putLong(promisedEpoch);
            case Message.BarrierRequest(long roundId) ->
                allocateBuffer(Frame.Type.BARRIER_REQUEST, Long.BYTES).putLong(roundId);
            case Message.BarrierReply(long roundId, LogPosition durable) ->
                writePosition(
                        allocateBuffer(Frame.Type.BARRIER_REPLY, Long.BYTES + LogPosition.SIZE_BYTES)
                                .putLong(roundId),
                        durable);
            case Message.Reconfiguration reconfiguration -> writeReconfiguration(reconfiguration);
            case Message.Direct direct -> writeDirect(direct);
            case LearnerMessage message -> {
                byte[] body = LearnerCodec.encodeMessage(message);
                yield allocateBuffer(Frame.Type.LEARNER, body.length).put(body);
            }
        };
    }

    private ByteBuffer writeHeartbeat(Message.Heartbeat heartbeat) {
        Message.RollbackReport report = heartbeat.rollbackReport();
        boolean hasReport = !report.equals(Message.RollbackReport.NONE);
        ByteBuffer target = allocateBuffer(
                Frame.Type.HEARTBEAT, HEARTBEAT_BYTES + (hasReport ? Message.RollbackReport.SIZE_BYTES : 0));
        target.putLong(heartbeat.processId())
                .putLong(heartbeat.sequenceNumber())
                .putLong(heartbeat.timestamp());
        heartbeat.status().writeTo(target);
        Message.Echo echo = heartbeat.echo();
        target.putLong(echo.timestamp()).putLong(echo.incarnation());
        Buffers.writeBoolean(target, echo.voting());
        echo.acknowledged().writeTo(target.putLong(echo.promisedEpoch()));
        return hasReport
                ? writePosition(target.putLong(report.generation()), report.contradiction())
                        .putLong(report.voterMask())
                : target;
    }

    private ByteBuffer writeSubmission(Message.Submission submission) {
        ByteBuffer target = allocateBuffer(
                Frame.Type.SUBMISSION, 3 * Long.BYTES + 1 + getFragmentsSizeBytes(submission.fragments()));
        target.putLong(submission.epoch()).putLong(submission.attempt()).putLong(submission.baseCounter());
        Buffers.writeBoolean(target, submission.multicast());
        return writeFragments(target, submission.fragments());
    }

    private static int getFragmentsSizeBytes(List<byte[]> fragments) {
        int sizeBytes = Integer.BYTES;
        for (byte[] fragment : fragments) {
            sizeBytes += Integer.BYTES + fragment.length;
        }
        return sizeBytes;
    }

    private static ByteBuffer writeFragments(ByteBuffer target, List<byte[]> fragments) {
        Buffers.writeList(target, fragments, fragment -> Buffers.writeBytes(target, fragment));
        return target;
    }

    private ByteBuffer writeSubmissionReply(Message.SubmissionReply reply) {
        ByteBuffer target = allocateBuffer(Frame.Type.SUBMISSION_REPLY, 4 * Long.BYTES + 1);
        target.putLong(reply.epoch())
                .putLong(reply.attempt())
                .putLong(reply.joinViewId())
                .putLong(reply.orderedCounter());
        Buffers.writeBoolean(target, reply.gap());
        return target;
    }

    private ByteBuffer writeEntries(Message.Entries entries) {
        ByteBuffer target = allocateBuffer(Frame.Type.ENTRIES, ENTRIES_HEADER_BYTES + entries.computeSizeBytes());
        Buffers.writeBoolean(target, entries.streamed());
        writePosition(target, entries.previous()).putLong(entries.previousEpochStartSeqno());
        writePosition(target, entries.sourceLast()).putLong(entries.sourceCommittedSeqno());
        Buffers.writeList(
                target, entries.entries(), entry -> Buffers.writeBytes(target.putLong(entry.epoch()), entry.payload()));
        return target;
    }

    private ByteBuffer writeReconfiguration(Message.Reconfiguration reconfiguration) {
        List<Member> members = reconfiguration.members();
        int flagBytes = reconfiguration.excludesEarlierSnapshots() ? 1 : 0;
        ByteBuffer target = allocateBuffer(
                Frame.Type.RECONFIGURATION, Long.BYTES + MembershipCodec.getMembersSizeBytes(members) + flagBytes);
        MembershipCodec.writeMembers(target.putLong(reconfiguration.baseVersion()), members);
        if (reconfiguration.excludesEarlierSnapshots()) {
            Buffers.writeBoolean(target, true);
        }
        return target;
    }

    private ByteBuffer writeDirect(Message.Direct direct) {
        ByteBuffer target = allocateBuffer(Frame.Type.DIRECT, 1 + Integer.BYTES + direct.payload().length);
        Buffers.writeBytes(target.put((byte) direct.channel().ordinal()), direct.payload());
        return target;
    }

    private static ByteBuffer writePosition(ByteBuffer target, LogPosition position) {
        position.writeTo(target);
        return target;
    }

    private ByteBuffer allocateBuffer(Frame.Type type, int bodyBytes) {
        return ByteBuffer.allocate(Frame.HEADER_BYTES + bodyBytes)
                .put(frame.confirmed() ? Frame.VERSION : Frame.UNCONFIRMED_VERSION)
                .putLong(frame.clusterId())
                .putLong(frame.incarnation())
                .put((byte) type.ordinal());
    }
}
