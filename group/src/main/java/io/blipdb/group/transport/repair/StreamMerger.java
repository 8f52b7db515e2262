package io.blipdb.group.transport.repair;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Delivers each byte of a stream once and in order, from TCP or from a datagram, whichever has it first. */
final class StreamMerger {
    private static final int MAX_SEGMENT_COUNT = 2048;

    private final Consumer<ByteBuf> output;
    private final NavigableMap<Long, byte[]> segmentsByOffset = new TreeMap<>();
    private long tcpOffset;
    private long deliveredOffset;

    /** {@code output} releases the buffers that it gets. */
    StreamMerger(long initialOffset, Consumer<ByteBuf> output) {
        this.output = output;
        this.tcpOffset = initialOffset;
        this.deliveredOffset = initialOffset;
    }

    long getDeliveredOffset() {
        return deliveredOffset;
    }

    long getTcpLagBytes() {
        return deliveredOffset - tcpOffset;
    }

    /** Returns whether a datagram has brought bytes that TCP has not. */
    boolean isTcpBehind() {
        return deliveredOffset > tcpOffset || !segmentsByOffset.isEmpty();
    }

    void addTcpBytes(ByteBuf bytes) {
        long offset = tcpOffset;
        tcpOffset += bytes.readableBytes();
        deliverNewBytes(offset, bytes);
        deliverSegments();
    }

    void addSegment(Datagram.Segment segment) {
        long distanceBytes = segment.offset() - deliveredOffset;
        if (segment.offset() >= 0
                && distanceBytes < 2 * RepairSender.WINDOW_BYTES
                && (distanceBytes <= 0 || segmentsByOffset.size() < MAX_SEGMENT_COUNT)) {
            segmentsByOffset.merge(
                    segment.offset(),
                    segment.bytes(),
                    (first, second) -> first.length < second.length ? second : first);
            deliverSegments();
        }
    }

    /** Lists the gaps between segments, then everything after the last one if {@code includesTail} is set. */
    List<ByteRange> listMissingRanges(boolean includesTail) {
        List<ByteRange> ranges = new ArrayList<>();
        long offset = deliveredOffset;
        for (Map.Entry<Long, byte[]> segment : segmentsByOffset.entrySet()) {
            if (segment.getKey() > offset) {
                ranges.add(new ByteRange(offset, segment.getKey()));
            }
            offset = Math.max(offset, segment.getKey() + segment.getValue().length);
        }
        if (includesTail) {
            ranges.add(new ByteRange(offset, Long.MAX_VALUE));
        }
        return ranges.subList(0, Math.min(ranges.size(), Datagram.MAX_RANGE_COUNT));
    }

    private void deliverSegments() {
        while (!segmentsByOffset.isEmpty() && segmentsByOffset.firstKey() <= deliveredOffset) {
            Map.Entry<Long, byte[]> segment = segmentsByOffset.pollFirstEntry();
            deliverNewBytes(segment.getKey(), Unpooled.wrappedBuffer(segment.getValue()));
        }
    }

    private void deliverNewBytes(long offset, ByteBuf bytes) {
        long duplicateBytes = deliveredOffset - offset;
        if (duplicateBytes >= bytes.readableBytes()) {
            bytes.release();
            return;
        }
        deliveredOffset = offset + bytes.readableBytes();
        output.accept(bytes.skipBytes((int) duplicateBytes));
    }
}
