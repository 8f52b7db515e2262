package io.blipdb.mysql.statement;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.blipdb.mysql.packet.PacketWriter;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.MemoryAccount;
import io.blipdb.sql.executor.spill.SpillFile;
import io.blipdb.sql.session.SqlEngine;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** The row packets of a result that its client fetches in parts. All chunks but the last are in a temporary file. Thread-safe. */
public final class ResultCursor {
    /** The file's buffers, and the first and last chunk of rows. */
    private static final int MEMORY_BYTES = 640 << 10;

    private static final int EMPTY_BYTES = 1 << 10;

    /** Consecutive whole rows. */
    public record Rows(byte[] packets, long rowCount, boolean isLast) {}

    private final SqlEngine engine;
    private final MemoryAccount memory;
    private boolean hasFileMemory;
    private @Nullable SpillFile file;
    private @Nullable Iterator<@Nullable Object[]> chunks;
    private volatile byte @Nullable [] lastChunk;
    private byte[] chunk = {};
    private int chunkOffset;
    private volatile boolean isOpen = true;

    private ResultCursor(SqlEngine engine, MemoryAccount memory, boolean hasFileMemory) {
        this.engine = engine;
        this.memory = memory;
        this.hasFileMemory = hasFileMemory;
    }

    /**
     * Returns null if the node's statements have no memory to spare.
     *
     * @param isLarge whether the result is known to need the file. Otherwise its statement may still wait for locks.
     */
    public static @Nullable ResultCursor tryOpen(SqlEngine engine, boolean isLarge) {
        var memory = new MemoryAccount();
        return memory.tryReserve(isLarge ? MEMORY_BYTES : EMPTY_BYTES)
                ? new ResultCursor(engine, memory, isLarge)
                : null;
    }

    public boolean isOpen() {
        return isOpen;
    }

    /** Blocks. */
    public synchronized void appendChunk(byte[] packets) {
        checkOpen();
        if (!hasFileMemory) {
            hasFileMemory = true;
            memory.reserve(MEMORY_BYTES);
        }
        if (file == null) {
            file = engine.createSpillFile();
        }
        file.appendRow(new Object[] {packets});
    }

    /** Ends the result. No chunk is being appended or read, so it does not block. */
    public synchronized void setLastChunk(byte[] packets) {
        lastChunk = packets;
        try {
            memory.reserve(hasFileMemory || !isOpen ? 0 : packets.length);
        } catch (SqlException _) {
            // The statement may have committed. The rows are charged all the same, so no further cursor opens.
        }
    }

    /** Blocks, and returns at most {@code maxRowCount} rows of one chunk. */
    public synchronized Rows readRows(long maxRowCount) {
        checkOpen();
        if (chunks == null) {
            chunks = file == null ? Collections.emptyIterator() : file.readRows(0, file.getSizeBytes());
        }
        if (chunkOffset == chunk.length && chunks.hasNext()) {
            chunk = (byte[]) requireNonNull(chunks.next()[0]);
            chunkOffset = 0;
        } else if (chunkOffset == chunk.length) {
            chunk = requireNonNull(lastChunk);
            chunkOffset = 0;
            lastChunk = null;
        }
        int startOffset = chunkOffset;
        long rowCount = 0;
        while (rowCount < maxRowCount && chunkOffset < chunk.length) {
            int payloadBytes =
                    Ints.fromBytes((byte) 0, chunk[chunkOffset + 2], chunk[chunkOffset + 1], chunk[chunkOffset]);
            chunkOffset += PacketWriter.HEADER_BYTES + payloadBytes;
            rowCount += payloadBytes < PacketWriter.MAX_PAYLOAD_BYTES ? 1 : 0;
        }
        return new Rows(
                Arrays.copyOfRange(chunk, startOffset, chunkOffset),
                rowCount,
                lastChunk == null && chunkOffset == chunk.length);
    }

    /** Does not block. */
    public void close() {
        if (isOpen) {
            isOpen = false;
            Thread.startVirtualThread(this::releaseResources);
        }
    }

    private synchronized void releaseResources() {
        memory.reset();
        chunk = new byte[0];
        lastChunk = null;
        if (file != null) {
            file.close();
            file = null;
        }
    }

    private void checkOpen() {
        if (!isOpen) {
            throw new SqlException(ErrorCode.QUERY_INTERRUPTED);
        }
    }
}
