package io.blipdb.router.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;

/**
 * Travels in a writeset, and replaces the response that the router misses if the node fails during that commit.
 *
 * @param requestIndex the number of responses that the stream had sent before this request
 * @param output everything that the request has answered up to and including the commit
 */
public record CommitOutcome(int requestIndex, Progress progress, byte[] output) {
    /** A router stores at most this much for one request; see {@link FrameType#PIN}. */
    public static final int MAX_STORED_BYTES = 2 << 20;

    public static CommitOutcome decode(byte[] bytes) {
        ByteBuf source = Unpooled.wrappedBuffer(bytes);
        return new CommitOutcome(source.readInt(), Progress.readFrom(source), ByteBufUtil.getBytes(source));
    }

    public byte[] encode() {
        ByteBuf target = Unpooled.wrappedBuffer(new byte[computeSizeBytes()]).clear();
        progress.writeTo(target.writeInt(requestIndex));
        return target.writeBytes(output).array();
    }

    private int computeSizeBytes() {
        return Integer.BYTES + progress.computeSizeBytes() + output.length;
    }
}
