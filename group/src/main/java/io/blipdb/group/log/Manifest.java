package io.blipdb.group.log;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.blipdb.group.log.LogRecovery.Verdict;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The root of a log on disk. Because it lists the segments, a missing file is damage and not a shorter log.
 *
 * @param fileIdentity the identity of the directory's marker file when the manifest was written
 * @param verdict the verdict of the last recovery, until the owner answers it by writing metadata
 * @param requiredSeqno the owner needs no entry below it to restart, so recovery verifies from here
 * @param syncedSeqno entries up to it were durable before the manifest was written
 */
record Manifest(
        long fileIdentity,
        Verdict verdict,
        long requiredSeqno,
        long syncedSeqno,
        long nextSegmentId,
        List<Segment> segments,
        Map<Long, Long> epochByStartSeqno,
        byte[] metadata) {

    byte[] encode() {
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        output.writeLong(fileIdentity);
        output.writeByte(verdict.ordinal());
        output.writeLong(requiredSeqno);
        output.writeLong(syncedSeqno);
        output.writeLong(nextSegmentId);
        output.writeInt(segments.size());
        for (Segment segment : segments) {
            output.writeLong(segment.id());
            output.writeInt(segment.fileNumber());
            output.writeLong(segment.firstSeqno());
            output.writeLong(segment.sizeBytes());
        }
        output.writeInt(epochByStartSeqno.size());
        epochByStartSeqno.forEach((startSeqno, epoch) -> {
            output.writeLong(startSeqno);
            output.writeLong(epoch);
        });
        output.write(metadata);
        return output.toByteArray();
    }

    /** Decodes {@code input}, whose checksum the caller has verified. */
    static Manifest decode(ByteBuffer input) {
        long fileIdentity = input.getLong();
        Verdict verdict = Verdict.values()[input.get()];
        long requiredSeqno = input.getLong();
        long syncedSeqno = input.getLong();
        long nextSegmentId = input.getLong();
        List<Segment> segments = new ArrayList<>();
        for (int remaining = input.getInt(); remaining > 0; remaining--) {
            segments.add(new Segment(input.getLong(), input.getInt(), input.getLong(), input.getLong()));
        }
        Map<Long, Long> epochs = new TreeMap<>();
        for (int remaining = input.getInt(); remaining > 0; remaining--) {
            epochs.put(input.getLong(), input.getLong());
        }
        byte[] metadata = new byte[input.remaining()];
        input.get(metadata);
        return new Manifest(
                fileIdentity, verdict, requiredSeqno, syncedSeqno, nextSegmentId, segments, epochs, metadata);
    }
}
