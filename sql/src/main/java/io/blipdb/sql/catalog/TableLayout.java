package io.blipdb.sql.catalog;

import io.blipdb.replication.ColumnMask;
import io.blipdb.sql.type.codec.RowCodec;
import io.blipdb.sql.type.codec.RowField;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Maps the rows of one table to keys and values. The value under a primary key holds every column, by slot. */
public final class TableLayout {
    private final List<RowField> fields;
    private final RowCodec rowCodec;
    private final List<IndexLayout> indexLayouts;

    private record ValueDecoder(RowCodec codec) implements RowDecoder {
        @Override
        public void decode(byte[] key, byte[] value, @Nullable Object[] row, int rowOffset) {
            codec.decodeRow(value, row, rowOffset);
        }

        @Override
        public boolean canDecodePrefix(byte[] valuePrefix) {
            return codec.containsAllFields(valuePrefix);
        }

        @Override
        public RowCodec findRowCodec() {
            return codec;
        }
    }

    TableLayout(List<Column> columns, List<Index> indexes) {
        this.fields = IntStream.range(0, columns.size())
                .mapToObj(position -> createField(columns.get(position), position))
                .toList();
        this.rowCodec = new RowCodec(fields);
        this.indexLayouts = indexes.stream()
                .map(index -> new IndexLayout(index, indexes.getFirst(), columns))
                .toList();
    }

    /** Returns one layout per index, in the order of {@link Table#getIndexes()}. */
    public List<IndexLayout> getIndexLayouts() {
        return indexLayouts;
    }

    public IndexLayout getPrimaryLayout() {
        return indexLayouts.getFirst();
    }

    public List<IndexLayout> getSecondaryLayouts() {
        return indexLayouts.subList(1, indexLayouts.size());
    }

    public byte[] encodePrimaryKey(@Nullable Object[] row) {
        return getPrimaryLayout().writeColumns(row).toByteArray();
    }

    public byte[] encodeRow(@Nullable Object[] row) {
        return rowCodec.encodeRow(row, 0);
    }

    public @Nullable Object[] decodeRow(byte[] value) {
        @Nullable Object[] row = new Object[fields.size()];
        rowCodec.decodeRow(value, row, 0);
        return row;
    }

    /** Returns a decoder of {@code columnPositions} from entries of the primary index. */
    public RowDecoder createDecoder(BitSet columnPositions) {
        return new ValueDecoder(
                new RowCodec(columnPositions.stream().mapToObj(fields::get).toList()));
    }

    /** Returns the {@link ColumnMask} of {@code columnPositions}, without the existence bit. */
    public long getColumnMask(BitSet columnPositions) {
        return getColumnMask(columnPositions.stream().boxed().toList());
    }

    public long getColumnMask(List<Integer> columnPositions) {
        return columnPositions.stream()
                .mapToLong(position -> ColumnMask.ofSlot(fields.get(position).slot()))
                .reduce(0, (left, right) -> left | right);
    }

    private static RowField createField(Column column, int position) {
        return new RowField(column.slot(), column.type(), position, column.decodeMissingValue());
    }
}
