package io.blipdb.server.archive;

import io.blipdb.group.log.LogEntry;
import io.blipdb.group.log.RetentionStatus;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;

/** A message between members about the archives, from cluster version 5. */
sealed interface ArchiveMessage {
    int REPORT_TYPE = 1;
    int REQUEST_TYPE = 2;
    int REPLY_TYPE = 3;

    /** The sender's {@link ArchiveCoverage}, and what its log holds. */
    record Report(long coveredSeqno, Set<Integer> archiverIds, RetentionStatus log) implements ArchiveMessage {}

    /** Asks for the committed entries from {@code seqno} on. */
    record EntriesRequest(long seqno) implements ArchiveMessage {}

    /** {@code entries} start at the requested {@code seqno}. There are none if the sender lacks that entry. */
    record EntriesReply(long seqno, List<LogEntry> entries) implements ArchiveMessage {}

    default byte[] encode() {
        var writer = new BinaryWriter(32);
        switch (this) {
            case Report(long coveredSeqno, Set<Integer> archiverIds, RetentionStatus log) -> {
                writer.writeByte(REPORT_TYPE)
                        .writeVarint(coveredSeqno)
                        .writeList(archiverIds, id -> writer.writeVarint(id));
                writer.writeVarint(log.firstSeqno())
                        .writeVarint(log.writeLimitSeqno())
                        .writeVarint(log.lockLimitSeqno());
            }
            case EntriesRequest(long seqno) -> writer.writeByte(REQUEST_TYPE).writeVarint(seqno);
            case EntriesReply(long seqno, List<LogEntry> entries) ->
                writer.writeByte(REPLY_TYPE)
                        .writeVarint(seqno)
                        .writeList(entries, entry -> writer.writeArray(ArchiveLayout.encodeEntry(entry)));
        }
        return writer.toByteArray();
    }

    static ArchiveMessage decode(byte[] payload) {
        var reader = new BinaryReader(payload);
        int type = reader.readByte();
        return switch (type) {
            case REPORT_TYPE ->
                new Report(
                        reader.readVarint(),
                        Set.copyOf(reader.readList(reader::readVarintAsInt)),
                        new RetentionStatus(reader.readVarint(), reader.readVarint(), reader.readVarint()));
            case REQUEST_TYPE -> new EntriesRequest(reader.readVarint());
            case REPLY_TYPE ->
                new EntriesReply(
                        reader.readVarint(),
                        reader.readList(() -> ArchiveLayout.decodeEntry(ByteBuffer.wrap(reader.readArray()))));
            default -> throw new IllegalArgumentException("unknown archive message type " + type);
        };
    }
}
