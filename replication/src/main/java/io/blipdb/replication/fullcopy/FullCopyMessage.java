package io.blipdb.replication.fullcopy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.blipdb.group.Channel;
import io.blipdb.group.Group;
import io.blipdb.replication.Keys;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;

/** The protocol of full copies and its encoding. The joiner pulls, and repeats any request that is not answered. */
sealed interface FullCopyMessage
        permits Manifest,
                FullCopyMessage.ManifestRequest,
                FullCopyMessage.ChunkRequest,
                FullCopyMessage.Chunk,
                FullCopyMessage.Finished,
                FullCopyMessage.UnknownCheckpoint,
                FullCopyMessage.Refusal {
    int FORMAT_VERSION = 1;
    int CHUNK_BYTES = 256 << 10;

    record ManifestRequest() implements FullCopyMessage {}

    /** Asks for CHUNK_BYTES at {@code offset}, or for the rest of the file. */
    record ChunkRequest(long checkpointId, int fileIndex, long offset) implements FullCopyMessage {}

    record Chunk(ChunkRequest request, long checksum, byte[] bytes) implements FullCopyMessage {
        static Chunk create(ChunkRequest request, byte[] bytes) {
            return new Chunk(request, Keys.hashKey(bytes), bytes);
        }

        boolean isIntact() {
            return checksum == Keys.hashKey(bytes);
        }
    }

    /** The joiner has no further use for the checkpoint. */
    record Finished(long checkpointId) implements FullCopyMessage {}

    /** The donor has restarted or ended the session. It may offer a new checkpoint. */
    record UnknownCheckpoint(long checkpointId) implements FullCopyMessage {}

    /** The donor offers no checkpoint. */
    record Refusal(String reason) implements FullCopyMessage {}

    default void sendTo(Group group, int memberId) {
        boolean isChunkTraffic = this instanceof ChunkRequest || this instanceof Chunk;
        group.send(memberId, isChunkTraffic ? Channel.FULL_COPY_CHUNKS : Channel.FULL_COPY, encode());
    }

    default byte[] encode() {
        var writer = new BinaryWriter(64).writeByte(FORMAT_VERSION);
        switch (this) {
            case ManifestRequest _ -> writer.writeByte('m');
            case Manifest manifest -> {
                writer.writeByte('M').writeLong(manifest.checkpointId()).writeByte(manifest.donorId());
                writer.writeVarint(manifest.seqno());
                writer.writeList(
                        manifest.files(),
                        file -> writer.writeArray(file.name().getBytes(UTF_8))
                                .writeVarint(file.sizeBytes())
                                .writeLong(file.fingerprint()));
            }
            case ChunkRequest request -> writeRequest(writer.writeByte('c'), request);
            case Chunk chunk -> {
                writeRequest(writer.writeByte('C'), chunk.request());
                writer.writeLong(chunk.checksum()).writeVarint(chunk.bytes().length);
                // Passing the bytes through the writer would copy them twice.
                return Bytes.concat(writer.toByteArray(), chunk.bytes());
            }
            case Finished(long checkpointId) -> writer.writeByte('F').writeLong(checkpointId);
            case UnknownCheckpoint(long checkpointId) -> writer.writeByte('U').writeLong(checkpointId);
            case Refusal(String reason) -> writer.writeByte('R').writeArray(reason.getBytes(UTF_8));
        }
        return writer.toByteArray();
    }

    static FullCopyMessage decode(byte[] payload) {
        var reader = new BinaryReader(payload);
        reader.requireVersion("full copy message", FORMAT_VERSION);
        int type = reader.readByte();
        return switch (type) {
            case 'm' -> new ManifestRequest();
            case 'M' ->
                new Manifest(
                        reader.readLong(),
                        reader.readByte(),
                        reader.readVarint(),
                        reader.readList(() -> readFile(reader)));
            case 'c' -> readRequest(reader);
            case 'C' -> new Chunk(readRequest(reader), reader.readLong(), reader.readArray());
            case 'F' -> new Finished(reader.readLong());
            case 'U' -> new UnknownCheckpoint(reader.readLong());
            case 'R' -> new Refusal(new String(reader.readArray(), UTF_8));
            default -> throw new IllegalArgumentException("Unknown full copy message type " + type);
        };
    }

    private static void writeRequest(BinaryWriter writer, ChunkRequest request) {
        writer.writeLong(request.checkpointId())
                .writeVarint(request.fileIndex())
                .writeVarint(request.offset());
    }

    private static ChunkRequest readRequest(BinaryReader reader) {
        return new ChunkRequest(reader.readLong(), reader.readVarintAsInt(), reader.readVarint());
    }

    private static Manifest.FileEntry readFile(BinaryReader reader) {
        return new Manifest.FileEntry(new String(reader.readArray(), UTF_8), reader.readVarint(), reader.readLong());
    }
}
