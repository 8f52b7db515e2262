package io.blipdb.group.format;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.group.Channel;
import io.blipdb.group.Member;
import io.blipdb.group.log.LogEntry;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Decodes what {@link FrameEncoder} wrote. */
public final class FrameDecoder {
    private static final Frame.Type[] TYPES = Frame.Type.values();

    private FrameDecoder() {}

    /**
     * Decodes the remaining bytes of {@code source}.
     *
     * @throws IllegalArgumentException if they are malformed
     */
    public static Frame decode(ByteBuffer source) {
        try {
            int version = source.get();
            checkArgument(
                    version == Frame.VERSION || version == Frame.UNCONFIRMED_VERSION,
                    "frame has the unknown format version %s",
                    version);
            Frame frame = new Frame(source.getLong(), source.getLong(), version == Frame.VERSION, readMessage(source));
            checkArgument(!source.hasRemaining(), "frame has %s trailing bytes", source.remaining());
            return frame;
        } catch (BufferUnderflowException exception) {
            throw new IllegalArgumentException("frame is truncated", exception);
        }
    }

    private static Message readMessage(ByteBuffer source) {
        return switch (Buffers.readEnum(source, TYPES)) {
            case HEARTBEAT ->
                new Message.Heartbeat(
                        source.getLong(),
                        source.getLong(),
                        source.getLong(),
                        Status.readFrom(source),
                        readEcho(source),
                        source.hasRemaining()
                                ? new Message.RollbackReport(
                                        source.getLong(), LogPosition.readFrom(source), source.getLong())
                                : Message.RollbackReport.NONE);
            case ACKNOWLEDGEMENT -> new Message.Acknowledgement(LogPosition.readFrom(source));
            case SUBMISSION -> readSubmission(source);
            case SUBMISSION_REPLY ->
                new Message.SubmissionReply(
                        source.getLong(),
                        source.getLong(),
                        source.getLong(),
                        source.getLong(),
                        Buffers.readBoolean(source));
            case ENTRIES -> readEntries(source);
            case FETCH -> new Message.Fetch(source.getLong(), source.getLong());
            case PAYLOAD_REQUEST -> new Message.PayloadRequest(source.get(), source.getLong(), source.getLong());
            case PAYLOAD_REPLY -> new Message.PayloadReply(readFragments(source));
            case PRE_VOTE -> new Message.PreVote(source.getLong());
            case PRE_VOTE_GRANT -> new Message.PreVoteGrant(source.getLong(), source.getLong());
            case BARRIER_REQUEST -> new Message.BarrierRequest(source.getLong());
            case BARRIER_REPLY -> new Message.BarrierReply(source.getLong(), LogPosition.readFrom(source));
            case RECONFIGURATION ->
                new Message.Reconfiguration(
                        source.getLong(),
                        Member.validateAll(MembershipCodec.readMembers(source)),
                        source.hasRemaining() && Buffers.readBoolean(source));
            case LEARNER -> LearnerCodec.readMessage(source);
            case DIRECT -> new Message.Direct(Buffers.readEnum(source, Channel.values()), Buffers.readBytes(source));
        };
    }

    private static Message.Echo readEcho(ByteBuffer source) {
        return new Message.Echo(
                source.getLong(),
                source.getLong(),
                Buffers.readBoolean(source),
                source.getLong(),
                LogPosition.readFrom(source));
    }

    private static Message.Submission readSubmission(ByteBuffer source) {
        return new Message.Submission(
                source.getLong(),
                source.getLong(),
                source.getLong(),
                Buffers.readBoolean(source),
                readFragments(source));
    }

    private static List<byte[]> readFragments(ByteBuffer source) {
        List<byte[]> fragments = Buffers.readList(source, () -> Buffers.readBytes(source));
        checkArgument(!fragments.isEmpty(), "message has no fragments");
        for (byte[] fragment : fragments) {
            checkArgument(Payloads.isFragment(fragment), "message has a payload that is not a fragment");
        }
        return fragments;
    }

    private static Message.Entries readEntries(ByteBuffer source) {
        boolean streamed = Buffers.readBoolean(source);
        LogPosition previous = LogPosition.readFrom(source);
        long previousEpochStartSeqno = source.getLong();
        LogPosition sourceLast = LogPosition.readFrom(source);
        long sourceCommittedSeqno = source.getLong();
        int count = Buffers.readLength(source);
        checkArgument(count > 0, "entries message is empty");
        List<LogEntry> entries = new ArrayList<>(count);
        for (int index = 1; index <= count; index++) {
            entries.add(new LogEntry(previous.seqno() + index, source.getLong(), Buffers.readBytes(source)));
        }
        return new Message.Entries(
                streamed, previous, previousEpochStartSeqno, sourceLast, sourceCommittedSeqno, entries);
    }
}
