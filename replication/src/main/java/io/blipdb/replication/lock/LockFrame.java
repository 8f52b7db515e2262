package io.blipdb.replication.lock;

import io.blipdb.replication.RowKey;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;
import io.blipdb.replication.lock.LockMessage.Acquire;
import io.blipdb.replication.lock.LockMessage.ConditionalGrant;
import io.blipdb.replication.lock.LockMessage.Contended;
import io.blipdb.replication.lock.LockMessage.LeasesRenewed;
import io.blipdb.replication.lock.LockMessage.Outcome;
import io.blipdb.replication.lock.LockMessage.Release;
import io.blipdb.replication.lock.LockMessage.RenewLeases;
import io.blipdb.replication.lock.LockMessage.Reply;
import io.blipdb.replication.lock.LockMessage.Request;
import io.blipdb.replication.lock.LockMessage.TryAcquire;
import java.util.List;

/** A batch of lock messages to one member, with the sender's applied seqno, and its encoding. */
record LockFrame(long appliedSeqno, List<LockMessage> messages) {
    private static final int FORMAT_VERSION = 1;
    private static final int ACQUIRE = 0;
    private static final int TRY_ACQUIRE = 1;
    private static final int REPLY = 2;
    private static final int RELEASE = 3;
    private static final int RENEW_LEASES = 4;
    private static final int LEASES_RENEWED = 5;
    private static final int CONTENDED = 6;
    private static final int CONDITIONAL_GRANT = 7;
    private static final List<Outcome> OUTCOMES = List.of(Outcome.values());

    byte[] encode() {
        var writer = new BinaryWriter(256).writeByte(FORMAT_VERSION).writeVarint(appliedSeqno);
        writer.writeList(messages, message -> writeMessage(writer, message));
        return writer.toByteArray();
    }

    static LockFrame decode(byte[] payload) {
        var reader = new BinaryReader(payload);
        reader.requireVersion("lock frame", FORMAT_VERSION);
        return new LockFrame(reader.readVarint(), reader.readList(() -> readMessage(reader)));
    }

    private static void writeMessage(BinaryWriter writer, LockMessage message) {
        switch (message) {
            case Acquire request ->
                writeRequest(writer, ACQUIRE, request).writeArray(request.key().bytes());
            case TryAcquire request -> {
                writeRequest(writer, TRY_ACQUIRE, request).writeVarint(request.rowCount());
                writer.writeVarint(request.sinceSeqno())
                        .writeList(request.keys(), key -> writer.writeArray(key.bytes()));
            }
            case Reply reply -> writeReply(writer.writeByte(REPLY), reply);
            case ConditionalGrant(long predecessorId, Reply grant) ->
                writeReply(writer.writeByte(CONDITIONAL_GRANT).writeLong(predecessorId), grant);
            case Release(long ownerId, long seqno) ->
                writer.writeByte(RELEASE).writeLong(ownerId).writeVarint(seqno);
            case RenewLeases(List<Long> ownerIds) ->
                writer.writeByte(RENEW_LEASES).writeList(ownerIds, writer::writeLong);
            case LeasesRenewed _ -> writer.writeByte(LEASES_RENEWED);
            case Contended(RowKey key) -> writer.writeByte(CONTENDED).writeArray(key.bytes());
        }
    }

    private static BinaryWriter writeRequest(BinaryWriter writer, int type, Request request) {
        writer.writeByte(type).writeLong(request.ownerId()).writeVarint(request.requestId());
        return writer.writeByte(request.mode().ordinal());
    }

    private static void writeReply(BinaryWriter writer, Reply reply) {
        writer.writeLong(reply.ownerId()).writeVarint(reply.requestId());
        writer.writeByte(reply.outcome().ordinal()).writeVarint(reply.seqno());
        writer.writeList(reply.grantedIndexes(), index -> writer.writeVarint(index));
    }

    private static Reply readReply(BinaryReader reader) {
        return new Reply(
                reader.readLong(),
                reader.readVarint(),
                reader.readConstant(OUTCOMES),
                reader.readVarint(),
                reader.readList(reader::readVarintAsInt));
    }

    private static LockMessage readMessage(BinaryReader reader) {
        int type = reader.readByte();
        return switch (type) {
            case ACQUIRE -> new Acquire(reader.readLong(), reader.readVarint(), readMode(reader), readKey(reader));
            case TRY_ACQUIRE ->
                new TryAcquire(
                        reader.readLong(),
                        reader.readVarint(),
                        readMode(reader),
                        reader.readVarintAsInt(),
                        reader.readVarint(),
                        reader.readList(() -> readKey(reader)));
            case REPLY -> readReply(reader);
            case CONDITIONAL_GRANT -> new ConditionalGrant(reader.readLong(), readReply(reader));
            case RELEASE -> new Release(reader.readLong(), reader.readVarint());
            case RENEW_LEASES -> new RenewLeases(reader.readList(reader::readLong));
            case LEASES_RENEWED -> new LeasesRenewed();
            case CONTENDED -> new Contended(readKey(reader));
            default -> throw new IllegalArgumentException("Unknown lock message type " + type);
        };
    }

    private static RowLockMode readMode(BinaryReader reader) {
        return reader.readConstant(RowLockMode.CONSTANTS);
    }

    private static RowKey readKey(BinaryReader reader) {
        return new RowKey(reader.readArray());
    }
}
