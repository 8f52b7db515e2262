package io.blipdb.group.log;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Log} in segment files. This class holds the owner thread's state; {@link LogWriter} holds the disk's. */
public final class SegmentedLog implements Log, Closeable {

    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentedLog.class);

    private record PendingSync(long lastSeqno, long appendedBytes, long truncationCount, Runnable onDurable) {}

    private final LogOptions options;
    private final LogExecutors executors;
    private final LogRecovery recovery;
    private final LogWriter writer;
    private final HintStore hintStore;
    private final GroupCommitter committer;
    private final LogReader reader;
    private final EpochIndex epochs;
    private final MemoryTail tail;
    private final RetentionPolicy retention;
    private final Queue<PendingSync> pendingSyncs = new ArrayDeque<>();
    private List<Mutation> mutations = new ArrayList<>();
    private List<Segment> checkedSegments = List.of();

    private long firstSeqno;
    private long retainedSeqno;
    private long releasedSeqno;

    /** The highest {@link #retainedSeqno} so far. Lower values are pins for peers, which this member can do without. */
    private long requiredSeqno;

    private long appendedBytes;
    private long syncedBytes;

    /** Invalidates the reads and syncs that were in flight when seqnos were reassigned. */
    private long truncationCount;

    private SegmentedLog(LogDirectory directory, LogOptions options, LogExecutors executors) throws IOException {
        this.options = options;
        this.executors = executors;
        retention = new RetentionPolicy(options);
        hintStore = new HintStore(directory, executors);
        ManifestStore manifestStore = new ManifestStore(directory);
        LogVerifier.Result verified = LogVerifier.verifyLog(directory, manifestStore);
        Manifest manifest = verified.manifest();
        recovery = new LogRecovery(manifest.verdict(), manifest.metadata(), verified.detail());
        writer = new LogWriter(directory, options, executors, manifestStore, manifest);
        reader = new LogReader(directory, writer::getSegments);
        epochs = new EpochIndex(manifest.epochByStartSeqno());
        tail = new MemoryTail(manifest.syncedSeqno());
        firstSeqno = writer.getSegments().getFirst().firstSeqno();
        requiredSeqno = Math.min(manifest.requiredSeqno(), manifest.syncedSeqno() + 1);
        committer = new GroupCommitter(directory, writer, executors, this::completeSyncs);
    }

    /** Recovers or creates the log in {@code directory}, on the calling thread. */
    public static SegmentedLog open(LogDirectory directory, LogOptions options, LogExecutors executors)
            throws IOException {
        return new SegmentedLog(directory, options, executors);
    }

    @Override
    public LogRecovery getRecovery() {
        return recovery;
    }

    @Override
    public long getFirstSeqno() {
        return firstSeqno;
    }

    @Override
    public long getLastSeqno() {
        return tail.getLastSeqno();
    }

    @Override
    public long getEpoch(long seqno) {
        checkSeqno(seqno);
        return epochs.getEpoch(seqno);
    }

    @Override
    public long getEpochStartSeqno(long seqno) {
        checkSeqno(seqno);
        return Math.max(firstSeqno - 1, epochs.getStartSeqno(seqno));
    }

    @Override
    public void append(LogEntry entry) {
        checkArgument(
                entry.seqno() == getLastSeqno() + 1, "seqno %s does not follow %s", entry.seqno(), getLastSeqno());
        checkArgument(entry.payload().length <= MAX_PAYLOAD_BYTES, "payload exceeds %s bytes", MAX_PAYLOAD_BYTES);
        tail.append(entry);
        epochs.add(entry);
        appendedBytes += MemoryTail.getSizeBytes(entry);
        mutations.add(new Mutation.Append(entry));
    }

    @Override
    public void truncateAfter(long seqno) {
        checkSeqno(seqno);
        if (seqno < getLastSeqno()) {
            tail.truncateAfter(seqno);
            epochs.truncateAfter(seqno);
            requiredSeqno = Math.min(requiredSeqno, seqno + 1);
            truncationCount++;
            mutations.add(new Mutation.TruncateAfter(seqno));
        }
    }

    @Override
    public void saveEntries(long fromSeqno, long toSeqno, String fileName) {
        mutations.add(new Mutation.SaveEntries(fromSeqno, toSeqno, fileName));
    }

    @Override
    public void reset(long seqno, long epoch) {
        tail.reset(seqno);
        epochs.reset(seqno, epoch);
        firstSeqno = seqno + 1;
        requiredSeqno = Math.min(requiredSeqno, firstSeqno);
        truncationCount++;
        mutations.add(new Mutation.Reset(seqno, epoch));
    }

    @Override
    public void writeMetadata(byte[] metadata) {
        mutations.add(new Mutation.WriteMetadata(metadata));
    }

    @Override
    public void writeHint(byte[] hint) {
        hintStore.submitHint(hint);
    }

    @Override
    public byte[] getRecoveredHint() {
        return hintStore.getRecoveredHint();
    }

    @Override
    public void sync(Runnable onDurable) {
        pendingSyncs.add(new PendingSync(getLastSeqno(), appendedBytes, truncationCount, onDurable));
        committer.submit(mutations);
        mutations = new ArrayList<>();
    }

    @Override
    public long getUnsyncedBytes() {
        return appendedBytes - syncedBytes;
    }

    @Override
    public @Nullable LogEntry getCached(long seqno) {
        return seqno < firstSeqno ? null : tail.get(seqno);
    }

    @Override
    public void releaseCached(long seqno) {
        releasedSeqno = seqno;
    }

    @Override
    public void read(long fromSeqno, int maxBytes, Consumer<List<LogEntry>> onRead) {
        executors.owner().execute(() -> {
            if (isOnlyOnDisk(fromSeqno)) {
                startDiskRead(fromSeqno, maxBytes, onRead);
            } else {
                onRead.accept(readFromMemory(fromSeqno, maxBytes));
            }
        });
    }

    @Override
    public List<LogEntry> readBlocking(long fromSeqno, int maxBytes) {
        try {
            return isOnlyOnDisk(fromSeqno)
                    ? finishDiskRead(fromSeqno, reader.read(fromSeqno, tail.getFirstSeqno(), maxBytes))
                    : readFromMemory(fromSeqno, maxBytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void retainFrom(long seqno) {
        retainedSeqno = Math.min(seqno, getLastSeqno() + 1);
        checkedSegments = List.of();
        if (retainedSeqno > requiredSeqno) {
            requiredSeqno = retainedSeqno;
            mutations.add(new Mutation.SetRequiredSeqno(requiredSeqno));
        }
    }

    /** Lowers the disk budget to a quarter of what the log could occupy, so that old entries never fill the volume. */
    public void reportFreeSpace(long freeBytes) {
        retention.setCapacityBytes(getSizeBytes() + freeBytes);
        checkedSegments = List.of();
    }

    /** Keeps the entries from {@code seqno} on beyond the configured budget, as far as the free space allows. */
    public void retainBacklog(long seqno) {
        retention.setBacklogSeqno(seqno);
        checkedSegments = List.of();
    }

    @Override
    public void retainForMembers(long seqno) {
        retention.setMemberSeqno(seqno);
        checkedSegments = List.of();
    }

    /** Keeps the entries from {@code seqno} on at any size. The caller must stop writes when the result says so. */
    public RetentionStatus retainUnarchived(long seqno) {
        retention.setUnarchivedSeqno(seqno);
        checkedSegments = List.of();
        List<Segment> segments = writer.getSegments();
        return new RetentionStatus(
                firstSeqno, retention.updateWriteLimitSeqno(segments), retention.findBacklogLimitSeqno(segments, 2));
    }

    /** Returns the disk space of the segments in use. Any thread may call it. */
    public long getSizeBytes() {
        return RetentionPolicy.sumBytes(writer.getSegments());
    }

    /** Closes the open file. The executors must have stopped. */
    @Override
    public void close() throws IOException {
        try (hintStore) {
            writer.close();
        }
    }

    private void checkSeqno(long seqno) {
        if (seqno < firstSeqno - 1 || seqno > getLastSeqno()) {
            throw new IllegalArgumentException(
                    "seqno " + seqno + " is outside " + (firstSeqno - 1) + ".." + getLastSeqno());
        }
    }

    private boolean isOnlyOnDisk(long seqno) {
        return seqno >= firstSeqno && seqno < tail.getFirstSeqno();
    }

    private List<LogEntry> readFromMemory(long fromSeqno, int maxBytes) {
        return fromSeqno < firstSeqno ? List.of() : tail.getRange(fromSeqno, maxBytes);
    }

    private void startDiskRead(long fromSeqno, int maxBytes, Consumer<List<LogEntry>> onRead) {
        long limitSeqno = tail.getFirstSeqno();
        long initialTruncationCount = truncationCount;
        executors.reader().execute(() -> {
            try {
                LogReader.Result result = reader.read(fromSeqno, limitSeqno, maxBytes);
                executors.owner().execute(() -> {
                    if (truncationCount == initialTruncationCount && fromSeqno >= firstSeqno) {
                        onRead.accept(finishDiskRead(fromSeqno, result));
                    } else {
                        read(fromSeqno, maxBytes, onRead);
                    }
                });
            } catch (IOException | RuntimeException e) {
                executors.onFailure().accept(e);
            }
        });
    }

    private List<LogEntry> finishDiskRead(long fromSeqno, LogReader.Result result) {
        if (result.entries().isEmpty()) {
            if (result.endSeqno() > requiredSeqno) {
                executors
                        .onFailure()
                        .accept(new IOException("log entry " + fromSeqno
                                + " has a bad checksum; restart the node to repair it from its peers"));
            } else {
                LOGGER.warn(
                        "Log entry {} has a bad checksum; discarding the entries before {}, which are already applied",
                        fromSeqno,
                        result.endSeqno());
                mutations.add(new Mutation.DiscardBefore(result.endSeqno()));
            }
            firstSeqno = result.endSeqno();
        }
        return result.entries();
    }

    private void completeSyncs(int syncCount) {
        for (int index = 0; index < syncCount; index++) {
            PendingSync sync = pendingSyncs.remove();
            syncedBytes = sync.appendedBytes();
            if (sync.truncationCount() == truncationCount) {
                tail.evictEntries(sync.lastSeqno(), options.memoryTailBytes());
                tail.evictEntries(Math.min(sync.lastSeqno(), releasedSeqno), 0);
                enforceRetention();
            }
            sync.onDurable().run();
        }
    }

    private void enforceRetention() {
        List<Segment> segments = writer.getSegments();
        if (segments.equals(checkedSegments)) {
            return;
        }
        checkedSegments = segments;
        long keptSeqno = retention.findFirstSeqno(segments, Math.min(retainedSeqno, requiredSeqno));
        if (keptSeqno > firstSeqno) {
            firstSeqno = keptSeqno;
            epochs.discardBefore(firstSeqno - 1);
            mutations.add(new Mutation.DiscardBefore(firstSeqno));
        }
    }
}
