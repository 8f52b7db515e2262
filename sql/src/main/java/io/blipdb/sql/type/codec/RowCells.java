package io.blipdb.sql.type.codec;

import com.google.common.primitives.Bytes;
import io.blipdb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An encoded row split into one cell per slot, so that it can be edited without the types of its columns. */
public final class RowCells {
    private final List<byte[]> cells = new ArrayList<>();

    private RowCells() {}

    /** Returns null if {@code encoded} is not a sequence of complete cells. */
    public static @Nullable RowCells split(byte[] encoded) {
        RowCells row = new RowCells();
        int offset = 0;
        while (offset < encoded.length) {
            int end = RowCodec.hasCompleteHeader(encoded, offset) ? RowCodec.findCellEnd(encoded, offset) : offset;
            if (end <= offset || end > encoded.length) {
                return null;
            }
            row.cells.add(Arrays.copyOfRange(encoded, offset, end));
            offset = end;
        }
        return row;
    }

    /** Returns whether a cell of {@code type} holds the number itself, multiplied by ten to the power of its scale. */
    public static boolean holdsScaledInteger(SqlType type) {
        return switch (type.kind()) {
            case TINYINT, SMALLINT, MEDIUMINT, INT, BIGINT, DECIMAL -> PackedValues.isPackable(type);
            default -> false;
        };
    }

    public static byte[] encodeCell(SqlType type, @Nullable Object value) {
        return new RowCodec(List.of(new RowField(0, type, 0, null))).encodeRow(new @Nullable Object[] {value}, 0);
    }

    public int getSlotCount() {
        return cells.size();
    }

    public byte @Nullable [] findCell(int slot) {
        return slot < cells.size() ? cells.get(slot) : null;
    }

    /** Returns the scaled integer in {@code slot}, or null if that is NULL or absent. */
    public @Nullable Long findNumber(int slot) {
        byte[] cell = findCell(slot);
        return cell == null ? null : (Long) RowCodec.readCell(cell, 0, SqlType.BIGINT, true);
    }

    /** Returns false, and changes nothing, if the row ends before {@code slot}. */
    public boolean replaceCell(int slot, byte[] cell) {
        if (slot >= cells.size()) {
            return false;
        }
        cells.set(slot, cell);
        return true;
    }

    public byte[] joinCells() {
        return Bytes.concat(cells.toArray(byte[][]::new));
    }
}
