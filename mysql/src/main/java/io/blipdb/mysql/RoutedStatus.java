package io.blipdb.mysql;

import io.blipdb.sql.type.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * The part of a routed session's state that every request replaces.
 *
 * @param resumeOffset where the text of the next request continues, after commits that it made on another node
 * @param resumeSequenceId the id of the first packet of that continuation, or {@link CommandDispatcher#NO_CONTINUATION}
 * @param session a result of {@code SessionMigration.exportStatus}
 */
record RoutedStatus(int lastStatementId, int resumeOffset, int resumeSequenceId, byte[] session) {
    private static final int HEADER_BYTES = 2 * Integer.BYTES + Short.BYTES;

    static RoutedStatus decode(byte[] bytes) {
        ByteBuffer source = ByteBuffer.wrap(bytes);
        return new RoutedStatus(
                source.getInt(),
                source.getInt(),
                source.getShort(),
                Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length));
    }

    /** Encodes the session status that {@code exporter} appends. */
    static byte[] encode(int lastStatementId, int resumeOffset, int resumeSequenceId, Consumer<ByteWriter> exporter) {
        ByteWriter output = ByteWriter.getScratch(HEADER_BYTES);
        output.writeLong(lastStatementId, Integer.BYTES);
        output.writeLong(resumeOffset, Integer.BYTES);
        output.writeLong(resumeSequenceId, Short.BYTES);
        exporter.accept(output);
        return output.takeBytes();
    }
}
