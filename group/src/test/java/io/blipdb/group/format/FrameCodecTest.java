package io.blipdb.group.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.blipdb.group.Channel;
import io.blipdb.group.Learner;
import io.blipdb.group.LearnerIdentity;
import io.blipdb.group.LearnerRole;
import io.blipdb.group.Member;
import io.blipdb.group.VersionRange;
import io.blipdb.group.format.LearnerMessage.AgedReport;
import io.blipdb.group.format.LearnerMessage.Digest;
import io.blipdb.group.format.LearnerMessage.Gossip;
import io.blipdb.group.format.LearnerMessage.LearnerProgress;
import io.blipdb.group.format.LearnerMessage.Refusal;
import io.blipdb.group.format.LearnerMessage.Relayed;
import io.blipdb.group.format.LearnerMessage.Report;
import io.blipdb.group.format.LearnerMessage.SourceStatus;
import io.blipdb.group.format.LearnerMessage.Subscription;
import io.blipdb.group.log.LogEntry;
import java.nio.ByteBuffer;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class FrameCodecTest {
    private static final LogPosition POSITION = new LogPosition(65, 7);
    private static final byte[] FRAGMENT = Payloads.createFragment(1, 2, 3, new byte[] {4, 5}, 0);
    private static final Status STATUS = new Status(
            Role.CANDIDATE,
            1,
            true,
            false,
            2,
            3,
            4,
            POSITION,
            new LogPosition(5, 6),
            new LogPosition(7, 8),
            9,
            10,
            11,
            new VersionRange(12, 200));
    private static final List<Message> MESSAGES = List.of(
            new Message.Heartbeat(
                    1, 2, 3, STATUS, new Message.Echo(4, 5, true, 6, POSITION), Message.RollbackReport.NONE),
            new Message.Acknowledgement(POSITION),
            new Message.Submission(1, 2, 3, true, List.of(FRAGMENT, FRAGMENT)),
            new Message.SubmissionReply(1, 2, 3, 4, true),
            new Message.Entries(true, POSITION, 1, new LogPosition(130, 9), 2, List.of(new LogEntry(8, 130, FRAGMENT))),
            new Message.Fetch(1, 2),
            new Message.PayloadRequest(1, 2, 3),
            new Message.PayloadReply(List.of(FRAGMENT)),
            new Message.PreVote(1),
            new Message.PreVoteGrant(1, 2),
            new Message.BarrierRequest(1),
            new Message.BarrierReply(1, POSITION),
            new Message.Reconfiguration(1, List.of(new Member(63, "nœud", "host", 4567, "zone", 2)), false),
            new Message.Direct(Channel.ADMIN, new byte[] {1}),
            new LearnerMessage.Refusal("reason", true));

    @Test
    void everyMessageTypeSurvivesARoundTrip() {
        assertThat(MESSAGES).hasSameSizeAs(Message.class.getPermittedSubclasses());
        for (Message message : MESSAGES) {
            Frame frame = new Frame(11, 12, message instanceof Message.Heartbeat, message);
            assertThat(FrameDecoder.decode(ByteBuffer.wrap(FrameEncoder.encode(frame))))
                    .usingRecursiveComparison()
                    .isEqualTo(frame);
        }
    }

    @Test
    void everyLearnerMessageAndTheRosterSurviveARoundTrip() {
        var identity = new LearnerIdentity("nœud", LearnerRole.STANDBY, 127, 3);
        var learner = new Learner(identity, "host", 65_535, 2, 3, "zone", "pool");
        var subscription = new Subscription(LearnerMessage.NO_NODE, 1, 2);
        var report = new Report(learner, 1, 2, 3, 4, 5, 6, subscription, 7, 8, 9, 10);
        List<Message> messages = List.of(
                report,
                new Digest(
                        1,
                        2,
                        new SourceStatus(true, false, true, 3, 4, POSITION, 5),
                        subscription,
                        6,
                        new byte[] {7},
                        List.of(new LearnerMessage.MemberState(63, 8, true, 9, STATUS)),
                        List.of(new LearnerProgress(64, true, 1, 2, 3))),
                new Refusal("reason", false),
                new Gossip(List.of(new AgedReport(report, 1)), List.of(identity)),
                new Relayed(127, 0, new Message.Direct(Channel.ADMIN, new byte[] {1})));
        Membership membership = Membership.createUnformed(1, List.of(new Member(0, "node", "host", 1, "zone", 1)), 2)
                .withRoster(new LearnerRoster(List.of(learner), List.of(identity)));

        assertThat(messages).hasSameSizeAs(LearnerMessage.class.getPermittedSubclasses());
        for (Message message : messages) {
            Frame frame = new Frame(11, 12, true, message);
            assertThat(FrameDecoder.decode(ByteBuffer.wrap(FrameEncoder.encode(frame))))
                    .usingRecursiveComparison()
                    .isEqualTo(frame);
        }
        assertThat(MembershipCodec.decode(MembershipCodec.encode(membership))).isEqualTo(membership);
    }

    @Test
    void rollbackReportSurvivesARoundTrip() {
        var echo = new Message.Echo(4, 5, true, 6, POSITION);
        Frame frame = new Frame(
                11,
                12,
                true,
                new Message.Heartbeat(1, 2, 3, STATUS, echo, new Message.RollbackReport(7, POSITION, 0b1011)));

        assertThat(FrameDecoder.decode(ByteBuffer.wrap(FrameEncoder.encode(frame))))
                .isEqualTo(frame);
    }

    @Test
    void snapshotConfirmationSurvivesARoundTrip() {
        List<Member> members = List.of(new Member(0, "node", "host", 4567, "zone", 1));
        Frame frame = new Frame(11, 12, true, new Message.Reconfiguration(1, members, true));

        assertThat(FrameDecoder.decode(ByteBuffer.wrap(FrameEncoder.encode(frame))))
                .isEqualTo(frame);
    }

    @Test
    void everyTruncatedFrameIsRejected() {
        for (Message message : MESSAGES) {
            byte[] encoded = FrameEncoder.encode(new Frame(11, 12, true, message));
            for (int length = 0; length < encoded.length; length++) {
                ByteBuffer truncated = ByteBuffer.wrap(encoded, 0, length);
                assertThatThrownBy(() -> FrameDecoder.decode(truncated)).isInstanceOf(IllegalArgumentException.class);
            }
        }
    }

    @Property(tries = 2000)
    void corruptFrameIsDecodedOrRejectedAsMalformed(@ForAll @IntRange(max = 255) int offset, @ForAll byte value) {
        for (Message message : MESSAGES) {
            byte[] encoded = FrameEncoder.encode(new Frame(11, 12, true, message));
            encoded[offset % encoded.length] = value;
            Throwable failure = catchThrowable(() -> FrameDecoder.decode(ByteBuffer.wrap(encoded)));
            if (failure != null) {
                assertThat(failure).isInstanceOf(IllegalArgumentException.class);
            }
        }
    }
}
