package io.blipdb.group.format;

import static com.google.common.base.Preconditions.checkArgument;
import java.util.Arrays;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/** Compresses whole frames with LZ4, so that the writesets of one batch share their key prefixes and row layouts. */
public final class FrameCompression {
    /** Takes the place of {@link Frame#VERSION}, and is followed by the original length and one LZ4 block. */
    private static final byte MARKER = -1;

    private static final int HEADER_BYTES = 1 + Integer.BYTES;
    /** Smaller frames occur only while the links are lightly used. */
    private static final int MIN_FRAME_BYTES = Integer.getInteger("lz4", Integer.MAX_VALUE);

    private static final int MAX_FRAME_BYTES = 1 << 20;
    private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
    private static final LZ4SafeDecompressor DECOMPRESSOR = LZ4Factory.fastestInstance().safeDecompressor();

    private FrameCompression() {}

    /** Returns {@code frame} itself unless compression makes it shorter. */
    public static byte[] compressFrame(byte[] frame) {
        if (frame.length < MIN_FRAME_BYTES || frame.length > MAX_FRAME_BYTES) {
            return frame;
        }
        byte[] target = new byte[HEADER_BYTES + COMPRESSOR.maxCompressedLength(frame.length)];
        ByteBuffer.wrap(target).put(MARKER).putInt(frame.length);
        int length = HEADER_BYTES + COMPRESSOR.compress(frame, 0, frame.length, target, HEADER_BYTES);
        return length < frame.length ? Arrays.copyOf(target, length) : frame;
    }

    /** Returns {@code source} itself unless it is compressed. */
    static ByteBuffer decompressFrame(ByteBuffer source) {
        if (!source.hasRemaining() || source.get(source.position()) != MARKER) {
            return source;
        }
        int length = source.position(source.position() + 1).getInt();
        checkArgument(length > 0 && length <= MAX_FRAME_BYTES, "compressed frame claims a length of %s bytes", length);
        byte[] block = new byte[source.remaining()];
        source.get(block);
        byte[] frame = new byte[length];
        try {
            return ByteBuffer.wrap(frame, 0, DECOMPRESSOR.decompress(block, frame));
        } catch (LZ4Exception exception) {
            throw new IllegalArgumentException("compressed frame is corrupt", exception);
        }
    }
}
