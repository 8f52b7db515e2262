package io.blipdb.replication.lock;

import com.google.common.collect.ImmutableMap;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.Writeset;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;
import io.blipdb.replication.lock.LockCommand.Acquire;
import io.blipdb.replication.lock.LockCommand.CancelWait;
import io.blipdb.replication.lock.LockCommand.Release;
import io.blipdb.replication.lock.LockCommand.Revoke;
import io.blipdb.replication.lock.LockCommand.TakeOver;
import io.blipdb.replication.lock.LockCommand.TryAcquire;
import java.util.List;
import java.util.Map;

/** The encoding of a log entry that holds lock commands. */
public final class LockEntryFormat {
    private static final int ACQUIRE = 0;
    private static final int TRY_ACQUIRE = 1;
    private static final int TAKE_OVER = 2;
    private static final int RELEASE = 3;
    private static final int CANCEL_WAIT = 4;
    private static final int REVOKE = 5;
    private static final int REPLACE_KEYSPACES = 6;
    private static final int EXPIRE = 7;

    /** An {@link Acquire} that is followed by its provisional locks. */
    private static final int REACQUIRE = 8;

    /** Added to the type of a request whose identity is followed by its stream. */
    private static final int STREAM_FLAG = 0x40;

    private LockEntryFormat() {}

    public static boolean isLockEntry(byte[] payload) {
        return payload[0] == Writeset.LOCK_ENTRY_TYPE;
    }

    static byte[] encodeEntry(List<LockCommand> commands) {
        BinaryWriter writer = new BinaryWriter(96 * commands.size()).writeByte(Writeset.LOCK_ENTRY_TYPE);
        writer.writeList(commands, command -> writeCommand(writer.writeLong(command.transactionId()), command));
        return writer.toByteArray();
    }

    static List<LockCommand> decodeEntry(byte[] payload) {
        var reader = new BinaryReader(payload, 1);
        return reader.readList(() -> readCommand(reader, reader.readLong()));
    }

    static void writeLocks(BinaryWriter writer, List<Access> locks) {
        writer.writeList(locks, lock -> lock.writeTo(writer));
    }

    static List<Access> readLocks(BinaryReader reader) {
        return reader.readList(() -> Access.readFrom(reader));
    }

    private static void writeCommand(BinaryWriter writer, LockCommand command) {
        switch (command) {
            case Acquire request -> {
                int type = request.releasesLocks() ? REACQUIRE : ACQUIRE;
                writeRequestHeader(writer, type, request.requestId(), request.identity());
                writeLocks(writer.writeBoolean(request.isInstant()), request.locks());
                if (type == REACQUIRE) {
                    writeLocks(writer, request.provisionalLocks());
                }
            }
            case TryAcquire request -> {
                writeRequestHeader(writer, TRY_ACQUIRE, request.requestId(), request.identity());
                writeLocks(writer.writeVarint(request.maxCount()).writeVarint(request.sinceSeqno()), request.locks());
            }
            case TakeOver request ->
                request.identity().writeTo(writer.writeByte(TAKE_OVER).writeVarint(request.requestId()));
            case Release request -> writer.writeByte(RELEASE).writeVarint(request.requestId());
            case LockCommand.ReplaceKeyspaces request ->
                writer.writeByte(REPLACE_KEYSPACES)
                        .writeVarint(request.requestId())
                        .writeList(
                                request.newIdsByOldId().entrySet(),
                                ids -> writer.writeVarint(ids.getKey()).writeVarint(ids.getValue()));
            case LockCommand.Expire expiry -> writer.writeByte(EXPIRE).writeVarint(expiry.grantSeqno());
            case CancelWait _ -> writer.writeByte(CANCEL_WAIT);
            case Revoke revocation ->
                writer.writeByte(REVOKE).writeVarint(revocation.grantSeqno()).writeBoolean(revocation.takesLocks());
        }
    }

    private static void writeRequestHeader(BinaryWriter writer, int type, long requestId, OwnerIdentity identity) {
        identity.writeTo(writer.writeByte(identity.hasStream() ? type | STREAM_FLAG : type)
                .writeVarint(requestId));
        if (identity.hasStream()) {
            writer.writeLong(identity.channelId()).writeVarint(identity.streamId());
        }
    }

    private static OwnerIdentity readIdentity(BinaryReader reader, int type) {
        OwnerIdentity identity = OwnerIdentity.readFrom(reader);
        return (type & STREAM_FLAG) == 0 ? identity : identity.withStream(reader.readLong(), reader.readVarintAsInt());
    }

    private static LockCommand readCommand(BinaryReader reader, long transactionId) {
        int type = reader.readByte();
        return switch (type) {
            case ACQUIRE, ACQUIRE | STREAM_FLAG, REACQUIRE, REACQUIRE | STREAM_FLAG ->
                new Acquire(
                        transactionId,
                        reader.readVarint(),
                        readIdentity(reader, type),
                        reader.readBoolean(),
                        readLocks(reader),
                        (type & ~STREAM_FLAG) == REACQUIRE ? readLocks(reader) : List.of());
            case TRY_ACQUIRE, TRY_ACQUIRE | STREAM_FLAG ->
                new TryAcquire(
                        transactionId,
                        reader.readVarint(),
                        readIdentity(reader, type),
                        reader.readVarintAsInt(),
                        reader.readVarint(),
                        readLocks(reader));
            case TAKE_OVER -> new TakeOver(transactionId, reader.readVarint(), OwnerIdentity.readFrom(reader));
            case RELEASE -> new Release(transactionId, reader.readVarint());
            case REPLACE_KEYSPACES ->
                new LockCommand.ReplaceKeyspaces(
                        transactionId,
                        reader.readVarint(),
                        ImmutableMap.copyOf(
                                reader.readList(() -> Map.entry(reader.readVarintAsInt(), reader.readVarintAsInt()))));
            case EXPIRE -> new LockCommand.Expire(transactionId, reader.readVarint());
            case CANCEL_WAIT -> new CancelWait(transactionId);
            case REVOKE -> new Revoke(transactionId, reader.readVarint(), reader.readBoolean());
            default -> throw new IllegalArgumentException("Unknown lock command type " + type);
        };
    }
}
