package io.blipdb.group.format;

import io.blipdb.group.VersionRange;
import java.nio.ByteBuffer;

/**
 * Everything that a member tells its peers about itself. It is repeated in each heartbeat, so a lost one needs no
 * recovery.
 *
 * @param fitness how suitable the member is as sequencer; higher is better
 * @param suspecting whether it wants a new epoch; a sequencer sets it to resign
 * @param acceptingStream whether it has room for the sequencer's stream
 * @param durablePromisedEpoch equal to {@code promisedEpoch} once that is on disk, which makes this status a promise
 * @param acknowledged the last entry that it made durable while that entry's epoch was its promised one
 * @param sessionId the session under which it asks to be in the view
 * @param unreachableMask the members that it has not reached for the eviction timeout, one bit per id
 */
public record Status(
        Role role,
        int fitness,
        boolean suspecting,
        boolean acceptingStream,
        long promisedEpoch,
        long durablePromisedEpoch,
        long firstSeqno,
        LogPosition last,
        LogPosition acknowledged,
        LogPosition committed,
        long appliedSeqno,
        long sessionId,
        long unreachableMask,
        VersionRange supportedVersions) {
    /** The status of a member that was never heard. */
    public static final Status UNKNOWN = new Status(
            Role.STARTING,
            0,
            false,
            false,
            0,
            0,
            1,
            LogPosition.ZERO,
            LogPosition.ZERO,
            LogPosition.ZERO,
            0,
            Session.NONE,
            0,
            VersionRange.UNKNOWN);

    static final int SIZE_BYTES = 4 + 6 * Long.BYTES + 3 * LogPosition.SIZE_BYTES + VersionRange.SIZE_BYTES;

    void writeTo(ByteBuffer target) {
        target.put((byte) role.ordinal()).put((byte) fitness);
        Buffers.writeBoolean(target, suspecting);
        Buffers.writeBoolean(target, acceptingStream);
        target.putLong(promisedEpoch).putLong(durablePromisedEpoch).putLong(firstSeqno);
        last.writeTo(target);
        acknowledged.writeTo(target);
        committed.writeTo(target);
        target.putLong(appliedSeqno).putLong(sessionId).putLong(unreachableMask);
        supportedVersions.writeTo(target);
    }

    static Status readFrom(ByteBuffer source) {
        return new Status(
                Buffers.readEnum(source, Role.values()),
                Byte.toUnsignedInt(source.get()),
                Buffers.readBoolean(source),
                Buffers.readBoolean(source),
                source.getLong(),
                source.getLong(),
                source.getLong(),
                LogPosition.readFrom(source),
                LogPosition.readFrom(source),
                LogPosition.readFrom(source),
                source.getLong(),
                source.getLong(),
                source.getLong(),
                VersionRange.readFrom(source));
    }
}
