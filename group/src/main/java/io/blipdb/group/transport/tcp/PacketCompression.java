package io.blipdb.group.transport.tcp;

import io.blipdb.group.transport.MalformedPacketException;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/**
 * Compresses the bodies of packets with LZ4, on the event loop of one member. A compressed packet is the body's length, the
 * header's length, the header and one block. See journal/peer-compression.md.
 */
final class PacketCompression {
    /** Marks the length prefix of a compressed packet. It needs a peer that supports cluster version 5. */
    static final int LENGTH_FLAG = Integer.MIN_VALUE;

    /** The two lengths. */
    static final int OVERHEAD_BYTES = Integer.BYTES + 1;

    /** Shorter bodies hold about one writeset, which repeats little, and occur while the links are lightly used. */
    private static final int MIN_BODY_BYTES = 2 << 10;

    /** Above any batch of fragments or entries. */
    private static final int MAX_BODY_BYTES = 512 << 10;

    private static final int MAX_HEADER_BYTES = 255;

    private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

    // All three are direct. A JNI call that pins a heap array waits while a collection is pending, which took up to 150
    // ms.
    private final ByteBuffer bodyBuffer = ByteBuffer.allocateDirect(MAX_BODY_BYTES);
    private final ByteBuffer blockBuffer =
            ByteBuffer.allocateDirect(LZ4.fastCompressor().maxCompressedLength(MAX_BODY_BYTES));
    private final ByteBuffer packetBuffer = ByteBuffer.allocateDirect(MAX_HEADER_BYTES + MAX_BODY_BYTES);
    private byte @Nullable [] lastBody;
    private byte @Nullable [] lastBlock;

    /** Returns the block for {@code body}, or null if it would save less than an eighth. */
    @SuppressWarnings("ReferenceEquality") // A multicast passes one array for all of its links.
    byte @Nullable [] compressBody(byte[] body) {
        if (body.length < MIN_BODY_BYTES || body.length > MAX_BODY_BYTES) {
            return null;
        }
        if (body != lastBody) {
            LZ4.fastCompressor().compress(bodyBuffer.clear().put(body).flip(), blockBuffer.clear());
            lastBody = body;
            lastBlock = null;
            if (blockBuffer.position() <= body.length - body.length / 8) {
                lastBlock = new byte[blockBuffer.position()];
                blockBuffer.get(0, lastBlock);
            }
        }
        return lastBlock;
    }

    /** Returns the header and the body of {@code compressed}, in a buffer that the next call overwrites. */
    ByteBuffer decompressPacket(ByteBuffer compressed) {
        if (compressed.remaining() < OVERHEAD_BYTES) {
            throw new MalformedPacketException("compressed packet has only " + compressed.remaining() + " bytes");
        }
        int bodyBytes = compressed.getInt();
        int headerBytes = Byte.toUnsignedInt(compressed.get());
        if (bodyBytes < 0 || bodyBytes > MAX_BODY_BYTES || headerBytes >= compressed.remaining()) {
            throw new MalformedPacketException("compressed packet has the invalid header length %d or body length %d"
                    .formatted(headerBytes, bodyBytes));
        }
        packetBuffer.clear().limit(headerBytes + bodyBytes).put(compressed.slice(compressed.position(), headerBytes));
        try {
            LZ4.safeDecompressor().decompress(compressed.position(compressed.position() + headerBytes), packetBuffer);
        } catch (LZ4Exception exception) {
            throw new MalformedPacketException("compressed packet is corrupt: " + exception.getMessage());
        }
        return packetBuffer.flip();
    }
}
