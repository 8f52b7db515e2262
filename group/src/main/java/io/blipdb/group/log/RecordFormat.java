package io.blipdb.group.log;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The layout and checksum of the records of one segment: checksum, payload length, seqno, epoch, synced seqno, payload,
 * padding.
 *
 * <p>The synced seqno is the last entry that was durable when the record was written. An unreadable record at or below
 * the synced seqno of a later record is therefore damage, not a torn write.
 */
final class RecordFormat {
    static final int HEADER_BYTES = 32;
    static final int ALIGNMENT_BYTES = 8;

    /** The length field of a record that holds no entry and only reports the synced seqno. */
    static final int SYNC_MARKER_LENGTH = -1;

    private final long segmentId;
    private final CRC32C checksum = new CRC32C();
    private final ByteBuffer fields = ByteBuffer.allocate(Long.BYTES + HEADER_BYTES);

    RecordFormat(long segmentId) {
        this.segmentId = segmentId;
    }

    static int getPaddingBytes(int payloadBytes) {
        return -payloadBytes & (ALIGNMENT_BYTES - 1);
    }

    int computeChecksum(int length, long seqno, long epoch, long syncedSeqno, byte[] payload) {
        fields.clear()
                .putLong(segmentId)
                .putInt(length)
                .putLong(seqno)
                .putLong(epoch)
                .putLong(syncedSeqno);
        checksum.reset();
        checksum.update(fields.flip());
        checksum.update(payload);
        return (int) checksum.getValue();
    }
}
