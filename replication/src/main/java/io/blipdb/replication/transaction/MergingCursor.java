package io.blipdb.replication.transaction;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.Cursor;
import io.blipdb.replication.Keys;
import io.blipdb.storage.StoreCursor;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Merges a range of the snapshot with the transaction's own writes, and reports how far it was traversed. */
final class MergingCursor implements Cursor {
    /** The range from {@code from} (inclusive) to {@code to} (exclusive), and the direction. */
    record Range(byte[] from, byte[] to, boolean reverse) {}

    /** The transaction's side of a cursor. */
    interface Listener {
        /** Returns the value that {@code write} gives to its key. */
        byte @Nullable [] resolveWrite(Write write);

        /** Called once. {@code to} may equal {@code from}; {@code entryCount} is the number of entries passed. */
        void onClosed(Cursor cursor, byte[] from, byte[] to, long entryCount);
    }

    private final Range range;
    private final TransactionSnapshot snapshot;
    private final StoreCursor stored;
    private final WriteBuffer writes;
    private final NavigableSet<byte[]> writtenKeys;
    private final int visibleWriteCount;
    private final Listener listener;
    private byte @Nullable [] storedKey;
    private byte @Nullable [] writtenKey;
    private byte @Nullable [] currentKey;
    private byte @Nullable [] currentValue;
    private boolean storedKeyConsumed = true;
    private boolean closed;
    private long passedCount;

    MergingCursor(Range range, TransactionSnapshot snapshot, WriteBuffer writes, Listener listener) {
        this.range = range;
        this.snapshot = snapshot;
        this.writes = writes;
        this.writtenKeys = writes.sortKeys();
        this.visibleWriteCount = writes.getWriteCount();
        this.listener = listener;
        this.stored = snapshot.openCursor(range);
        if (visibleWriteCount > 0) {
            setWrittenKey(range.reverse() ? writtenKeys.lower(range.to()) : writtenKeys.ceiling(range.from()));
        }
    }

    @Override
    public boolean next() {
        while (!closed) {
            byte[] key = takeNextKey();
            if (key == null) {
                closeRange(range.from(), range.to());
                return false;
            }
            Write write = writes.findWrite(key, visibleWriteCount);
            // A null value of a stored key is read on demand, since index-only scans never ask for it.
            currentValue = write == null ? null : listener.resolveWrite(write);
            if (write == null ? storedKeyConsumed : currentValue != null) {
                currentKey = key;
                passedCount++;
                return true;
            }
        }
        return false;
    }

    @Override
    public int skipEntries(int maxCount) {
        int skipCount =
                visibleWriteCount == 0 && currentKey != null && !closed ? stored.skipEntries(null, maxCount - 1) : 0;
        passedCount += skipCount;
        return next() ? skipCount + 1 : skipCount;
    }

    @Override
    public OptionalLong findEntryCount() {
        OptionalLong entryCount = writtenKey == null && !writes.hasRangeDeletions()
                ? snapshot.findEntryCount(stored)
                : OptionalLong.empty();
        if (entryCount.isPresent()) {
            closeRange(range.from(), range.to());
        }
        return entryCount;
    }

    @Override
    public byte[] getKey() {
        return requireNonNull(currentKey, "The cursor is not positioned on an entry");
    }

    @Override
    public byte[] getValue() {
        if (currentValue == null) {
            currentValue = snapshot.readCurrentValue(stored, false);
        }
        return currentValue;
    }

    @Override
    public byte[] getValuePrefix() {
        return currentValue == null ? snapshot.readCurrentValue(stored, true) : currentValue;
    }

    @Override
    public void close() {
        if (closed) {
            return;
        }
        if (currentKey == null) {
            closeRange(range.from(), range.from());
        } else if (range.reverse()) {
            closeRange(currentKey, range.to());
        } else {
            closeRange(range.from(), Keys.getSuccessor(currentKey));
        }
    }

    private byte @Nullable [] takeNextKey() {
        if (storedKeyConsumed) {
            storedKey = snapshot.moveCursor(stored) ? stored.getKey() : null;
        }
        byte[] written = writtenKey;
        if (written == null) {
            storedKeyConsumed = true;
            return storedKey;
        }
        int order = storedKey == null ? 1 : Arrays.compareUnsigned(storedKey, written) * (range.reverse() ? -1 : 1);
        storedKeyConsumed = order <= 0;
        if (order < 0) {
            return storedKey;
        }
        setWrittenKey(range.reverse() ? writtenKeys.lower(written) : writtenKeys.higher(written));
        return written;
    }

    private void setWrittenKey(byte @Nullable [] key) {
        writtenKey = key != null && Keys.isInRange(key, range.from(), range.to()) ? key : null;
    }

    private void closeRange(byte[] from, byte[] to) {
        closed = true;
        stored.close();
        listener.onClosed(this, from, to, passedCount);
    }
}
