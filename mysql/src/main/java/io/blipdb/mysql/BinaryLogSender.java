package io.blipdb.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.blipdb.mysql.packet.PacketWriter;
import io.blipdb.mysql.packet.PayloadReader;
import io.blipdb.sql.binlog.DumpRequest;
import io.blipdb.sql.binlog.DumpTarget;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.BinaryLogAccess;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Answers one COM_BINLOG_DUMP or COM_BINLOG_DUMP_GTID, with one packet for each event. */
final class BinaryLogSender implements DumpTarget {
    private static final int NON_BLOCKING_FLAG = 1;
    private static final int TAGGED_FORMAT_SHIFT = 56;
    private static final int MAX_GTID_SET_BYTES = 1 << 20;

    private final ConnectionOutput output;
    /** A future for the wait in progress, since waiting on a lasting one would accumulate dependents. */
    private volatile CompletableFuture<?> pendingWrite = CompletableFuture.allOf();

    private volatile boolean isEnded;

    BinaryLogSender(ConnectionOutput output) {
        this.output = output;
    }

    void startAtPosition(PayloadReader command) {
        long offset = command.readInteger(4);
        long flags = command.readInteger(2);
        long serverId = command.readInteger(4);
        startDump(
                new DumpRequest.AtPosition(new String(command.readTerminatedBytes(), UTF_8), offset), flags, serverId);
    }

    /** As in MySQL, the command's file and position are ignored. */
    void startAfterGtids(PayloadReader command) {
        long flags = command.readInteger(2);
        long serverId = command.readInteger(4);
        command.skipBytes((int) command.readInteger(4));
        command.skipBytes(Long.BYTES);
        startDump(new DumpRequest.AfterGtids(decodeGtids(command.readBytes(command.readInteger(4)))), flags, serverId);
    }

    boolean isEnded() {
        return isEnded;
    }

    void cancelDump() {
        isEnded = true;
        pendingWrite.cancel(false);
    }

    @Override
    public void addEvent(byte[] event) {
        PacketWriter packets = output.getPackets();
        packets.startPacket();
        packets.writeByte(0);
        packets.writeBytes(event);
        packets.endPacket();
        if (output.isOutputFull()) {
            flushEvents();
        }
    }

    @Override
    public void flushEvents() {
        if (output.getPackets().getSizeBytes() > 0) {
            CompletableFuture<?> write = output.flushOutput();
            pendingWrite = write;
            checkOpen();
            write.handle((_, _) -> true).join();
            output.getPackets().releaseBuffer();
            checkOpen();
        }
    }

    @Override
    public void checkOpen() {
        if (isEnded) {
            throw new SqlException(ErrorCode.QUERY_INTERRUPTED);
        }
    }

    /** A consumer without a server id is a program that reads to the end. */
    private void startDump(DumpRequest.Start start, long flags, long serverId) {
        new BinaryLogAccess(output.getSession())
                .startDump(start, (flags & NON_BLOCKING_FLAG) == 0 && serverId != 0, this, this::finishDump);
    }

    private void finishDump(@Nullable SqlException error) {
        if (isEnded) {
            return;
        }
        isEnded = true;
        if (error != null) {
            output.finishWithError(error);
        } else {
            output.getResponses().writeEndOfResult(false);
            output.finishRequest();
        }
    }

    private static Map<UUID, RangeSet<Long>> decodeGtids(byte[] encoded) {
        var reader = new PayloadReader(encoded);
        long uuidCount = encoded.length == 0 ? 0 : reader.readInteger(8);
        if (uuidCount >>> TAGGED_FORMAT_SHIFT != 0 || encoded.length > MAX_GTID_SET_BYTES) {
            throw SqlException.unsupported("a consumer's GTID set with tags, or of more than 1 MiB");
        }
        Map<UUID, RangeSet<Long>> numbersByUuid = new HashMap<>();
        for (long index = 0; index < uuidCount; index++) {
            var uuid = new UUID(Long.reverseBytes(reader.readInteger(8)), Long.reverseBytes(reader.readInteger(8)));
            RangeSet<Long> numbers = numbersByUuid.computeIfAbsent(uuid, _ -> TreeRangeSet.create());
            for (long intervalCount = reader.readInteger(8); intervalCount > 0; intervalCount--) {
                long first = reader.readInteger(8);
                long end = reader.readInteger(8);
                if (first < 1 || end <= first) {
                    throw new SqlException(ErrorCode.MALFORMED_PACKET);
                }
                numbers.add(Range.closedOpen(first, end));
            }
        }
        return numbersByUuid;
    }
}
