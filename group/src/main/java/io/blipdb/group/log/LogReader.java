package io.blipdb.group.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Reads synced entries from the segments. Offsets are learned while scanning and kept for the segments in use, so the
 * writer maintains no index and the first read of a segment costs one sequential scan.
 */
final class LogReader {
    private static final int INDEX_INTERVAL_BYTES = 256 << 10;
    private static final int MAX_INDEXED_SEGMENT_COUNT = 32;

    /** If {@code entries} is empty, nothing is readable before {@code endSeqno}. */
    record Result(List<LogEntry> entries, long endSeqno) {}

    private final LogDirectory directory;
    private final Supplier<List<Segment>> segments;
    private final SequencedMap<Long, NavigableMap<Long, Long>> offsetsBySegmentId =
            new LinkedHashMap<>(16, 0.75f, true);

    LogReader(LogDirectory directory, Supplier<List<Segment>> segments) {
        this.directory = directory;
        this.segments = segments;
    }

    /** Reads entries of one segment, from {@code fromSeqno} and below {@code limitSeqno}. */
    synchronized Result read(long fromSeqno, long limitSeqno, int maxBytes) throws IOException {
        long endSeqno = limitSeqno;
        for (Segment segment : segments.get().reversed()) {
            if (segment.firstSeqno() <= fromSeqno) {
                return new Result(scanSegment(segment, fromSeqno, endSeqno, maxBytes), endSeqno);
            }
            endSeqno = Math.min(endSeqno, segment.firstSeqno());
        }
        return new Result(List.of(), endSeqno);
    }

    private List<LogEntry> scanSegment(Segment segment, long fromSeqno, long endSeqno, int maxBytes)
            throws IOException {
        NavigableMap<Long, Long> offsetBySeqno = getOffsets(segment);
        List<LogEntry> entries = new ArrayList<>();
        try (SegmentScanner scanner = new SegmentScanner(directory, segment)) {
            Map.Entry<Long, Long> start = offsetBySeqno.floorEntry(fromSeqno);
            if (start != null) {
                scanner.seekTo(start.getKey(), start.getValue());
            }
            long indexedOffset = scanner.getNextOffset();
            long sizeBytes = 0;
            LogEntry entry;
            while (scanner.getNextSeqno() < endSeqno
                    && (entries.isEmpty() || sizeBytes < maxBytes)
                    && (entry = scanner.readNextEntry()) != null) {
                if (entry.seqno() >= fromSeqno) {
                    entries.add(entry);
                    sizeBytes += MemoryTail.getSizeBytes(entry);
                }
                if (scanner.getNextOffset() - indexedOffset >= INDEX_INTERVAL_BYTES) {
                    indexedOffset = scanner.getNextOffset();
                    offsetBySeqno.put(scanner.getNextSeqno(), indexedOffset);
                }
            }
            offsetBySeqno.put(scanner.getNextSeqno(), scanner.getNextOffset());
        }
        return entries;
    }

    private NavigableMap<Long, Long> getOffsets(Segment segment) {
        if (offsetsBySegmentId.size() > MAX_INDEXED_SEGMENT_COUNT) {
            offsetsBySegmentId.pollFirstEntry();
        }
        return offsetsBySegmentId.computeIfAbsent(segment.id(), _ -> new TreeMap<>());
    }
}
