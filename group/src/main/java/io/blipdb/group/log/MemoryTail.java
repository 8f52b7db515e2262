package io.blipdb.group.log;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The newest entries of a log, in a ring buffer indexed by seqno. */
final class MemoryTail {
    private @Nullable LogEntry[] ring = new LogEntry[64];
    private long firstSeqno;
    private long lastSeqno;
    private long sizeBytes;

    MemoryTail(long lastSeqno) {
        this.firstSeqno = lastSeqno + 1;
        this.lastSeqno = lastSeqno;
    }

    /** Includes the header, so that a byte limit also bounds the number of empty entries. */
    static int getSizeBytes(LogEntry entry) {
        return RecordFormat.HEADER_BYTES + entry.payload().length;
    }

    long getFirstSeqno() {
        return firstSeqno;
    }

    long getLastSeqno() {
        return lastSeqno;
    }

    @Nullable
    LogEntry get(long seqno) {
        return seqno < firstSeqno || seqno > lastSeqno ? null : ring[(int) seqno & (ring.length - 1)];
    }

    List<LogEntry> getRange(long fromSeqno, int maxBytes) {
        List<LogEntry> entries = new ArrayList<>();
        long rangeBytes = 0;
        for (long seqno = fromSeqno; seqno <= lastSeqno && (entries.isEmpty() || rangeBytes < maxBytes); seqno++) {
            entries.add(requireNonNull(get(seqno)));
            rangeBytes += getSizeBytes(entries.getLast());
        }
        return entries;
    }

    void append(LogEntry entry) {
        if (lastSeqno - firstSeqno + 1 == ring.length) {
            @Nullable LogEntry[] larger = new LogEntry[2 * ring.length];
            for (long seqno = firstSeqno; seqno <= lastSeqno; seqno++) {
                larger[(int) seqno & (larger.length - 1)] = get(seqno);
            }
            ring = larger;
        }
        ring[(int) ++lastSeqno & (ring.length - 1)] = entry;
        sizeBytes += getSizeBytes(entry);
    }

    void truncateAfter(long seqno) {
        while (lastSeqno > seqno && lastSeqno >= firstSeqno) {
            clearSlot(lastSeqno--);
        }
        lastSeqno = seqno;
        firstSeqno = Math.min(firstSeqno, seqno + 1);
    }

    void reset(long seqno) {
        evictEntries(lastSeqno, 0);
        lastSeqno = seqno;
        firstSeqno = seqno + 1;
    }

    /** Drops the oldest entries, none above {@code maxSeqno}, until at most {@code maxBytes} remain. */
    void evictEntries(long maxSeqno, long maxBytes) {
        while (sizeBytes > maxBytes && firstSeqno <= maxSeqno) {
            clearSlot(firstSeqno++);
        }
    }

    private void clearSlot(long seqno) {
        int index = (int) seqno & (ring.length - 1);
        sizeBytes -= getSizeBytes(requireNonNull(ring[index]));
        ring[index] = null;
    }
}
