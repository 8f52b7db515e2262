package io.blipdb.replication.transaction;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.Cursor;
import io.blipdb.replication.Keys;
import io.blipdb.storage.StoreCursor;
import java.util.Arrays;
import java.util.Collections;
import java.util.NavigableSet;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Merges a range of the snapshot with the transaction's own writes, and reports how far it was traversed. */
final class MergingCursor implements Cursor {
    /** The range from {@code from} (inclusive) to {@code to} (exclusive), and the direction. */
    record Range(byte[] from, byte[] to, boolean reverse) {}

    /** The side of a transaction that has writes or records its reads. */
    interface Owner {
        TransactionTable getTable();

        /** Returns the value that {@code write} gives to its key. */
        byte @Nullable [] resolveWrite(Write write);

        /** Claims the lock of the whole range, if the cursor locks what it traverses and waits for it. */
        void lockRange(byte[] from, byte[] to);

        /** Called once. {@code to} may equal {@code from}; {@code entryCount} is the number of entries passed. */
        void recordRange(byte[] from, byte[] to, long entryCount);
    }

    /** Links the open cursors of the snapshot, latest first. */
    @Nullable
    MergingCursor previousOpenCursor;

    private final Range range;
    private final TransactionSnapshot snapshot;
    private final StoreCursor stored;
    private final @Nullable Owner owner;
    private final NavigableSet<byte[]> writtenKeys;
    private final int visibleWriteCount;
    private byte @Nullable [] storedKey;
    private byte @Nullable [] writtenKey;
    private byte @Nullable [] currentKey;
    private byte @Nullable [] currentValue;
    private boolean storedKeyConsumed = true;
    private boolean closed;
    private long passedCount;

    /** Without an {@code owner} it reads the snapshot alone. */
    MergingCursor(Range range, TransactionSnapshot snapshot, StoreCursor stored, @Nullable Owner owner) {
        this.range = range;
        this.snapshot = snapshot;
        this.stored = stored;
        this.owner = owner;
        if (owner == null || owner.getTable().getWriteCount() == 0) {
            visibleWriteCount = 0;
            writtenKeys = Collections.emptyNavigableSet();
        } else {
            visibleWriteCount = owner.getTable().getWriteCount();
            writtenKeys = owner.getTable().sortKeys();
            setWrittenKey(range.reverse() ? writtenKeys.lower(range.to()) : writtenKeys.ceiling(range.from()));
        }
    }

    void lockRange() {
        if (owner != null) {
            owner.lockRange(range.from(), range.to());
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
            Write write = visibleWriteCount == 0 ? null : getOwner().getTable().findWrite(key, visibleWriteCount);
            // A null value of a stored key is read on demand, since index-only scans never ask for it.
            currentValue = write == null ? null : getOwner().resolveWrite(write);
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
        boolean hasRangeDeletions =
                visibleWriteCount > 0 && getOwner().getTable().hasRangeDeletions();
        OptionalLong entryCount = !closed && writtenKey == null && !hasRangeDeletions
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
        if (currentKey == null || owner == null) {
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
        snapshot.removeCursor(this);
        if (owner != null) {
            owner.recordRange(from, to, passedCount);
        }
    }

    private Owner getOwner() {
        return requireNonNull(owner);
    }
}
