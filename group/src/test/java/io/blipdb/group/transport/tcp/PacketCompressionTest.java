package io.blipdb.group.transport.tcp;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.blipdb.group.transport.MalformedPacketException;
import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacketCompressionTest {
    private static final byte[] HEADER = {7, 8, 9};
    private static final byte[] BODY = "seat 17, row 4; ".repeat(500).getBytes(US_ASCII);

    private final PacketCompression compression = new PacketCompression();

    @Test
    void packetIsRestoredWithItsHeader() {
        assertThat(compression.decompressPacket(createPacket(BODY.length, HEADER.length)))
                .isEqualTo(ByteBuffer.wrap(Bytes.concat(HEADER, BODY)));
    }

    /** JNI pins a heap buffer, for which it waits while a collection is pending. */
    @Test
    void packetIsRestoredOutsideTheHeap() {
        assertThat(compression
                        .decompressPacket(createPacket(BODY.length, HEADER.length))
                        .isDirect())
                .isTrue();
    }

    @Test
    void multicastIsCompressedOnce() {
        assertThat(compression.compressBody(BODY)).isNotNull().isSameAs(compression.compressBody(BODY));
    }

    @Test
    void incompressibleBodyDoesNotGetTheBlockOfTheOneBefore() {
        byte[] body = new byte[BODY.length];
        new Random(1).nextBytes(body);

        assertThat(compression.compressBody(BODY)).isNotNull();
        assertThat(compression.compressBody(body)).isNull();
        assertThat(compression.compressBody(body)).isNull();
    }

    @ParameterizedTest
    @CsvSource({"-1, 3", "2147483647, 3", "100, 3", "8000, -1", "8000, 127", "8000, 5"})
    void packetWithAWrongLengthIsRefused(int bodyBytes, int headerBytes) {
        assertThatThrownBy(() -> compression.decompressPacket(createPacket(bodyBytes, headerBytes)))
                .isInstanceOf(MalformedPacketException.class);
    }

    private ByteBuffer createPacket(int bodyBytes, int headerBytes) {
        return ByteBuffer.allocateDirect(BODY.length)
                .putInt(bodyBytes)
                .put((byte) headerBytes)
                .put(HEADER)
                .put(requireNonNull(compression.compressBody(BODY)))
                .flip();
    }
}
