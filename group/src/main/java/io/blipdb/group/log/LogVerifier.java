package io.blipdb.group.log;

import io.blipdb.group.log.LogRecovery.Verdict;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Finds, at start, the valid prefix of a log and whether anything that had been synced is missing. */
final class LogVerifier {
    /** An empty file that is never written again, so its identity changes only when it is copied. */
    static final String IDENTITY_FILE_NAME = "identity";

    /** {@code manifest} has the new verdict, and the end of the valid prefix as its synced seqno. */
    record Result(Manifest manifest, String detail) {}

    private final LogDirectory directory;
    private final Manifest stored;
    private final EpochIndex epochs;
    private final boolean isReadOnly;
    private Verdict verdict;
    private String detail;
    private long lastSeqno;

    private LogVerifier(LogDirectory directory, Manifest stored, boolean isReadOnly) {
        this.isReadOnly = isReadOnly;
        this.directory = directory;
        this.stored = stored;
        epochs = new EpochIndex(stored.epochByStartSeqno());
        verdict = stored.verdict();
        detail = verdict == Verdict.INTACT ? "the log is intact" : "the log was " + verdict + " at an earlier start";
    }

    static Result verifyLog(LogDirectory directory, ManifestStore manifestStore) throws IOException {
        directory.openFile(IDENTITY_FILE_NAME).close();
        long fileIdentity = directory.getFileIdentity(IDENTITY_FILE_NAME);
        Manifest stored = manifestStore.read();
        if (stored == null) {
            return startWithoutManifest(directory, fileIdentity);
        }
        // A killed process may have left one copy stale, and files are reused on the basis of this one.
        directory.sync();
        manifestStore.write(stored);
        return new LogVerifier(directory, stored, false).verifySegments(fileIdentity, stored.requiredSeqno());
    }

    /** Verifies the entries from {@code firstSeqno} on, and those that a start would, without changing any. */
    static Result inspectLog(LogDirectory directory, Manifest stored, long firstSeqno) throws IOException {
        return new LogVerifier(directory, stored, true)
                .verifySegments(stored.fileIdentity(), Math.min(firstSeqno, stored.requiredSeqno()));
    }

    /** Deletes the segments, whose checksum salts are unknown and may be assigned again. */
    private static Result startWithoutManifest(LogDirectory directory, long fileIdentity) throws IOException {
        boolean hadData = false;
        for (String name : directory.listFiles()) {
            if (name.startsWith(Segment.FILE_PREFIX)) {
                try (LogFile file = directory.openFile(name)) {
                    hadData |= file.getSizeBytes() > 0;
                }
                directory.deleteFile(name);
            }
        }
        directory.sync();
        Verdict verdict = hadData ? Verdict.DAMAGED : Verdict.EMPTY;
        long firstSegmentId = fileIdentity;
        return new Result(
                new Manifest(fileIdentity, verdict, 0, 0, firstSegmentId, List.of(), Map.of(0L, 0L), new byte[0]),
                hadData ? "both copies of the log manifest are unreadable" : "the log is empty");
    }

    private Result verifySegments(long fileIdentity, long firstSeqno) throws IOException {
        if (verdict == Verdict.INTACT && fileIdentity != stored.fileIdentity()) {
            verdict = Verdict.RESTORED_COPY;
            detail = "the log files were copied or restored since they were last written";
        }
        List<Segment> segments = stored.segments();
        for (int index = 0; index < segments.size(); index++) {
            long endSeqno =
                    index + 1 < segments.size() ? segments.get(index + 1).firstSeqno() : Long.MAX_VALUE;
            if (endSeqno > firstSeqno && !scanSegment(segments.get(index), endSeqno)) {
                verdict = Verdict.DAMAGED;
                detail = "synced log entry " + (lastSeqno + 1) + " in "
                        + segments.get(index).getFileName() + " is missing or has a bad checksum";
                break;
            }
        }
        return new Result(
                new Manifest(
                        fileIdentity,
                        verdict,
                        stored.requiredSeqno(),
                        lastSeqno,
                        stored.nextSegmentId(),
                        segments,
                        epochs.asMap(),
                        stored.metadata()),
                detail);
    }

    /** Returns whether the segment holds all of its synced entries. The last segment has no {@code endSeqno}. */
    private boolean scanSegment(Segment segment, long endSeqno) throws IOException {
        epochs.truncateAfter(segment.firstSeqno() - 1);
        try (SegmentScanner scanner = new SegmentScanner(directory, segment)) {
            LogEntry entry;
            while (scanner.getNextSeqno() < endSeqno && (entry = scanner.readNextEntry()) != null) {
                epochs.add(entry);
            }
            lastSeqno = scanner.getNextSeqno() - 1;
            if (endSeqno == Long.MAX_VALUE && !isReadOnly) {
                scanner.rewriteUnsyncedEntries();
            }
            return endSeqno == Long.MAX_VALUE
                    ? lastSeqno >= stored.syncedSeqno() && !scanner.wasNextEntrySynced()
                    : lastSeqno + 1 == endSeqno;
        }
    }
}
