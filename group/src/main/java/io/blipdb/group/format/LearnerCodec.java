package io.blipdb.group.format;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.group.Learner;
import io.blipdb.group.LearnerIdentity;
import io.blipdb.group.LearnerRole;
import io.blipdb.group.format.LearnerMessage.AgedReport;
import io.blipdb.group.format.LearnerMessage.Digest;
import io.blipdb.group.format.LearnerMessage.Gossip;
import io.blipdb.group.format.LearnerMessage.LearnerProgress;
import io.blipdb.group.format.LearnerMessage.MemberState;
import io.blipdb.group.format.LearnerMessage.Refusal;
import io.blipdb.group.format.LearnerMessage.Relayed;
import io.blipdb.group.format.LearnerMessage.Report;
import io.blipdb.group.format.LearnerMessage.SourceStatus;
import io.blipdb.group.format.LearnerMessage.Subscription;
import java.nio.ByteBuffer;

/** Encodes learners, and the messages about them. */
final class LearnerCodec {
    private static final byte REPORT = 0;
    private static final byte DIGEST = 1;
    private static final byte REFUSAL = 2;
    private static final byte GOSSIP = 3;
    private static final byte RELAYED = 4;
    /** At least the fixed fields of any one record. */
    private static final int MAX_RECORD_BYTES = 160;

    private LearnerCodec() {}

    static byte[] encodeMessage(LearnerMessage message) {
        ByteBuffer target = switch (message) {
            case Report report -> writeReport(allocateBuffer(REPORT, 1, getSizeBytes(report.learner())), report);
            case Digest digest -> writeDigest(digest);
            case Refusal(String reason, boolean isRevoked) -> {
                ByteBuffer buffer = allocateBuffer(REFUSAL, 1, Buffers.getSizeBytes(reason));
                Buffers.writeString(buffer, reason);
                Buffers.writeBoolean(buffer, isRevoked);
                yield buffer;
            }
            case Gossip gossip -> writeGossip(gossip);
            case Relayed(int originId, int destinationId, Message inner) -> {
                byte[] frame = FrameEncoder.encode(new Frame(Membership.NO_CLUSTER, 0, true, inner));
                yield allocateBuffer(RELAYED, 1, frame.length)
                        .put((byte) originId)
                        .put((byte) destinationId)
                        .put(frame);
            }
        };
        byte[] encoded = new byte[target.position()];
        target.get(0, encoded);
        return encoded;
    }

    static LearnerMessage readMessage(ByteBuffer source) {
        byte type = source.get();
        return switch (type) {
            case REPORT -> readReport(source);
            case DIGEST -> readDigest(source);
            case REFUSAL -> new Refusal(Buffers.readString(source), Buffers.readBoolean(source));
            case GOSSIP ->
                new Gossip(
                        Buffers.readList(source, () -> new AgedReport(readReport(source), source.getLong())),
                        Buffers.readList(source, () -> readIdentity(source)));
            case RELAYED ->
                new Relayed(
                        readNodeId(source),
                        readNodeId(source),
                        FrameDecoder.decode(source).message());
            default -> throw new IllegalArgumentException("unknown type %d of a learner message".formatted(type));
        };
    }

    static void writeRoster(ByteBuffer target, LearnerRoster roster) {
        Buffers.writeList(target, roster.learners(), learner -> writeLearner(target, learner));
        Buffers.writeList(target, roster.revocations(), identity -> writeIdentity(target, identity));
    }

    static LearnerRoster readRoster(ByteBuffer source) {
        return new LearnerRoster(
                Buffers.readList(source, () -> readLearner(source)),
                Buffers.readList(source, () -> readIdentity(source)));
    }

    static int getSizeBytes(LearnerRoster roster) {
        return 2 * Integer.BYTES
                + roster.learners().stream()
                        .mapToInt(LearnerCodec::getSizeBytes)
                        .sum()
                + roster.revocations().stream()
                        .mapToInt(LearnerCodec::getSizeBytes)
                        .sum();
    }

    private static ByteBuffer allocateBuffer(byte type, int recordCount, int variableBytes) {
        return ByteBuffer.allocate(recordCount * MAX_RECORD_BYTES + variableBytes)
                .put(type);
    }

    private static ByteBuffer writeReport(ByteBuffer target, Report report) {
        writeLearner(target, report.learner());
        target.putLong(report.processId()).putLong(report.sequenceNumber()).putLong(report.timestamp());
        target.putLong(report.echoTimestamp()).putLong(report.sessionId()).put((byte) report.upstreamId());
        writeSubscription(target, report.subscription());
        return target.putLong(report.durableSeqno())
                .putLong(report.appliedSeqno())
                .putLong(report.membershipSeqno())
                .putLong(report.evictionNanos());
    }

    private static Report readReport(ByteBuffer source) {
        return new Report(
                readLearner(source),
                source.getLong(),
                source.getLong(),
                source.getLong(),
                source.getLong(),
                source.getLong(),
                source.get(),
                readSubscription(source),
                source.getLong(),
                source.getLong(),
                source.getLong(),
                source.getLong());
    }

