package io.blipdb.replication.verification;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.blipdb.group.Channel;
import io.blipdb.group.Group;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;

/** The messages of the ADMIN channel, and their encoding. */
sealed interface VerificationMessage {
    int FORMAT_VERSION = 1;

    long seqno();

    record RunningHash(long seqno, long hash) implements VerificationMessage {}

    record ChecksumRequest(long seqno) implements VerificationMessage {}

    /** {@code checksum} is empty while the member is still computing it. */
    record ChecksumReply(long seqno, String checksum) implements VerificationMessage {}

    default void sendTo(Group group, int memberId) {
        var writer = new BinaryWriter(64).writeByte(FORMAT_VERSION).writeVarint(seqno());
        switch (this) {
            case RunningHash(long _, long hash) -> writer.writeByte('H').writeLong(hash);
            case ChecksumRequest _ -> writer.writeByte('Q');
            case ChecksumReply(long _, String checksum) -> writer.writeByte('R').writeArray(checksum.getBytes(UTF_8));
        }
        group.send(memberId, Channel.ADMIN, writer.toByteArray());
    }

    static VerificationMessage decode(byte[] payload) {
        var reader = new BinaryReader(payload);
        reader.requireVersion("verification message", FORMAT_VERSION);
        long seqno = reader.readVarint();
        int type = reader.readByte();
        return switch (type) {
            case 'H' -> new RunningHash(seqno, reader.readLong());
            case 'Q' -> new ChecksumRequest(seqno);
            case 'R' -> new ChecksumReply(seqno, new String(reader.readArray(), UTF_8));
            default -> throw new IllegalArgumentException("Unknown verification message type " + type);
        };
    }
}
