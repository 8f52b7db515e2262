package io.blipdb.binlog.changestream;

import static java.util.Objects.requireNonNull;

import io.blipdb.binlog.changestream.format.EventBuffer;
import io.blipdb.binlog.changestream.format.EventWriter;
import io.blipdb.binlog.changestream.format.EventWriter.RowChange;
import io.blipdb.binlog.changestream.format.TableFormat;
import io.blipdb.replication.Annotation;
import io.blipdb.replication.ChangeSink.PreparedValue;
import io.blipdb.replication.CommittedWrites;
import io.blipdb.replication.Keys;
import io.blipdb.replication.RowKey;
import io.blipdb.sql.catalog.IndexEntry;
import io.blipdb.sql.catalog.IndexLayout;
import io.blipdb.sql.catalog.TableLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Logs the net change of each row of one commit: deletions, then updates, then insertions. In that order a replica
 * meets no duplicate key, provided that a row whose unique value passes to another row is deleted and inserted again.
 * Each transient row, which the transaction both inserted and deleted, is inserted and deleted before the updates.
 */
final class TransactionEncoder {
    private static final int MAX_ROWS_EVENT_BYTES = 8192;
    /** Further previous values are read twice, so that a large transaction needs little heap. */
    private static final int MAX_RETAINED_BYTES = 1 << 20;

    private final CommittedWrites writes;
    private final LogSchema schema;
    private final EventBuffer buffer;
    private final EventWriter events;
    private final long transactionNumber;
    private final Runnable bufferDrain;
    private final BitSet updateIndexes = new BitSet();
    private final BitSet insertIndexes = new BitSet();
    private final List<byte[]> retainedValues = new ArrayList<>();
    private final Set<RowKey> transientUniqueKeys = new HashSet<>();
    private long updatedBytes;
    private @Nullable Set<RowKey> writtenUniqueKeys;
    private @Nullable TableFormat openTable;
    private @Nullable RowChange openChange;

    /** {@code bufferDrain} runs between events. */
    TransactionEncoder(
            CommittedWrites writes,
            LogSchema schema,
            EventBuffer buffer,
            EventWriter events,
            long transactionNumber,
            Runnable bufferDrain) {
        this.writes = writes;
        this.schema = schema;
        this.buffer = buffer;
        this.events = events;
        this.transactionNumber = transactionNumber;
        this.bufferDrain = bufferDrain;
    }

    /** Returns false, and writes nothing, if no row has changed. */
    boolean writeTransaction() {
        for (Annotation row : writes.getAnnotations()) {
            TableFormat table = findTable(row.key());
            if (table != null) {
                transientUniqueKeys.addAll(listUniqueKeys(table, row.key(), row.value()));
            }
        }
        for (int index = 0; index < writes.getCount(); index++) {
            TableFormat table = findTable(index);
            if (table != null) {
                classifyWrite(index, table);
            }
        }
        for (Annotation row : writes.getAnnotations()) {
            TableFormat table = findTable(row.key());
            if (table != null) {
                for (RowChange change : List.of(RowChange.INSERT, RowChange.DELETE)) {
                    beginChange(table, change);
                    writeImage(table, row.value(), null);
                }
            }
        }
        int updateCount = 0;
        for (int index = updateIndexes.nextSetBit(0); index >= 0; index = updateIndexes.nextSetBit(index + 1)) {
            byte[] previous = updateCount < retainedValues.size()
                    ? retainedValues.get(updateCount++)
                    : writes.readPreviousValue(index);
            writeChange(index, RowChange.UPDATE, previous, writes.getValue(index));
        }
        for (int index = insertIndexes.nextSetBit(0); index >= 0; index = insertIndexes.nextSetBit(index + 1)) {
            writeChange(index, RowChange.INSERT, null, writes.getValue(index));
        }
        if (openTable == null) {
            return false;
        }
        events.endRows();
        events.commitTransaction(writes.getSeqno());
        return true;
    }

