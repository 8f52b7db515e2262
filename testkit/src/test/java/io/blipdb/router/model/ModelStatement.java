package io.blipdb.router.model;

import io.blipdb.router.protocol.Fields;
import io.blipdb.router.protocol.Progress;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;

/** The statements of the on-sale, with their time on an event loop. The ordinal is the payload of a request. */
enum ModelStatement {
    READ(22_000, Progress.CLEARS_RECORD),
    BEGIN(10_000, Progress.CLEARS_RECORD),
    CLAIM(45_000, Progress.RECORDS_REQUEST | Progress.CAN_PROBE_WRITES),
    WRITE(30_000, Progress.RECORDS_REQUEST | Progress.CAN_PROBE_WRITES),
    COMMIT(45_000, Progress.CLEARS_RECORD);

    private static final List<ModelStatement> STATEMENTS = List.of(values());

    private final long workNanos;
    private final int flags;

    ModelStatement(long workNanos, int flags) {
        this.workNanos = workNanos;
        this.flags = flags;
    }

    static ModelStatement decodePacket(ByteBuf packet) {
        return STATEMENTS.get(packet.getByte(packet.readerIndex() + Integer.BYTES));
    }

    @SuppressWarnings("EnumOrdinal")
    ByteBuf encodePacket() {
        return Unpooled.wrappedBuffer(new byte[] {1, 0, 0, 0, (byte) ordinal()});
    }

    long getWorkNanos() {
        return workNanos;
    }

    void writeResponse(ByteBuf body) {
        new Progress(Progress.MOVABLE | flags, List.of(), Fields.NO_BYTES, Fields.NO_BYTES).writeTo(body);
        body.writeByte(0);
    }
}
