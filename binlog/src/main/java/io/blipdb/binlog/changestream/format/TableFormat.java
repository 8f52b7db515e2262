package io.blipdb.binlog.changestream.format;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Dialect;
import io.blipdb.sql.catalog.SequenceState;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.type.BinaryFormat;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The table map and the full row images of one table. Hidden columns are omitted. */
public final class TableFormat {
    private static final int TABLE_ID_BYTES = 6;
    private static final int EXACT_BIT_LENGTH_FLAG = 1;

    private final Table table;
    private final List<ColumnFormat> columns;
    private final byte[] allColumnsBitmap;
    private final byte[] tableMap;
    private final boolean isSequence;

    /** Empty unless the log is for MariaDB. */
    private final int[] uuidPositions;

    public TableFormat(Table table, Dialect dialect) {
        this.table = table;
        isSequence = SequenceState.isSequence(table);
        uuidPositions = dialect == Dialect.MARIADB ? table.findUuidPositions() : new int[0];
        List<Column> declaredColumns = table.getDeclaredColumns();
        columns = declaredColumns.stream()
                .map(column -> ColumnFormat.of(column.type(), dialect))
                .toList();
        allColumnsBitmap = new byte[Math.ceilDiv(columns.size(), Byte.SIZE)];
        Arrays.fill(allColumnsBitmap, (byte) 0xFF);
        tableMap = encodeTableMap(declaredColumns);
    }

    public Table getTable() {
        return table;
    }

    public boolean isSequence() {
        return isSequence;
    }

    /**
     * Throws if a replica would change the stored row {@code value}. Writers refuse such a row, but a commutative update does
     * not read one that predates the log. Its before-image is harmless, since a replica reorders that like its own row.
     */
    public void checkAfterImage(byte[] value) {
        if (uuidPositions.length > 0) {
            @Nullable Object[] row = table.getLayout().decodeRow(value);
            for (int position : uuidPositions) {
                checkArgument(
                        !(row[position] instanceof String text && BinaryFormat.isUuidInvalidInMariaDb(text)),
                        "MariaDB cannot store the UUID of column %s",
                        table.getColumns().get(position).name());
            }
        }
    }

    /** {@code value} is the stored row. Thread-safe. */
    public void writeRow(EventBuffer buffer, byte[] value) {
        @Nullable Object[] row = table.getLayout().decodeRow(value);
        int columnCount = columns.size();
        for (int first = 0; first < columnCount; first += Byte.SIZE) {
            int nullBits = 0;
            for (int index = first; index < Math.min(first + Byte.SIZE, columnCount); index++) {
                nullBits |= row[index] == null ? 1 << (index - first) : 0;
            }
            buffer.writeInteger(nullBits, 1);
        }
        for (int index = 0; index < columnCount; index++) {
            Object cell = row[index];
            if (cell != null) {
                columns.get(index).valueWriter().accept(buffer, cell);
            }
        }
    }

    void writeTableMap(EventBuffer buffer) {
        buffer.writeBytes(tableMap);
    }

    void writeRowsHeader(EventBuffer buffer, int flags, int imageCount) {
        buffer.writeInteger(table.getPrimaryIndex().keyspaceId(), TABLE_ID_BYTES);
        buffer.writeInteger(flags, 2);
        buffer.writeInteger(2, 2); // The size of the extra data, which includes this field.
        buffer.writeCount(columns.size());
        for (int image = 0; image < imageCount; image++) {
            buffer.writeBytes(allColumnsBitmap);
        }
    }

    private byte[] encodeTableMap(List<Column> declaredColumns) {
        var buffer = new EventBuffer();
        buffer.writeInteger(table.getPrimaryIndex().keyspaceId(), TABLE_ID_BYTES);
        buffer.writeInteger(EXACT_BIT_LENGTH_FLAG, 2);
        for (String name : List.of(table.getDatabaseName(), table.getName())) {
            buffer.writeSizedBytes(name.getBytes(UTF_8), 1);
            buffer.writeInteger(0, 1);
        }
        buffer.writeCount(columns.size());
        columns.forEach(column -> buffer.writeInteger(column.type().getCode(), 1));
        buffer.writeCount(columns.stream().mapToInt(ColumnFormat::metadataBytes).sum());
        columns.forEach(column -> buffer.writeInteger(column.metadata(), column.metadataBytes()));
        var nullableColumns = new BitSet();
        for (int index = 0; index < columns.size(); index++) {
            nullableColumns.set(index, declaredColumns.get(index).nullable());
        }
        buffer.writeBytes(Arrays.copyOf(nullableColumns.toByteArray(), allColumnsBitmap.length));
        return buffer.toByteArray();
    }
}
