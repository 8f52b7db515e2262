package io.blipdb.replication.lock;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import io.blipdb.replication.RowKey;
import io.blipdb.replication.certification.Writeset;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;
import io.blipdb.replication.lock.LockCommand.Acquire;
import io.blipdb.replication.lock.LockCommand.CancelWait;
import io.blipdb.replication.lock.LockCommand.Release;
import io.blipdb.replication.lock.LockCommand.Revoke;
import io.blipdb.replication.lock.LockCommand.TakeOver;
import io.blipdb.replication.lock.LockCommand.TryAcquire;
import java.util.ArrayList;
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
    private static final int TRY_ACQUIRE_PREFIX = 7;

    /** Added to the type of a request whose identity is followed by its stream. */
    private static final int STREAM_FLAG = 0x40;

    private static final List<Lock.Resource> RESOURCES = List.of(Lock.Resource.values());
    private static final List<RowLockMode> MODES = List.of(RowLockMode.values());
    private static final List<LockFlag> FLAGS = List.of(LockFlag.values());
    private static final List<Revoke.Scope> SCOPES = List.of(Revoke.Scope.values());

    private LockEntryFormat() {}

    public static boolean isLockEntry(byte[] payload) {
        return payload[0] == Writeset.LOCK_ENTRY_TYPE;
    }

    static byte[] encodeEntry(List<LockCommand> commands) {
        BinaryWriter writer = new BinaryWriter(96 * commands.size()).writeByte(Writeset.LOCK_ENTRY_TYPE);
        List<List<Lock>> candidateLists = new ArrayList<>();
        writer.writeList(
                commands, command -> writeCommand(writer.writeLong(command.transactionId()), command, candidateLists));
        return writer.toByteArray();
    }

    static List<LockCommand> decodeEntry(byte[] payload) {
        var reader = new BinaryReader(payload, 1);
        List<List<Lock>> candidateLists = new ArrayList<>();
        return reader.readList(() -> readCommand(reader, reader.readLong(), candidateLists));
    }

    static void writeLocks(BinaryWriter writer, List<Lock> locks) {
        writer.writeList(locks, lock -> writeLock(writer, lock));
    }

    static List<Lock> readLocks(BinaryReader reader) {
        return reader.readList(() -> readLock(reader));
    }

    static void writeLock(BinaryWriter writer, Lock lock) {
        byte[] end = lock.end();
        Escrow escrow = lock.escrow();
        writer.writeByte(lock.resource().ordinal()).writeArray(lock.key());
        if (end != null) {
            writer.writeArray(end);
        }
        writer.writeByte(lock.mode().ordinal()).writeByte(lock.flag().ordinal()).writeBoolean(escrow != null);
        if (escrow != null) {
            writer.writeLong(escrow.transactionId())
                    .writeVarint(escrow.writeIndex())
                    .writeArray(escrow.amount().bytes());
        }
    }

    static Lock readLock(BinaryReader reader) {
        Lock.Resource resource = reader.readConstant(RESOURCES);
        return new Lock(
                resource,
                reader.readArray(),
                resource == Lock.Resource.KEY ? null : reader.readArray(),
                reader.readConstant(MODES),
                reader.readConstant(FLAGS),
                reader.readBoolean()
                        ? new Escrow(reader.readLong(), reader.readVarintAsInt(), new RowKey(reader.readArray()))
                        : null);
    }

    private static void writeCommand(BinaryWriter writer, LockCommand command, List<List<Lock>> candidateLists) {
        switch (command) {
            case Acquire request -> {
                writeRequestHeader(writer, ACQUIRE, request.requestId(), request.identity());
                writeLocks(writer.writeBoolean(request.isInstant()), request.locks());
                writeLocks(writer, request.releasedLocks());
            }
            case TryAcquire request -> {
                int type = request.stopsAtDenial() ? TRY_ACQUIRE_PREFIX : TRY_ACQUIRE;
                writeRequestHeader(writer, type, request.requestId(), request.identity());
                writer.writeVarint(request.maxCount()).writeVarint(request.sinceSeqno());
                writeCandidates(writer, request.locks(), candidateLists);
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
            case CancelWait _ -> writer.writeByte(CANCEL_WAIT);
            case Revoke revocation ->
                writer.writeByte(REVOKE)
                        .writeVarint(revocation.grantSeqno())
                        .writeByte(revocation.scope().ordinal());
        }
    }

    /** A list that is the same instance as one of the entry's {@code earlierLists} is written as its number, from 1. */
    @SuppressWarnings("ReferenceEquality")
    private static void writeCandidates(BinaryWriter writer, List<Lock> locks, List<List<Lock>> earlierLists) {
        int listNumber = Iterables.indexOf(earlierLists, earlier -> earlier == locks) + 1;
        writer.writeVarint(listNumber);
        if (listNumber == 0) {
            writeLocks(writer, locks);
            earlierLists.add(locks);
        }
    }

    private static List<Lock> readCandidates(BinaryReader reader, List<List<Lock>> earlierLists) {
        int listNumber = reader.readVarintAsInt();
        if (listNumber > 0) {
            return earlierLists.get(listNumber - 1);
        }
        earlierLists.add(readLocks(reader));
        return earlierLists.getLast();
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

    private static LockCommand readCommand(BinaryReader reader, long transactionId, List<List<Lock>> candidateLists) {
        int type = reader.readByte();
        return switch (type) {
            case ACQUIRE, ACQUIRE | STREAM_FLAG ->
                new Acquire(
                        transactionId,
                        reader.readVarint(),
                        readIdentity(reader, type),
                        reader.readBoolean(),
                        readLocks(reader),
                        readLocks(reader));
            case TRY_ACQUIRE, TRY_ACQUIRE | STREAM_FLAG, TRY_ACQUIRE_PREFIX, TRY_ACQUIRE_PREFIX | STREAM_FLAG ->
                new TryAcquire(
                        transactionId,
                        reader.readVarint(),
                        readIdentity(reader, type),
                        (type & ~STREAM_FLAG) == TRY_ACQUIRE_PREFIX,
                        reader.readVarintAsInt(),
                        reader.readVarint(),
                        readCandidates(reader, candidateLists));
            case TAKE_OVER -> new TakeOver(transactionId, reader.readVarint(), OwnerIdentity.readFrom(reader));
            case RELEASE -> new Release(transactionId, reader.readVarint());
            case REPLACE_KEYSPACES ->
                new LockCommand.ReplaceKeyspaces(
                        transactionId,
                        reader.readVarint(),
                        ImmutableMap.copyOf(
                                reader.readList(() -> Map.entry(reader.readVarintAsInt(), reader.readVarintAsInt()))));
            case CANCEL_WAIT -> new CancelWait(transactionId);
            case REVOKE -> new Revoke(transactionId, reader.readVarint(), reader.readConstant(SCOPES));
            default -> throw new IllegalArgumentException("Unknown lock command type " + type);
        };
    }
}
