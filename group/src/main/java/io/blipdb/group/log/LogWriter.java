package io.blipdb.group.log;

import io.blipdb.group.log.LogRecovery.Verdict;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies mutations to the files. Segments are append-only: a restart, a truncation and a reset each start a new one,
 * so no stale record can follow a valid one. Every change other than an append is one atomic manifest write.
 */
final class LogWriter implements Closeable {
    private static final int MIN_SEGMENT_BYTES = 1 << 20;

    private final LogDirectory directory;
    private final LogOptions options;
    private final ManifestStore manifestStore;
    private final SegmentFilePool filePool;
    private final ByteBuffer buffer;
    private final long fileIdentity;
    private final EpochIndex epochs;
    private final List<Segment> segments;
    private final List<Segment> removedSegments = new ArrayList<>();
    private volatile List<Segment> publishedSegments = List.of();
    private SegmentAppender appender;
    private Verdict verdict;
    private byte[] metadata;
    private long requiredSeqno;
    private long nextSegmentId;

    LogWriter(
            LogDirectory directory,
            LogOptions options,
            LogExecutors executors,
            ManifestStore manifestStore,
            Manifest recovered)
            throws IOException {
        this.directory = directory;
        this.options = options;
        this.manifestStore = manifestStore;
        filePool = new SegmentFilePool(directory, executors, recovered.segments());
        buffer = ByteBuffer.allocateDirect(Math.min(MIN_SEGMENT_BYTES, options.segmentBytes()));
        fileIdentity = recovered.fileIdentity();
        epochs = new EpochIndex(recovered.epochByStartSeqno());
        segments = new ArrayList<>(recovered.segments());
        verdict = recovered.verdict();
        metadata = recovered.metadata();
        requiredSeqno = recovered.requiredSeqno();
        nextSegmentId = recovered.nextSegmentId();
        appender = addSegment(recovered.syncedSeqno() + 1);
        writeManifest();
    }

    /** Returns the segments of the durable manifest. Any thread may call it. */
    List<Segment> getSegments() {
        return publishedSegments;
    }

    void apply(Mutation mutation) throws IOException {
        switch (mutation) {
            case Mutation.Append(LogEntry entry) -> append(entry);
            case Mutation.TruncateAfter(long seqno) -> {
                epochs.truncateAfter(seqno);
                closeSegment();
                startSegment(seqno + 1);
            }
            case Mutation.SaveEntries request -> saveEntries(request);
            case Mutation.Reset(long seqno, long epoch) -> {
                epochs.reset(seqno, epoch);
                closeSegment();
                removedSegments.addAll(segments);
                segments.clear();
                startSegment(seqno + 1);
            }
            case Mutation.DiscardBefore(long seqno) -> discardBefore(seqno);
            case Mutation.SetRequiredSeqno(long seqno) -> requiredSeqno = seqno;
            case Mutation.WriteMetadata(byte[] newMetadata) -> {
                metadata = newMetadata;
                verdict = Verdict.INTACT;
                writeManifest();
            }
        }
    }

    void sync() throws IOException {
        appender.sync();
        // Sizes follow use, so an idle log stays small and a busy one soon has full-size segments.
        long spareBytes = Math.max(MIN_SEGMENT_BYTES, 8 * appender.getUsedBytes());
        // The spare file is filled while the second and third quarter of this segment are written.
        double fraction =
                2.0 * appender.getUsedBytes() / Math.max(1, segments.getLast().sizeBytes()) - 0.5;
        if (fraction >= 0) {
            filePool.prepareSpareFile(Math.min(spareBytes, options.segmentBytes()), Math.min(1, fraction));
        }
    }

    void writeSyncMarker() throws IOException {
        appender.writeSyncMarker();
    }

    @Override
    public void close() throws IOException {
        appender.close();
    }

    private void append(LogEntry entry) throws IOException {
        // Without a spare file the segment grows, which makes fsync slower but waits for nothing.
        if (!appender.hasRoomFor(entry)
                && (filePool.hasSpareFile() || appender.getUsedBytes() >= options.segmentBytes())) {
            closeSegment();
            startSegment(entry.seqno());
        }
        appender.append(entry);
        epochs.add(entry);
    }

    /** Writes the readable prefix of the range as a segment with id 0 that no manifest lists. */
    private void saveEntries(Mutation.SaveEntries request) throws IOException {
        var reader = new LogReader(directory, this::getSegments);
        try (var copy = new SegmentAppender(
                new Segment(0, 0, request.fromSeqno(), 0),
                directory.openFile(request.fileName()),
                ByteBuffer.allocate(buffer.capacity()))) {
            List<LogEntry> entries;
            do {
                entries = reader.read(copy.getLastSeqno() + 1, request.toSeqno() + 1, MIN_SEGMENT_BYTES)
                        .entries();
                for (LogEntry entry : entries) {
                    copy.append(entry);
                }
            } while (!entries.isEmpty() && copy.getLastSeqno() < request.toSeqno());
            copy.sync();
        }
        directory.sync();
    }

    private void discardBefore(long seqno) throws IOException {
        while (segments.size() > 1 && segments.get(1).firstSeqno() <= seqno) {
            removedSegments.add(segments.removeFirst());
        }
        epochs.discardBefore(segments.getFirst().firstSeqno() - 1);
        writeManifest();
    }

    private void closeSegment() throws IOException {
        appender.sync();
        appender.close();
        Segment last = segments.removeLast();
        long sizeBytes = Math.max(last.sizeBytes(), appender.getUsedBytes());
        segments.add(new Segment(last.id(), last.fileNumber(), last.firstSeqno(), sizeBytes));
    }

    private void startSegment(long firstSeqno) throws IOException {
        appender = addSegment(firstSeqno);
        writeManifest();
    }

    private SegmentAppender addSegment(long firstSeqno) throws IOException {
        while (!segments.isEmpty() && segments.getLast().firstSeqno() >= firstSeqno) {
            removedSegments.add(segments.removeLast());
        }
        requiredSeqno = Math.min(requiredSeqno, firstSeqno);
        int fileNumber = filePool.acquireFile();
        LogFile file = directory.openFile(Segment.formatFileName(fileNumber));
        Segment segment = new Segment(nextSegmentId++, fileNumber, firstSeqno, file.getSizeBytes());
        segments.add(segment);
        return new SegmentAppender(segment, file, buffer);
    }

    private void writeManifest() throws IOException {
        appender.sync();
        manifestStore.write(new Manifest(
                fileIdentity,
                verdict,
                requiredSeqno,
                appender.getLastSeqno(),
                nextSegmentId,
                segments,
                epochs.asMap(),
                metadata));
        publishedSegments = List.copyOf(segments);
        removedSegments.forEach(segment -> filePool.releaseFile(segment.fileNumber()));
        removedSegments.clear();
    }
}
