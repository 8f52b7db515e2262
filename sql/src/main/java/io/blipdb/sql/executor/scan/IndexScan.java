package io.blipdb.sql.executor.scan;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.replication.RowReservation;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.catalog.IndexLayout;
import io.blipdb.sql.catalog.RowDecoder;
import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.RowWork;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.type.Values;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows in some ranges of one index.
 *
 * <p>A locking read locks a row that it finds by a complete unique key at once, as InnoDB does, so that the filter sees
 * the latest version. {@link RowLocking} locks the rows of a range that pass the filter. Above READ COMMITTED and without
 * SKIP LOCKED, the others are locked too: by the range of a primary key, and otherwise singly.
 *
 * @param fetchesRow whether each entry of a secondary index is followed to its row
 * @param decoder decodes the row if {@code fetchesRow}, and otherwise the entry
 * @param columnMask the columns that the statement uses
 */
public record IndexScan(
        IndexLayout layout,
        KeyRanges ranges,
        boolean reverse,
        boolean fetchesRow,
        RowDecoder decoder,
        @Nullable SignedZeroColumns signedZeros,
        int frameOffset,
        int columnCount,
        long columnMask,
        RowAccess access)
        implements RowSource {
    private static final byte[] EMPTY_VALUE = {};

    public IndexScan withDecoder(RowDecoder newDecoder) {
        return new IndexScan(
                layout,
                ranges,
                reverse,
                fetchesRow,
                newDecoder,
                signedZeros,
                frameOffset,
                columnCount,
                columnMask,
                access);
    }

    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        return produceRowsFrom(0, frame, context, consumer);
    }

    @Override
    public boolean produceRowsFrom(
            long offset, @Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        return (offset > 0 && access.isLocking())
                ? RowSource.super.produceRowsFrom(offset, frame, context, consumer)
                : readRanges(new EntrySkipper(offset), frame, context, consumer);
    }

    @Override
    public long countRows(@Nullable Object[] frame, StatementContext context) {
        if (access.isLocking()) {
            return RowSource.super.countRows(frame, context);
        }
        var skipper = new EntrySkipper(Long.MAX_VALUE);
        readRanges(skipper, frame, context, () -> true);
        return skipper.getSkippedCount();
    }

    private boolean readRanges(
            EntrySkipper skipper, @Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        if (ranges.filter() != null) {
            return readEntries(openCursor(frame, context), skipper, frame, context, consumer);
        }
        List<KeyRange> keyRanges = ranges.computeRanges(
                access.isLocking()
                        && access.waitPolicy() == LockWaitPolicy.WAIT
                        && !omitsGapLocks(context.getTransaction()),
                frame,
                context);
        for (int index = 0; index < keyRanges.size(); index++) {
            KeyRange range = keyRanges.get(reverse ? keyRanges.size() - 1 - index : index);
            context.countKeyedRow();
            if (!(range.isPoint()
                    ? readPoint(range.from(), skipper, frame, context, consumer)
                    : readEntries(openRange(range, reverse, context), skipper, frame, context, consumer))) {
                return false;
            }
        }
        return true;
    }

    private boolean readPoint(
            byte[] key,
            EntrySkipper skipper,
            @Nullable Object[] frame,
            StatementContext context,
            RowConsumer consumer) {
        RowReservation reservation = BatchReservation.findReservation(access, context);
        if (reservation != null) {
            reservation.stopSharing();
        }
        Transaction transaction = context.getTransaction();
        // As in a scan, SKIP LOCKED does not state that an omitted row is absent.
        LockMode absentKeyMode =
                access.waitPolicy() == LockWaitPolicy.SKIP_LOCKED ? LockMode.PLAIN : LockMode.EXAMINED_AFTER_INSERTS;
        LockMode mode = omitsGapLocks(transaction) && transaction.getUncertified(key) == null
                ? absentKeyMode
                : access.lockMode();
        byte[] value = transaction.get(key, getEntryMask(), mode, access.waitPolicy());
        return value == null
                || skipper.skipEntry()
                || !loadRow(key, value, true, context, frame)
                || consumer.acceptRow();
    }

    IndexCursor openCursor(@Nullable Object[] frame, StatementContext context) {
        return IndexCursor.open(
                ranges, reverse, (range, isReverse) -> openRange(range, isReverse, context), frame, context);
    }

    private Cursor openRange(KeyRange range, boolean isReverse, StatementContext context) {
        RowReservation reservation = BatchReservation.findReservation(access, context);
        if (reservation != null) {
            reservation.beginScan(range.from());
        }
        Transaction transaction = context.getTransaction();
        LockMode gapMode = access.isSemiConsistent() && layout.getIndex().isPrimary()
                ? LockMode.EXAMINED
                : LockMode.EXAMINED_AFTER_INSERTS;
        LockMode mode = omitsGapLocks(transaction) && access.waitPolicy() != LockWaitPolicy.SKIP_LOCKED
                ? gapMode
                : access.lockMode();
        return transaction.scan(range.from(), range.to(), isReverse, getEntryMask(), mode, access.waitPolicy());
    }

    /** As in InnoDB, a locking read at READ COMMITTED locks neither absent keys nor ranges. */
    private boolean omitsGapLocks(Transaction transaction) {
        return access.isLocking() && transaction.getIsolationLevel() == IsolationLevel.READ_COMMITTED;
    }

    /**
     * As in InnoDB, a shared read that needs only the entries of a secondary index does not lock their rows. The range of a primary
     * key includes them, but NOWAIT does not get one that overlaps another.
     */
    private boolean locksRejectedRows(Transaction transaction) {
        if (access.waitPolicy() == LockWaitPolicy.SKIP_LOCKED || omitsGapLocks(transaction)) {
            return false;
        }
        return layout.getIndex().isPrimary()
                ? access.waitPolicy() == LockWaitPolicy.NOWAIT
                : fetchesRow || access.lockMode() == LockMode.EXCLUSIVE;
    }

    private boolean readEntries(
            Cursor cursor,
            EntrySkipper skipper,
            @Nullable Object[] frame,
            StatementContext context,
            RowConsumer consumer) {
        RowReservation reservation = BatchReservation.findReservation(access, context);
        try (cursor) {
            skipper.skipEntries(cursor, context);
            while (cursor.next()) {
                if (reservation != null) {
                    byte[] key = readPrimaryKey(cursor);
                    if (reservation.isSkipped(key)) {
                        if (reservation.skipsAllRows(Keys.getKeyspaceId(key))) {
                            break;
                        }
                        context.countWork(RowWork.SCANNED);
                        continue;
                    }
                }
                if (loadEntry(cursor, frame, context) && !consumer.acceptRow()) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Like {@link #loadRow}, for the current entry of {@code cursor}. */
    boolean loadEntry(Cursor cursor, @Nullable Object[] frame, StatementContext context) {
        context.countWork(fetchesRow ? RowWork.KEYED : RowWork.SCANNED);
        return loadRow(cursor.getKey(), readEntryValue(cursor), false, context, frame);
    }

    private byte[] readPrimaryKey(Cursor cursor) {
        return layout.getIndex().isPrimary()
                ? cursor.getKey()
                : layout.getPrimaryKey(cursor.getKey(), readEntryValue(cursor));
    }

    /** The entries of a non-unique index have no value, and asking the store for one costs a native call. */
    private byte[] readEntryValue(Cursor cursor) {
        return layout.getIndex().unique() ? readValue(cursor) : EMPTY_VALUE;
    }

    private byte @Nullable [] fetchRow(byte[] key, boolean isPoint, Transaction transaction) {
        if (isPoint || !access.isLocking()) {
            return transaction.get(key, columnMask, access.lockMode(), access.waitPolicy());
        }
        return transaction.get(key, columnMask, LockMode.EXAMINED, access.waitPolicy());
    }

    /** Omits the end of a large row if the statement uses no column there. */
    private byte[] readValue(Cursor cursor) {
        byte[] prefix = cursor.getValuePrefix();
        return prefix.length != Cursor.VALUE_PREFIX_BYTES || (!fetchesRow && decoder.canDecodePrefix(prefix))
                ? prefix
                : cursor.getValue();
    }

    private long getEntryMask() {
        return layout.getIndex().isPrimary() ? columnMask : ColumnMask.ALL;
    }

    /** Writes the row of an index entry to {@code frame}. Returns false if SKIP LOCKED skips the row. */
    private boolean loadRow(
            byte[] entryKey, byte[] entryValue, boolean isPoint, StatementContext context, @Nullable Object[] frame) {
        byte[] key = fetchesRow ? layout.getPrimaryKey(entryKey, entryValue) : entryKey;
        byte[] value = fetchesRow ? fetchRow(key, isPoint, context.getTransaction()) : entryValue;
        if (value == null) {
            return false;
        }
        if (!isPoint && access.isLocking() && locksRejectedRows(context.getTransaction())) {
            byte[] rowKey = fetchesRow ? key : layout.getPrimaryKey(key, value);
            context.getTransaction().lockScannedRow(rowKey, access.lockMode(), access.waitPolicy());
        }
        context.addExaminedRows(1);
        context.chargeStoredRow(value.length);
        decoder.decode(key, value, frame, frameOffset);
        if (value.length >= Values.MIN_LARGE_VALUE_BYTES) {
            chargeDecodedRow(value.length, frame, context);
        }
        if (signedZeros != null && signedZeros.containsZero(frame, frameOffset)) {
            byte[] rowKey = layout.getPrimaryKey(key, value);
            byte[] row = requireNonNull(
                    access.isLocking()
                            ? fetchRow(rowKey, false, context.getTransaction())
                            : context.getTransaction().get(rowKey, columnMask, LockMode.PLAIN));
            context.chargeStoredRow(row.length);
            signedZeros.getRowDecoder().decode(rowKey, row, frame, frameOffset);
        }
        if (access.keySlot() != RowAccess.NO_SLOT) {
            frame[access.keySlot()] = fetchesRow ? key : layout.getPrimaryKey(key, value);
        }
        if (access.valueSlot() != RowAccess.NO_SLOT) {
            frame[access.valueSlot()] = value.length == Cursor.VALUE_PREFIX_BYTES ? null : value;
        }
        return true;
    }

    /** The last row of each scan stays in the frame, and a decoded document can be many times its stored size. */
    private void chargeDecodedRow(int storedBytes, @Nullable Object[] frame, StatementContext context) {
        long decodedBytes = 0;
        for (int slot = frameOffset; slot < frameOffset + columnCount; slot++) {
            decodedBytes += Values.estimateLargeSizeBytes(frame[slot]);
        }
        context.getMemoryAccount()
                .reserveForDecodedRow(
                        this, Math.max(decodedBytes, access.valueSlot() == RowAccess.NO_SLOT ? 0 : storedBytes));
    }
}
