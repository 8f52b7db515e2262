package io.blipdb.sql.executor.scan;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.catalog.IndexLayout;
import io.blipdb.sql.catalog.RowDecoder;
import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.RowWork;
import io.blipdb.sql.executor.StatementContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows in some ranges of one index.
 *
 * <p>A locking read locks a row that it finds by a complete unique key at once, as InnoDB does, so that the filter sees
 * the latest version. Rows found in a range are locked only after the filter, by {@link RowLocking}.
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
        int frameOffset,
        long columnMask,
        RowAccess access)
        implements RowSource {
    private static final byte[] EMPTY_VALUE = {};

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
        List<KeyRange> keyRanges = ranges.computeRanges(frame, context);
        for (int index = 0; index < keyRanges.size(); index++) {
            KeyRange range = keyRanges.get(reverse ? keyRanges.size() - 1 - index : index);
            context.countExaminedRow();
            if (!(range.isPoint()
                    ? readPoint(range.from(), skipper, frame, context, consumer)
                    : readRange(range, skipper, frame, context, consumer))) {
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
        Transaction transaction = context.getTransaction();
        byte[] value = transaction.get(key, getEntryMask(), access.lockMode(), access.waitPolicy());
        return value == null
                || skipper.skipEntry()
                || !loadRow(key, value, true, context, frame)
                || consumer.acceptRow();
    }

    private boolean readRange(
            KeyRange range,
            EntrySkipper skipper,
            @Nullable Object[] frame,
            StatementContext context,
            RowConsumer consumer) {
        Transaction transaction = context.getTransaction();

        // The entries of a non-unique index have no value, and asking the store for one costs a native call.
        boolean hasValue = layout.getIndex().unique();
        try (Cursor cursor = transaction.scan(
                range.from(), range.to(), reverse, getEntryMask(), access.lockMode(), access.waitPolicy())) {
            skipper.skipEntries(cursor, context);
            while (cursor.next()) {
                context.countWork(fetchesRow ? RowWork.KEYED : RowWork.SCANNED);
                byte[] value = hasValue ? cursor.getValue() : EMPTY_VALUE;
                if (loadRow(cursor.getKey(), value, false, context, frame) && !consumer.acceptRow()) {
                    return false;
                }
            }
        }
        return true;
    }

    private byte @Nullable [] fetchRow(byte[] key, boolean isPoint, Transaction transaction) {
        if (isPoint || !access.isLocking()) {
            return transaction.get(key, columnMask, access.lockMode(), access.waitPolicy());
        }
        if (access.waitPolicy() != LockWaitPolicy.SKIP_LOCKED) {
            // A row that fails the filter is not locked, but it must not come to pass the filter before the commit.
            transaction.requireUnchanged(key, columnMask);
        }
        return transaction.getUncertified(key);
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
        context.getMemoryAccount().reserveForStoredRow(value.length);
        decoder.decode(key, value, frame, frameOffset);
        if (access.keySlot() != RowAccess.NO_SLOT) {
            frame[access.keySlot()] = fetchesRow ? key : layout.getPrimaryKey(key, value);
        }
        if (access.valueSlot() != RowAccess.NO_SLOT) {
            frame[access.valueSlot()] = value;
        }
        return true;
    }
}
