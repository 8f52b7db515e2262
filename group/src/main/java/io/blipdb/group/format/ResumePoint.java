package io.blipdb.group.format;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.group.DeliveryPosition;
import io.blipdb.group.Member;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The content of {@link DeliveryPosition#groupState}: the delivery state after the entry at {@code position}. That is
 * before the consumer's seqno while a fragmented message is incomplete, so that a replay sees all its fragments.
 *
 * @param counters the last delivered counter of each session in {@code encodedMembership}
 */
public record ResumePoint(LogPosition position, byte[] encodedMembership, List<Long> counters) {
    private static final byte VERSION = 1;

    public Membership decodeMembership() {
        return MembershipCodec.decode(encodedMembership);
    }

    public byte[] encode() {
        ByteBuffer target = ByteBuffer.allocate(1
                + LogPosition.SIZE_BYTES
                + 2 * Integer.BYTES
                + encodedMembership.length
                + counters.size() * Long.BYTES);
        position.writeTo(target.put(VERSION));
        Buffers.writeBytes(target, encodedMembership);
        Buffers.writeList(target, counters, target::putLong);
        return target.array();
    }

    /** Decodes {@code position}; that of an empty store yields an unformed cluster of {@code initialMembers}. */
    public static ResumePoint decode(DeliveryPosition position, List<Member> initialMembers) {
        if (position.seqno() == 0) {
            Membership unformed = Membership.createUnformed(Membership.NO_CLUSTER, initialMembers, 0);
            return new ResumePoint(LogPosition.ZERO, MembershipCodec.encode(unformed), List.of());
        }
        ByteBuffer source = ByteBuffer.wrap(position.groupState());
        int version = source.get();
        checkArgument(version == VERSION, "groupState has format version %s, expected %s", version, VERSION);
        return new ResumePoint(
                LogPosition.readFrom(source), Buffers.readBytes(source), Buffers.readList(source, source::getLong));
    }
}
