package io.blipdb.group.log;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Entries with consecutive seqnos, plus one small metadata value.
 *
 * <p>One thread owns the log: it makes every call and runs every callback, and a callback never runs inside the call
 * that registered it. Only {@link #readBlocking} waits for the disk. A mutation is visible at once and becomes durable
 * in call order: a crash keeps a prefix of the mutations. A failed write stops the node and completes no callback.
 */
public interface Log {
    /** The largest {@link LogEntry#payload}. */
    int MAX_PAYLOAD_BYTES = 256 << 20;

    /** Returns what was found on disk at start. Every entry present at start is durable. */
    LogRecovery getRecovery();

    /** Returns the oldest retained seqno, or {@code getLastSeqno() + 1} if there are no entries. */
    long getFirstSeqno();

    /** Returns the newest seqno, durable or not; 0 in a new log. */
    long getLastSeqno();

    /** Returns the epoch of {@code seqno}, from {@code getFirstSeqno() - 1} to the last. Seqno 0 has epoch 0. */
    long getEpoch(long seqno);

    /** Returns the lowest seqno, at least {@code getFirstSeqno() - 1}, that has the same epoch as {@code seqno}. */
    long getEpochStartSeqno(long seqno);

    /** Appends {@code entry}, whose seqno must be {@code getLastSeqno() + 1}. */
    void append(LogEntry entry);

    /** Removes the entries after {@code seqno}, which must be at least {@code getFirstSeqno() - 1}. */
    void truncateAfter(long seqno);

    /** Copies an inclusive range of entries that were present at start to the file {@code fileName}, which the log never reads. */
    void saveEntries(long fromSeqno, long toSeqno, String fileName);

    /** Removes all entries and continues after a full copy at {@code seqno} and {@code epoch}. Keeps the metadata. */
    void reset(long seqno, long epoch);

    /** Replaces the metadata atomically. Costs two extra fsyncs: use it for promises and checkpoints, not per entry. */
    void writeMetadata(byte[] metadata);

    /** Replaces a second small value in the background. It is no mutation: {@link #sync} does not wait for it. */
    void writeHint(byte[] hint);

    /** Returns a value of {@link #writeHint} from before the start, usually the last one, or an empty array. */
    byte[] getRecoveredHint();

    /**
     * Starts writing all earlier mutations and runs {@code onDurable} once they are durable. Calls may overlap: they
     * share fsyncs and complete in order.
     */
    void sync(Runnable onDurable);

    /** Returns the size of the entries that are not yet durable. The caller bounds it by not appending. */
    long getUnsyncedBytes();

    /** Returns the entry if it is in the memory tail, which holds all unsynced entries and the newest synced ones. */
    @Nullable
    LogEntry getCached(long seqno);

    /** Lets the memory tail drop its synced entries up to {@code seqno}, even while it is within its budget. */
    void releaseCached(long seqno);

    /**
     * Reads consecutive entries from {@code fromSeqno}: at least one, and no more once {@code maxBytes} is reached. The
     * result matches the log at the time of the callback. It is empty only if {@code fromSeqno} is then outside the
     * log; an unreadable old entry moves {@link #getFirstSeqno} past itself.
     */
    void read(long fromSeqno, int maxBytes, Consumer<List<LogEntry>> onRead);

    /** Like {@link #read}, but waits for the disk. Only for rebuilding state at start, before any mutation. */
    List<LogEntry> readBlocking(long fromSeqno, int maxBytes);

    /**
     * Lets the log discard entries below {@code seqno} when it exceeds its disk budget. The caller passes the minimum
     * of the consumer's durable position and all pins; the value may decrease. Initially everything is retained.
     */
    void retainFrom(long seqno);

    /** Keeps the entries from {@code seqno} on beyond the disk budget, in at most half of what the log could occupy. */
    void retainForMembers(long seqno);
}
