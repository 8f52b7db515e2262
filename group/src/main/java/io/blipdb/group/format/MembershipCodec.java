package io.blipdb.group.format;

import io.blipdb.group.Member;
import io.blipdb.group.VersionRange;
import java.nio.ByteBuffer;
import java.util.List;

/** Encodes a {@link Membership} as the payload of a log entry. */
public final class MembershipCodec {
    private static final int VOTER_BYTES = 1 + Long.BYTES + Integer.BYTES;
    private static final int SESSION_BYTES = 1 + 2 * Long.BYTES;

    private MembershipCodec() {}

    public static byte[] encode(Membership membership) {
        ByteBuffer target = ByteBuffer.allocate(getSizeBytes(membership));
        target.put(Payloads.MEMBERSHIP).put((byte) membership.clusterVersion());
        target.putLong(membership.clusterId()).putLong(membership.configurationVersion());
        writeMembers(target, membership.members());
        writeMembers(target, membership.removedMembers());
        if (membership.clusterVersion() >= VersionRange.VERSION_4) {
            Buffers.writeList(
                    target,
                    membership.formerMembers(),
                    member -> Buffers.writeString(target.put((byte) member.id()), member.name()));
        }
        Buffers.writeList(target, membership.voterSets(), set -> writeVoterSet(target, set));
        target.putLong(membership.viewId());
        Buffers.writeList(
                target,
                membership.sessions(),
                session -> target.put((byte) session.memberId())
                        .putLong(session.sessionId())
                        .putLong(session.joinViewId()));
        if (hasEvidence(membership)) {
            membership.evidence().writeTo(target, membership.clusterVersion());
        }
        if (hasRoster(membership)) {
            LearnerCodec.writeRoster(target, membership.roster());
        }
        return target.array();
    }

    public static Membership decode(byte[] payload) {
        ByteBuffer source = ByteBuffer.wrap(payload, 1, payload.length - 1);
        // The version comes first in all releases, and is checked before anything whose layout it may change.
        int clusterVersion = Byte.toUnsignedInt(source.get());
        VersionRange.checkSupported(clusterVersion);
        return new Membership(
                clusterVersion,
                source.getLong(),
                source.getLong(),
                readMembers(source),
                readMembers(source),
                clusterVersion >= VersionRange.VERSION_4
                        ? Buffers.readList(source, () -> new FormerMember(source.get(), Buffers.readString(source)))
                        : List.of(),
                Buffers.readList(source, () -> readVoterSet(source)),
                source.getLong(),
                Buffers.readList(source, () -> new Session(source.get(), source.getLong(), source.getLong())),
                source.hasRemaining() ? RollbackEvidence.readFrom(source, clusterVersion) : RollbackEvidence.EMPTY,
                source.hasRemaining() ? LearnerCodec.readRoster(source) : LearnerRoster.EMPTY);
    }

    static void writeMembers(ByteBuffer target, List<Member> members) {
        Buffers.writeList(target, members, member -> {
            target.put((byte) member.id());
            Buffers.writeString(target, member.name());
            Buffers.writeString(target, member.host());
            target.putInt(member.port());
            Buffers.writeString(target, member.zone());
            target.putInt(member.weight());
        });
    }

    static List<Member> readMembers(ByteBuffer source) {
        return Buffers.readList(
                source,
                () -> new Member(
                        source.get(),
                        Buffers.readString(source),
                        Buffers.readString(source),
                        source.getInt(),
                        Buffers.readString(source),
                        source.getInt()));
    }

    static int getMembersSizeBytes(List<Member> members) {
        int sizeBytes = Integer.BYTES;
        for (Member member : members) {
            sizeBytes += 1
                    + 2 * Integer.BYTES
                    + Buffers.getSizeBytes(member.name())
                    + Buffers.getSizeBytes(member.host())
                    + Buffers.getSizeBytes(member.zone());
        }
        return sizeBytes;
    }

    private static boolean hasEvidence(Membership membership) {
        return membership.clusterVersion() >= VersionRange.VERSION_4
                && (!membership.evidence().equals(RollbackEvidence.EMPTY) || hasRoster(membership));
    }

    private static boolean hasRoster(Membership membership) {
        return !membership.roster().equals(LearnerRoster.EMPTY);
    }

    private static void writeVoterSet(ByteBuffer target, VoterSet set) {
        Buffers.writeList(
                target,
                set.voters(),
                voter -> target.put((byte) voter.memberId())
                        .putLong(voter.incarnation())
                        .putInt(voter.weight()));
    }

    private static VoterSet readVoterSet(ByteBuffer source) {
        return new VoterSet(Buffers.readList(source, () -> new Voter(source.get(), source.getLong(), source.getInt())));
    }

    private static int getSizeBytes(Membership membership) {
        int sizeBytes =
                2 + 3 * Long.BYTES + 2 * Integer.BYTES + membership.sessions().size() * SESSION_BYTES;
        for (VoterSet set : membership.voterSets()) {
            sizeBytes += Integer.BYTES + set.voters().size() * VOTER_BYTES;
        }
        if (membership.clusterVersion() >= VersionRange.VERSION_4) {
            sizeBytes += Integer.BYTES;
            for (FormerMember member : membership.formerMembers()) {
                sizeBytes += 1 + Buffers.getSizeBytes(member.name());
            }
        }
        if (hasEvidence(membership)) {
            sizeBytes += membership.evidence().getSizeBytes(membership.clusterVersion());
        }
        if (hasRoster(membership)) {
            sizeBytes += LearnerCodec.getSizeBytes(membership.roster());
        }
        return sizeBytes + getMembersSizeBytes(membership.members()) + getMembersSizeBytes(membership.removedMembers());
    }
}