    /** Writes a deletion at once, and notes the other changes. */
    private void classifyWrite(int index, TableFormat table) {
        byte[] previous = writes.readPreviousValue(index);
        byte[] value = writes.getValue(index);
        boolean yieldsToTransientRow = previous != null
                && !transientUniqueKeys.isEmpty()
                && listUniqueKeys(table, writes.getKey(index), previous).stream()
                        .anyMatch(transientUniqueKeys::contains);
        if (Arrays.equals(previous, value) && !yieldsToTransientRow) {
            return;
        }
        // MariaDB changes a sequence only by inserting its row.
        if (previous == null || (value != null && table.isSequence())) {
            insertIndexes.set(index);
        } else if (value == null
                || yieldsToTransientRow
                || passesUniqueValue(table.getTable().getLayout(), index, previous, value)) {
            writeChange(index, RowChange.DELETE, previous, null);
            insertIndexes.set(index, value != null);
        } else {
            updateIndexes.set(index);
            updatedBytes += previous.length;
            if (updatedBytes <= MAX_RETAINED_BYTES) {
                retainedValues.add(previous);
            }
        }
    }

    /** Returns the primary {@code key} of a row, and its entries in unique indexes. */
    private List<RowKey> listUniqueKeys(TableFormat table, byte[] key, byte[] value) {
        TableLayout layout = table.getTable().getLayout();
        @Nullable Object[] row = decodeRow(layout, value);
        List<RowKey> keys = new ArrayList<>(List.of(new RowKey(key)));
        for (IndexLayout secondary : layout.getSecondaryLayouts()) {
            IndexEntry entry = encodeEntry(secondary, row, key);
            if (entry.isUnique()) {
                keys.add(new RowKey(entry.key()));
            }
        }
        return keys;
    }

    private boolean passesUniqueValue(TableLayout layout, int index, byte[] previous, byte[] value) {
        for (IndexLayout secondary : layout.getSecondaryLayouts()) {
            if (secondary.getIndex().unique()) {
                byte[] key = writes.getKey(index);
                IndexEntry oldEntry = encodeEntry(secondary, decodeRow(layout, previous), key);
                if (oldEntry.isUnique()
                        && !oldEntry.hasSameBytes(encodeEntry(secondary, decodeRow(layout, value), key))
                        && getWrittenUniqueKeys().contains(new RowKey(oldEntry.key()))) {
                    return true;
                }
            }
        }
        return false;
    }

    private @Nullable Object[] decodeRow(TableLayout layout, byte[] value) {
        return EncodingException.<@Nullable Object[]>callEncoder(writes.getSeqno(), () -> layout.decodeRow(value));
    }

    private IndexEntry encodeEntry(IndexLayout index, @Nullable Object[] row, byte[] key) {
        return EncodingException.callEncoder(writes.getSeqno(), () -> index.encodeEntry(row, key));
    }

    private Set<RowKey> getWrittenUniqueKeys() {
        if (writtenUniqueKeys == null) {
            writtenUniqueKeys = new HashSet<>();
            for (int index = 0; index < writes.getCount(); index++) {
                byte[] value = findTable(index) == null ? writes.getValue(index) : null;
                if (value != null && value.length > 0) {
                    writtenUniqueKeys.add(new RowKey(writes.getKey(index)));
                }
            }
        }
        return writtenUniqueKeys;
    }

    private void writeChange(int index, RowChange change, byte @Nullable [] previous, byte @Nullable [] value) {
        TableFormat table = requireNonNull(findTable(index));
        beginChange(table, change);
        if (previous != null) {
            writeImage(table, previous, writes.findPreparedPreviousValue(index));
        }
        if (value != null) {
            encodeRow(table, () -> table.checkAfterImage(value));
            writeImage(table, value, writes.findPreparedValue(index));
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void beginChange(TableFormat table, RowChange change) {
        if (table != openTable || change != openChange || events.getRowsSizeBytes() >= MAX_ROWS_EVENT_BYTES) {
            if (openTable == null) {
                events.beginTransaction(transactionNumber);
            } else {
                events.endRows();
                bufferDrain.run();
            }
            events.beginRows(table, change);
            openTable = table;
            openChange = change;
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void writeImage(TableFormat table, byte[] value, @Nullable PreparedValue prepared) {
        if (prepared instanceof RowImage image && image.format() == table) {
            buffer.writeBytes(image.bytes());
        } else {
            encodeRow(table, () -> table.writeRow(buffer, value));
        }
    }

    private static void encodeRow(TableFormat table, Runnable encoder) {
        try {
            encoder.run();
        } catch (RuntimeException failure) {
            throw new EncodingException("A row of " + table.getTable().getQualifiedName(), failure);
        }
    }

    private @Nullable TableFormat findTable(int index) {
        return findTable(writes.getKey(index));
    }

    private @Nullable TableFormat findTable(byte[] key) {
        return EncodingException.<@Nullable TableFormat>callEncoder(
                writes.getSeqno(), () -> schema.findFormat(Keys.getKeyspaceId(key)));
    }
}