    private static void writeSubscription(ByteBuffer target, Subscription subscription) {
        target.put((byte) subscription.sourceId())
                .putLong(subscription.attempt())
                .putLong(subscription.lastSeqno());
    }

    private static Subscription readSubscription(ByteBuffer source) {
        return new Subscription(source.get(), source.getLong(), source.getLong());
    }

    private static ByteBuffer writeDigest(Digest digest) {
        ByteBuffer target = allocateBuffer(
                DIGEST, 1 + digest.members().size() + digest.learners().size(), digest.membership().length);
        target.putLong(digest.timestamp()).putLong(digest.echoTimestamp());
        SourceStatus status = digest.source();
        Buffers.writeBoolean(target, status.isPrimary());
        Buffers.writeBoolean(target, status.isFit());
        Buffers.writeBoolean(target, status.isSequencer());
        status.committed().writeTo(target.putLong(status.quorumAgeNanos()).putLong(status.firstSeqno()));
        writeSubscription(target.putLong(status.appliedSeqno()), digest.sent());
        Buffers.writeBytes(target.putLong(digest.membershipSeqno()), digest.membership());
        Buffers.writeList(target, digest.members(), member -> {
            Buffers.writeBoolean(
                    target.put((byte) member.memberId()).putLong(member.incarnation()), member.isConfirmed());
            member.status().writeTo(target.putLong(member.generation()));
        });
        Buffers.writeList(target, digest.learners(), learner -> {
            Buffers.writeBoolean(target.put((byte) learner.learnerId()), learner.isReachable());
            target.putLong(learner.durableSeqno())
                    .putLong(learner.appliedSeqno())
                    .putLong(learner.lagNanos());
        });
        return target;
    }

    private static Digest readDigest(ByteBuffer source) {
        return new Digest(
                source.getLong(),
                source.getLong(),
                new SourceStatus(
                        Buffers.readBoolean(source),
                        Buffers.readBoolean(source),
                        Buffers.readBoolean(source),
                        source.getLong(),
                        source.getLong(),
                        LogPosition.readFrom(source),
                        source.getLong()),
                readSubscription(source),
                source.getLong(),
                Buffers.readBytes(source),
                Buffers.readList(
                        source,
                        () -> new MemberState(
                                readNodeId(source),
                                source.getLong(),
                                Buffers.readBoolean(source),
                                source.getLong(),
                                Status.readFrom(source))),
                Buffers.readList(
                        source,
                        () -> new LearnerProgress(
                                readNodeId(source),
                                Buffers.readBoolean(source),
                                source.getLong(),
                                source.getLong(),
                                source.getLong())));
    }

    private static ByteBuffer writeGossip(Gossip gossip) {
        ByteBuffer target = allocateBuffer(
                GOSSIP,
                1 + gossip.reports().size(),
                getSizeBytes(new LearnerRoster(
                        gossip.reports().stream()
                                .map(aged -> aged.report().learner())
                                .toList(),
                        gossip.removals())));
        Buffers.writeList(
                target,
                gossip.reports(),
                aged -> writeReport(target, aged.report()).putLong(aged.ageNanos()));
        Buffers.writeList(target, gossip.removals(), identity -> writeIdentity(target, identity));
        return target;
    }

    private static void writeLearner(ByteBuffer target, Learner learner) {
        writeIdentity(target, learner.identity());
        Buffers.writeString(target, learner.host());
        target.putChar((char) learner.peerPort())
                .putChar((char) learner.sqlPort())
                .putChar((char) learner.adminPort());
        Buffers.writeString(target, learner.zone());
        Buffers.writeString(target, learner.pool());
    }

    private static Learner readLearner(ByteBuffer source) {
        return new Learner(
                readIdentity(source),
                Buffers.readString(source),
                source.getChar(),
                source.getChar(),
                source.getChar(),
                Buffers.readString(source),
                Buffers.readString(source));
    }

    private static int getSizeBytes(Learner learner) {
        return getSizeBytes(learner.identity())
                + 3 * Character.BYTES
                + Buffers.getSizeBytes(learner.host())
                + Buffers.getSizeBytes(learner.zone())
                + Buffers.getSizeBytes(learner.pool());
    }

    private static void writeIdentity(ByteBuffer target, LearnerIdentity identity) {
        Buffers.writeString(target, identity.name());
        Buffers.writeEnum(target, identity.role());
        target.put((byte) identity.id()).putLong(identity.generation());
    }

    private static LearnerIdentity readIdentity(ByteBuffer source) {
        return new LearnerIdentity(
                Buffers.readString(source),
                Buffers.readEnum(source, LearnerRole.values()),
                source.get(),
                source.getLong());
    }

    private static int getSizeBytes(LearnerIdentity identity) {
        return Buffers.getSizeBytes(identity.name()) + 2 + Long.BYTES;
    }

    private static int readNodeId(ByteBuffer source) {
        int id = source.get();
        checkArgument(id >= 0, "negative node id %s", id);
        return id;
    }
}
