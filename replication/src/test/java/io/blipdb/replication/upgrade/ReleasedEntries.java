package io.blipdb.replication.upgrade;

import io.blipdb.replication.codec.BinaryWriter;
import java.util.List;

/** Writes log entries as release 0.3.0 does, without the encoders of this release. */
final class ReleasedEntries {
    // The kinds of an access.
    static final int READ = 0;
    static final int REFERENCE = 1;
    static final int SHARED = 2;
    static final int EXCLUSIVE = 3;
    static final int WRITE = 4;
    static final int DELTA = 5;

    // The types of a lock command.
    static final int ACQUIRE = 0;
    static final int TRY_ACQUIRE = 1;
    static final int TAKE_OVER = 2;
    static final int RELEASE = 3;
    static final int CANCEL_WAIT = 4;
    static final int REVOKE = 5;
    static final int PROBE = 6;
    static final int EXPIRE = 7;
    static final int REACQUIRE = 8;
    static final int STREAM_FLAG = 0x40;

    /** {@code end} is null for a single key. */
    record KeyUse(int kind, byte[] key, byte[] end, long mask) {
        void writeTo(BinaryWriter writer) {
            writer.writeByte(kind).writeArray(key).writeVarint(mask + 1).writeBoolean(end != null);
            if (end != null) {
                writer.writeArray(end);
            }
        }
    }

    private ReleasedEntries() {}

    /** Returns a lock entry with one command, to which the caller appends the arguments. */
    static BinaryWriter startCommand(long transactionId, int type) {
        return new BinaryWriter(64)
                .writeByte(0x10)
                .writeVarint(1)
                .writeLong(transactionId)
                .writeByte(type);
    }

    static BinaryWriter startRequest(long transactionId, int type, long ownerId, int attempt) {
        return startCommand(transactionId, type)
                .writeVarint(1)
                .writeLong(ownerId)
                .writeVarint(attempt);
    }

    static BinaryWriter writeLocks(BinaryWriter writer, List<KeyUse> locks) {
        writer.writeList(locks, lock -> lock.writeTo(writer));
        return writer;
    }

    /** Returns the request of attempt 0 of {@code ownerId} for the exclusive lock on {@code key}. */
    static byte[] encodeAcquisition(long transactionId, long ownerId, byte[] key) {
        BinaryWriter writer = startRequest(transactionId, ACQUIRE, ownerId, 0).writeBoolean(false);
        return writeLocks(writer, List.of(new KeyUse(EXCLUSIVE, key, null, -1))).toByteArray();
    }

    /** Returns the header of a writeset. With {@code isTagged}, the caller appends the tag first. */
    static BinaryWriter startWriteset(long transactionId, long lastSeenSeqno, boolean isTagged) {
        return new BinaryWriter(64)
                .writeByte(isTagged ? 0x41 : 1)
                .writeLong(lastSeenSeqno)
                .writeLong(transactionId);
    }

    static BinaryWriter writeRow(BinaryWriter writeset, byte[] key, long mask, byte[] value) {
        new KeyUse(WRITE, key, null, mask).writeTo(writeset);
        return writeset.writeByte(1).writeArray(value);
    }

    static byte[] encodeChannelOpening(long channelId) {
        return new BinaryWriter(64)
                .writeByte(0x20)
                .writeByte(0)
                .writeLong(channelId)
                .writeArray(new byte[] {1})
                .toByteArray();
    }

    /** Fences the streams up to {@code lastStreamId}, and awaits the outcome of the last. */
    static byte[] encodeFence(long channelId, long number, int lastStreamId) {
        BinaryWriter writer = new BinaryWriter(64).writeByte(0x20).writeByte(1).writeLong(channelId);
        writer.writeVarint(number).writeVarint(lastStreamId).writeVarint(0);
        return writer.writeVarint(1).writeVarint(lastStreamId).toByteArray();
    }
}
