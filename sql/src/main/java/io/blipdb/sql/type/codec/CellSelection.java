package io.blipdb.sql.type.codec;

import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Columns of a stored row, in any order, whose numbers and strings can be read without creating objects. Immutable. */
public final class CellSelection {
    /** Receives each selected column, in order, through one of its methods. */
    public interface CellConsumer {
        /** Receives an integer, or a decimal multiplied by ten to the power of its scale. */
        void acceptScaledInteger(int index, long value);

        /** Receives a character string as the UTF-8 bytes {@code [from, to)} of {@code row}. */
        void acceptText(int index, byte[] row, int from, int to);

        void acceptValue(int index, @Nullable Object value);
    }

    private enum Form {
        SCALED_INTEGER,
        TEXT,
        OTHER
    }

    private final RowField[] fields;
    private final Form[] forms;
    private final RowCodec codec;
    private final int slotCount;

    /** The {@code rowIndex} of each of {@code fields} is its index in that list. */
    CellSelection(List<RowField> fields) {
        this.fields = fields.toArray(RowField[]::new);
        forms = fields.stream().map(field -> getForm(field.type())).toArray(Form[]::new);
        codec = new RowCodec(fields);
        slotCount = fields.stream().mapToInt(RowField::slot).max().orElse(-1) + 1;
    }

    public SqlType getType(int index) {
        return fields[index].type();
    }

    /** Returns working space for {@link #readCells}. */
    public int[] createOffsets() {
        return new int[slotCount];
    }

    public @Nullable Object[] decodeValues(byte[] row) {
        @Nullable Object[] values = new Object[fields.length];
        codec.decodeRow(row, values, 0);
        return values;
    }

    public void readCells(byte[] row, int[] offsets, CellConsumer consumer) {
        for (int slot = 1; slot < slotCount; slot++) {
            int previousOffset = offsets[slot - 1];
            offsets[slot] = previousOffset < row.length ? RowCodec.findCellEnd(row, previousOffset) : previousOffset;
        }
        for (int index = 0; index < fields.length; index++) {
            RowField field = fields[index];
            int offset = offsets[field.slot()];
            if (offset >= row.length) {
                consumer.acceptValue(index, field.missingValue());
            } else if (forms[index] == Form.OTHER || RowCodec.isNull(row, offset)) {
                consumer.acceptValue(
                        index, RowCodec.readCell(row, offset, field.type(), PackedValues.isPackable(field.type())));
            } else if (forms[index] == Form.SCALED_INTEGER) {
                consumer.acceptScaledInteger(index, RowCodec.readPackedValue(row, offset));
            } else {
                consumer.acceptText(index, row, RowCodec.findPayload(row, offset), RowCodec.findCellEnd(row, offset));
            }
        }
    }

    private static Form getForm(SqlType type) {
        if (RowCells.holdsScaledInteger(type)) {
            return Form.SCALED_INTEGER;
        }
        return type.family() == TypeFamily.STRING && !type.hasMembers() ? Form.TEXT : Form.OTHER;
    }
}
