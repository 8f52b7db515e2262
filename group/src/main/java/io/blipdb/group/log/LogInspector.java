package io.blipdb.group.log;

import java.io.IOException;

/** Finds how far the log of a stopped member continues its store, without changing the log. */
public final class LogInspector {
    /** The position of an entry. */
    public record LogEnd(long epoch, long seqno) {}

    private LogInspector() {}

    /**
     * Returns the last entry that a start would keep, which is {@code resumePosition} if the log does not contain that.
     *
     * @param resumePosition the entry after which the store needs the log
     * @throws IOException also if entries are missing between the store and the rest of the log
     */
    public static LogEnd findLogEnd(LogDirectory directory, LogEnd resumePosition) throws IOException {
        Manifest stored = new ManifestStore(directory).read();
        if (stored == null || stored.segments().isEmpty()) {
            return resumePosition;
        }
        long nextSeqno = resumePosition.seqno() + 1;
        long firstSeqno = stored.segments().getFirst().firstSeqno();
        if (firstSeqno > nextSeqno) {
            throw new IOException(
                    "the store needs the log from seqno " + nextSeqno + ", but the log starts at seqno " + firstSeqno);
        }
        LogVerifier.Result result = LogVerifier.inspectLog(directory, stored, nextSeqno);
        long lastSeqno = result.manifest().syncedSeqno();
        if (Math.max(lastSeqno + 1, nextSeqno) < stored.requiredSeqno()) {
            throw new IOException("the store needs the log from seqno " + nextSeqno + ", but " + result.detail());
        }
        var epochs = new EpochIndex(result.manifest().epochByStartSeqno());
        return lastSeqno >= resumePosition.seqno() && epochs.getEpoch(resumePosition.seqno()) == resumePosition.epoch()
                ? new LogEnd(epochs.getEpoch(lastSeqno), lastSeqno)
                : resumePosition;
    }
}
