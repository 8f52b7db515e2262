package io.blipdb.group.log;

import static io.blipdb.group.log.RecordFormat.ALIGNMENT_BYTES;
import static io.blipdb.group.log.RecordFormat.HEADER_BYTES;
import static io.blipdb.group.log.RecordFormat.SYNC_MARKER_LENGTH;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads and verifies the records of one segment in order. It accepts any file content. */
final class SegmentScanner implements Closeable {
    private static final int WINDOW_BYTES = 256 << 10;

    private record VerifiedRecord(LogEntry entry, long syncedSeqno, boolean isSyncMarker) {}

    private final LogFile file;
    private final long fileBytes;
    private final RecordFormat format;
    private final ByteBuffer window;
    private long windowOffset;
    private long nextOffset;
    private long nextSeqno;

    /** Where the records start that no later record shows to have been synced. */
    private long unsyncedOffset;

    private long unsyncedSeqno;

    SegmentScanner(LogDirectory directory, Segment segment) throws IOException {
        this(directory.openFile(segment.getFileName()), segment);
    }

    SegmentScanner(LogFile file, Segment segment) throws IOException {
        this.file = file;
        fileBytes = file.getSizeBytes();
        format = new RecordFormat(segment.id());
        window = ByteBuffer.allocate((int) Math.min(fileBytes, WINDOW_BYTES)).limit(0);
        nextSeqno = segment.firstSeqno();
        unsyncedSeqno = nextSeqno;
    }

    long getNextSeqno() {
        return nextSeqno;
    }

    long getNextOffset() {
        return nextOffset;
    }

    /** Continues at a position that an earlier scan of the segment reported. */
    void seekTo(long seqno, long offset) {
        nextSeqno = seqno;
        nextOffset = offset;
    }

    /** Returns the next entry, or null at the first position that holds no valid one. */
    @Nullable
    LogEntry readNextEntry() throws IOException {
        VerifiedRecord record = readRecord(nextOffset, nextSeqno);
        if (record != null && record.syncedSeqno() == nextSeqno - 1) {
            unsyncedOffset = nextOffset;
            unsyncedSeqno = nextSeqno;
        }
        if (record == null || record.isSyncMarker()) {
            return null;
        }
        int payloadBytes = record.entry().payload().length;
        nextOffset += HEADER_BYTES + payloadBytes + RecordFormat.getPaddingBytes(payloadBytes);
        nextSeqno++;
        return record.entry();
    }

    boolean isAtEnd() {
        return nextOffset >= fileBytes;
    }

    /** Returns whether a later record proves that the entry at which reading stopped had been synced. */
    boolean wasNextEntrySynced() throws IOException {
        for (long offset = nextOffset + HEADER_BYTES; offset < fileBytes; offset += ALIGNMENT_BYTES) {
            VerifiedRecord record = readRecord(offset, nextSeqno + (offset - nextOffset) / HEADER_BYTES);
            if (record != null && record.syncedSeqno() >= nextSeqno) {
                return true;
            }
        }
        return false;
    }

    /**
     * Makes the entries that were read durable. An fsync alone is not enough: after a failed one, Linux keeps the pages
     * in its cache but marks them clean, so they can be read and are never written.
     */
    void rewriteUnsyncedEntries() throws IOException {
        long endOffset = nextOffset;
        for (long offset = unsyncedOffset; offset < endOffset; offset += window.capacity()) {
            file.read(offset, window.clear().limit((int) Math.min(window.capacity(), endOffset - offset)));
            file.write(offset, window.flip());
        }
        file.sync();
        // A page that was evicted since the first read has just been rewritten with the disk's old content.
        window.limit(0);
        seekTo(unsyncedSeqno, unsyncedOffset);
        while (nextOffset < endOffset) {
            if (readNextEntry() == null) {
                throw new IOException("log entry " + nextSeqno + " changed during recovery; restart the node");
            }
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private @Nullable VerifiedRecord readRecord(long offset, long maxSeqno) throws IOException {
        if (!moveWindowToHeader(offset)) {
            return null;
        }
        int checksum = window.getInt();
        int length = window.getInt();
        long seqno = window.getLong();
        long epoch = window.getLong();
        long syncedSeqno = window.getLong();
        long maxLength = Math.min(Log.MAX_PAYLOAD_BYTES, fileBytes - offset - HEADER_BYTES);
        if (seqno < nextSeqno || seqno > maxSeqno || length < SYNC_MARKER_LENGTH || length > maxLength) {
            return null;
        }
        byte[] payload = new byte[Math.max(length, 0)];
        int bufferedBytes = Math.min(payload.length, window.remaining());
        window.get(payload, 0, bufferedBytes);
        if (bufferedBytes < payload.length) {
            file.read(
                    offset + HEADER_BYTES + bufferedBytes,
                    ByteBuffer.wrap(payload).position(bufferedBytes));
        }
        if (checksum != format.computeChecksum(length, seqno, epoch, syncedSeqno, payload)) {
            return null;
        }
        return new VerifiedRecord(new LogEntry(seqno, epoch, payload), syncedSeqno, length == SYNC_MARKER_LENGTH);
    }

    private boolean moveWindowToHeader(long offset) throws IOException {
        if (offset + HEADER_BYTES > fileBytes) {
            return false;
        }
        if (offset < windowOffset || offset + HEADER_BYTES > windowOffset + window.limit()) {
            file.read(offset, window.clear());
            window.flip();
            windowOffset = offset;
        }
        return window.position((int) (offset - windowOffset)).remaining() >= HEADER_BYTES;
    }
}
