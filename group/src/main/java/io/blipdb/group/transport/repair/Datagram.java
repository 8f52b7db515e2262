package io.blipdb.group.transport.repair;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The content of a UDP packet, after the token of the connection that it belongs to. */
sealed interface Datagram {
    /** With all headers, a datagram fits IPv6's minimum MTU. */
    int MAX_SEGMENT_BYTES = 1200;

    int MAX_RANGE_COUNT = 64;

    /** The first byte of a {@link Segment}. That of a {@link Report} is the ordinal of its state. */
    int SEGMENT_TYPE = -1;

    /** How far TCP is behind the datagrams at a receiver. */
    enum TcpState {
        CURRENT,
        STALLED,
        /** So far behind that a new connection is better than waiting. */
        FAILED
    }

    void writeTo(ByteBuf output);

    /** A copy of the stream's bytes from {@code offset} on. */
    record Segment(long offset, byte[] bytes) implements Datagram {
        @Override
        public void writeTo(ByteBuf output) {
            output.writeByte(SEGMENT_TYPE).writeLong(offset).writeBytes(bytes);
        }
    }

    /** Acknowledges the stream up to {@code receivedOffset}, and asks for {@code missingRanges}. */
    record Report(TcpState tcpState, long receivedOffset, List<ByteRange> missingRanges) implements Datagram {
        @Override
        public void writeTo(ByteBuf output) {
            output.writeByte(tcpState.ordinal()).writeLong(receivedOffset);
            missingRanges.forEach(range -> output.writeLong(range.startOffset()).writeLong(range.endOffset()));
        }
    }

    /** Returns null if {@code input} is malformed. */
    static @Nullable Datagram readFrom(ByteBuf input) {
        if (!input.isReadable(1 + Long.BYTES)) {
            return null;
        }
        int type = input.readByte();
        long offset = input.readLong();
        if (type < SEGMENT_TYPE || type >= TcpState.values().length || input.readableBytes() > MAX_SEGMENT_BYTES) {
            return null;
        }
        if (type == SEGMENT_TYPE) {
            return new Segment(offset, ByteBufUtil.getBytes(input));
        }
        List<ByteRange> ranges = new ArrayList<>();
        while (input.isReadable(2 * Long.BYTES)) {
            ranges.add(new ByteRange(input.readLong(), input.readLong()));
        }
        return new Report(TcpState.values()[type], offset, ranges);
    }
}
