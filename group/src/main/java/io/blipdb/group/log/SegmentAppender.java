package io.blipdb.group.log;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Buffers records and writes them to the end of one segment. */
final class SegmentAppender implements Closeable {
    private static final int PAGE_BYTES = 4096;
    private static final byte[] ZEROS = new byte[PAGE_BYTES];
    private static final byte[] NO_PAYLOAD = {};

    private final LogFile file;
    private final RecordFormat format;
    private final ByteBuffer buffer;
    private final long preallocatedBytes;
    private long bufferOffset;
    private long lastSeqno;
    private long syncedSeqno;
    private long markedSeqno;

    SegmentAppender(Segment segment, LogFile file, ByteBuffer buffer) {
        this.file = file;
        this.buffer = buffer.clear();
        format = new RecordFormat(segment.id());
        preallocatedBytes = segment.sizeBytes();
        lastSeqno = segment.firstSeqno() - 1;
        syncedSeqno = lastSeqno;
        markedSeqno = lastSeqno;
    }

    long getLastSeqno() {
        return lastSeqno;
    }

    long getUsedBytes() {
        return bufferOffset + buffer.position();
    }

    boolean hasRoomFor(LogEntry entry) {
        return getUsedBytes() + entry.payload().length + 3 * RecordFormat.HEADER_BYTES <= preallocatedBytes;
    }

    void append(LogEntry entry) throws IOException {
        putRecord(entry.payload().length, entry.epoch(), entry.payload());
        lastSeqno++;
    }

    void sync() throws IOException {
        if (syncedSeqno < lastSeqno) {
            writeToPageEnd();
            file.sync();
            syncedSeqno = lastSeqno;
        }
    }

    /** Records, without another fsync, that all entries are durable. The next entry overwrites the marker. */
    void writeSyncMarker() throws IOException {
        if (markedSeqno < syncedSeqno && syncedSeqno == lastSeqno) {
            long markerOffset = bufferOffset;
            putRecord(RecordFormat.SYNC_MARKER_LENGTH, 0, NO_PAYLOAD);
            writeToPageEnd();
            bufferOffset = markerOffset;
            markedSeqno = syncedSeqno;
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void putRecord(int length, long epoch, byte[] payload) throws IOException {
        if (buffer.remaining() < RecordFormat.HEADER_BYTES) {
            writeBuffer();
        }
        long seqno = lastSeqno + 1;
        buffer.putInt(format.computeChecksum(length, seqno, epoch, syncedSeqno, payload));
        buffer.putInt(length).putLong(seqno).putLong(epoch).putLong(syncedSeqno);
        putBytes(payload, payload.length);
        putBytes(ZEROS, RecordFormat.getPaddingBytes(payload.length));
    }

    private void putBytes(byte[] bytes, int length) throws IOException {
        for (int offset = 0; offset < length; ) {
            if (!buffer.hasRemaining()) {
                writeBuffer();
            }
            int chunkBytes = Math.min(length - offset, buffer.remaining());
            buffer.put(bytes, offset, chunkBytes);
            offset += chunkBytes;
        }
    }

    /** Pads with zeros, since the kernel must read an uncached page from disk before it changes only a part of it. */
    private void writeToPageEnd() throws IOException {
        long endOffset = getUsedBytes();
        putBytes(ZEROS, Math.clamp(preallocatedBytes - endOffset, 0, (int) -endOffset & (PAGE_BYTES - 1)));
        writeBuffer();
        bufferOffset = endOffset;
    }

    private void writeBuffer() throws IOException {
        int length = buffer.position();
        file.write(bufferOffset, buffer.flip());
        bufferOffset += length;
        buffer.clear();
    }
}
