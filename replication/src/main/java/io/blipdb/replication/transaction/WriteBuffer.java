package io.blipdb.replication.transaction;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.Keys;
import io.blipdb.replication.RowKey;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.GuardedDelta;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The uncommitted writes of a transaction. Replaced writes are kept, so that a count of writes identifies an earlier
 * state, both for a savepoint and for a cursor that must not see later writes.
 */
final class WriteBuffer {
    /** Leaves room for the keys and index entries of 128 MiB of rows, and is half of the group's message limit. */
    static final long MAX_ENCODED_BYTES = 256 << 20;

    static final int MAX_KEY_BYTES = 32 << 10;

    private static final int OBJECT_OVERHEAD_BYTES = 128;

    /** Shared by the transactions that have not written yet, which are most. */
    static final WriteBuffer EMPTY = new WriteBuffer();

    private static final int INITIAL_CAPACITY = 16;
    private final Map<RowKey, Write> latestWrites = LinkedHashMap.newLinkedHashMap(INITIAL_CAPACITY);
    private final List<Write> history = new ArrayList<>(INITIAL_CAPACITY);
    private final List<Write> rangeDeletions = new ArrayList<>();
    private long encodedBytes;
    private boolean hasRemovedWrite;

    /** The keys of the first {@code sortedCount} writes. Only a scan needs order, so only a scan pays for it. */
    private final NavigableSet<byte[]> sortedKeys = new TreeSet<>(Arrays::compareUnsigned);

    private int sortedCount;

    boolean hasRangeDeletions() {
        return !rangeDeletions.isEmpty();
    }

    int getWriteCount() {
        return history.size();
    }

    long getEncodedBytes() {
        return encodedBytes;
    }

    long estimateHeapBytes() {
        return encodedBytes + (long) OBJECT_OVERHEAD_BYTES * history.size();
    }

    void addWrite(Access access, byte @Nullable [] value, @Nullable GuardedDelta delta) {
        var key = new RowKey(access.key());
        Write previous = access.end() == null ? latestWrites.get(key) : null;
        var write = new Write(history.size(), mergeAccess(access, previous), value, delta, previous);
        checkLimits(write);
        if (access.end() == null) {
            latestWrites.put(key, write);
        } else {
            rangeDeletions.add(write);
        }
        history.add(write);
        encodedBytes += write.estimateEncodedBytes();
    }

    Write removeLastWrite() {
        Write write = history.removeLast();
        hasRemovedWrite = true;
        sortedCount = Math.min(sortedCount, history.size());
        encodedBytes -= write.estimateEncodedBytes();
        if (write.access().end() != null) {
            rangeDeletions.removeLast();
        } else if (write.previous() == null) {
            latestWrites.remove(new RowKey(write.access().key()));
            sortedKeys.remove(write.access().key());
        } else {
            latestWrites.put(new RowKey(write.access().key()), write.previous());
        }
        return write;
    }

    /** Returns the write or range deletion that determines the value of {@code key}, or null if the snapshot does. */
    @Nullable
    Write findWrite(byte[] key) {
        return findWrite(key, history.size());
    }

    /** Like {@link #findWrite(byte[])}, among the first {@code writeCount} writes. */
    @Nullable
    Write findWrite(byte[] key, int writeCount) {
        if (writeCount == 0) {
            return null;
        }
        Write write = latestWrites.get(new RowKey(key));
        while (write != null && write.index() >= writeCount) {
            write = write.previous();
        }
        for (Write deletion : rangeDeletions) {
            boolean later = deletion.index() < writeCount && (write == null || deletion.index() > write.index());
            Access range = deletion.access();
            if (later && Keys.isInRange(key, range.key(), requireNonNull(range.end()))) {
                write = deletion;
            }
        }
        return write;
    }

    /**
     * Returns a write of kind WRITE that covers {@code key}, or null. A bulk statement writes its rows in the order in
     * which it read them, so the successor of {@code previousResult} is tried before the hash table.
     */
    @Nullable
    Write findPlainWrite(byte[] key, @Nullable Write previousResult) {
        int nextIndex = previousResult == null ? 0 : previousResult.index() + 1;
        if (nextIndex < history.size()) {
            Access next = history.get(nextIndex).access();
            if (next.kind() == AccessKind.WRITE && next.end() == null && Arrays.equals(next.key(), key)) {
                return history.get(nextIndex);
            }
        }
        Write write = findWrite(key);
        return write != null && write.access().kind() == AccessKind.WRITE ? write : null;
    }

    /** Returns a set that contains at least the keys written so far. */
    NavigableSet<byte[]> sortKeys() {
        for (; sortedCount < history.size(); sortedCount++) {
            sortedKeys.add(history.get(sortedCount).access().key());
        }
        return sortedKeys;
    }

    /** Returns whether all writes so far were of distinct single keys, and none was rolled back. */
    boolean isEveryWriteEffective() {
        return !hasRemovedWrite && latestWrites.size() == history.size();
    }

    /** Returns the writes that produce the final state when they are applied in order. */
    List<Write> listEffectiveWrites() {
        if (isEveryWriteEffective()) {
            return history;
        }
        List<Write> writes = new ArrayList<>(rangeDeletions.size() + latestWrites.size());
        writes.addAll(rangeDeletions);
        for (Write write : latestWrites.values()) {
            if (rangeDeletions.isEmpty()
                    || requireNonNull(findWrite(write.access().key())).index() == write.index()) {
                writes.add(write);
            }
        }
        return writes;
    }

    private static Access mergeAccess(Access access, @Nullable Write previous) {
        if (previous == null || previous.access().kind() == AccessKind.UNCERTIFIED_WRITE) {
            return access;
        }
        AccessKind kind = access.kind() == AccessKind.UNCERTIFIED_WRITE ? AccessKind.WRITE : access.kind();
        return Access.ofKey(
                kind, access.key(), access.columnMask() | previous.access().columnMask());
    }

    private void checkLimits(Write write) {
        int keyBytes = write.access().key().length;
        if (keyBytes > MAX_KEY_BYTES) {
            throw new TransactionException(
                    TransactionException.Reason.TOO_LARGE,
                    "A key of %d bytes exceeds the limit of %d bytes".formatted(keyBytes, MAX_KEY_BYTES));
        }
        if (encodedBytes + write.estimateEncodedBytes() > MAX_ENCODED_BYTES) {
            throw new TransactionException(
                    TransactionException.Reason.TOO_LARGE,
                    "The transaction writes more than the limit of %d MiB".formatted(MAX_ENCODED_BYTES >> 20));
        }
    }
}
