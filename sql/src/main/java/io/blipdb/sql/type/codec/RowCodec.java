package io.blipdb.sql.type.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.SqlType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes and decodes stored rows. Immutable. A codec over a subset of a table's fields decodes only those.
 *
 * <p>A row is one cell per slot, in slot order. A cell's first byte is the length of its payload, or marks a four-byte
 * length, NULL or a small integer. A reader therefore skips cells without knowing their types, and recognises a column
 * that was added later because the row ends before its slot.
 */
public final class RowCodec {
    private static final int LONG_PAYLOAD_TAG = 0xBF;
    private static final int NULL_TAG = 0xC0;
    private static final int ZERO_TAG = 0xC1;
    private static final int MAX_INLINE_INTEGER = 0xFF - ZERO_TAG;

    private final RowField[] fields;
    private final boolean[] packable;

    public RowCodec(List<RowField> fields) {
        this.fields = fields.toArray(new RowField[0]);
        Arrays.sort(this.fields, Comparator.comparingInt(RowField::slot));
        packable = new boolean[this.fields.length];
        for (int i = 0; i < packable.length; i++) {
            packable[i] = PackedValues.isPackable(this.fields[i].type());
        }
    }

    public byte[] encodeRow(@Nullable Object[] row, int rowOffset) {
        ByteWriter output = ByteWriter.getScratch(estimateSizeBytes(row, rowOffset));
        int nextSlot = 0;
        for (int i = 0; i < fields.length; i++) {
            RowField field = fields[i];
            while (nextSlot++ < field.slot()) {
                output.writeByte(NULL_TAG);
            }
            Object value = row[rowOffset + field.rowIndex()];
            if (value == null) {
                output.writeByte(NULL_TAG);
            } else if (packable[i]) {
                writeInteger(output, PackedValues.packValue(field.type(), value));
            } else {
                writePayload(output, encodePayload(field.type(), value));
            }
        }
        return output.takeBytes();
    }

    public void decodeRow(byte[] encoded, @Nullable Object[] row, int rowOffset) {
        int offset = 0;
        int slot = 0;
        for (int i = 0; i < fields.length; i++) {
            RowField field = fields[i];
            for (; slot < field.slot() && offset < encoded.length; slot++) {
                offset = findCellEnd(encoded, offset);
            }
            row[rowOffset + field.rowIndex()] = offset < encoded.length
                    ? readCell(encoded, offset, field.type(), packable[i])
                    : field.missingValue();
        }
    }

    /** Selects the fields with {@code rowIndexes}, in that order. Returns null if one is not a field of this codec. */
    public @Nullable CellSelection selectCells(int[] rowIndexes) {
        Map<Integer, RowField> fieldsByRowIndex = Maps.uniqueIndex(Arrays.asList(fields), RowField::rowIndex);
        List<RowField> selected = new ArrayList<>();
        for (int rowIndex : rowIndexes) {
            RowField field = fieldsByRowIndex.get(rowIndex);
            if (field == null) {
                return null;
            }
            selected.add(new RowField(field.slot(), field.type(), selected.size(), field.missingValue()));
        }
        return new CellSelection(selected);
    }

    /** Returns whether {@code prefix}, the start of an encoded row, has a complete cell for each field. */
    public boolean containsAllFields(byte[] prefix) {
        int cellCount = fields.length == 0 ? 0 : fields[fields.length - 1].slot() + 1;
        int offset = 0;
        for (int slot = 0; slot < cellCount; slot++) {
            if (offset >= prefix.length || !hasCompleteHeader(prefix, offset)) {
                return false;
            }
            offset = findCellEnd(prefix, offset);
        }
        return offset <= prefix.length;
    }

    private int estimateSizeBytes(@Nullable Object[] row, int rowOffset) {
        int sizeBytes = fields.length * (1 + Long.BYTES);
        for (RowField field : fields) {
            if (row[rowOffset + field.rowIndex()] instanceof String text) {
                sizeBytes += text.length();
            } else if (row[rowOffset + field.rowIndex()] instanceof byte[] bytes) {
                sizeBytes += bytes.length;
            }
        }
        // Without a margin, a small document or a few multibyte characters would double the buffer of a large row.
        return sizeBytes + sizeBytes / 16;
    }

    private static void writeInteger(ByteWriter output, long value) {
        if (value >= 0 && value <= MAX_INLINE_INTEGER) {
            output.writeByte(ZERO_TAG + (int) value);
            return;
        }
        int byteCount = (Long.SIZE - Long.numberOfLeadingZeros(value < 0 ? ~value : value)) / Byte.SIZE + 1;
        output.writeByte(byteCount);
        output.writeLong(value, byteCount);
    }

    private static void writePayload(ByteWriter output, byte[] payload) {
        output.writeByte(Math.min(payload.length, LONG_PAYLOAD_TAG));
        if (payload.length >= LONG_PAYLOAD_TAG) {
            output.writeLong(payload.length, Integer.BYTES);
        }
        output.writeBytes(payload, 0, payload.length);
    }

    private static byte[] encodePayload(SqlType type, Object value) {
        return switch (type.family()) {
            case STRING -> ((String) value).getBytes(UTF_8);
            case DECIMAL ->
                ((BigDecimal) value)
                        .scaleByPowerOfTen(type.scale())
                        .toBigIntegerExact()
                        .toByteArray();
            case JSON -> JsonCodec.encodeDocument((JsonValue) value);
            default -> (byte[]) value;
        };
    }

    static boolean hasCompleteHeader(byte[] encoded, int offset) {
        return (encoded[offset] & 0xFF) != LONG_PAYLOAD_TAG || offset + Integer.BYTES < encoded.length;
    }

    static int findCellEnd(byte[] encoded, int offset) {
        int tag = encoded[offset] & 0xFF;
        if (tag == LONG_PAYLOAD_TAG) {
            return offset + 1 + Integer.BYTES + (int) readInteger(encoded, offset + 1, Integer.BYTES);
        }
        return offset + 1 + (tag < LONG_PAYLOAD_TAG ? tag : 0);
    }

    static boolean isNull(byte[] encoded, int offset) {
        return (encoded[offset] & 0xFF) == NULL_TAG;
    }

    static long readPackedValue(byte[] encoded, int offset) {
        int tag = encoded[offset] & 0xFF;
        return tag >= ZERO_TAG ? tag - ZERO_TAG : readInteger(encoded, offset + 1, tag);
    }

    static int findPayload(byte[] encoded, int offset) {
        return offset + 1 + ((encoded[offset] & 0xFF) == LONG_PAYLOAD_TAG ? Integer.BYTES : 0);
    }

    static @Nullable Object readCell(byte[] encoded, int offset, SqlType type, boolean isPackable) {
        if (isNull(encoded, offset)) {
            return null;
        }
        if (isPackable || (encoded[offset] & 0xFF) >= ZERO_TAG) {
            return PackedValues.unpackValue(type, readPackedValue(encoded, offset));
        }
        int from = findPayload(encoded, offset);
        return decodePayload(type, encoded, from, findCellEnd(encoded, offset) - from);
    }

    private static long readInteger(byte[] encoded, int offset, int byteCount) {
        long value = encoded[offset];
        for (int i = 1; i < byteCount; i++) {
            value = (value << Byte.SIZE) | (encoded[offset + i] & 0xFF);
        }
        return value;
    }

    private static Object decodePayload(SqlType type, byte[] encoded, int offset, int length) {
        return switch (type.family()) {
            case STRING -> new String(encoded, offset, length, UTF_8);
            case DECIMAL ->
                length <= Long.BYTES
                        ? BigDecimal.valueOf(readInteger(encoded, offset, length), type.scale())
                        : new BigDecimal(new BigInteger(encoded, offset, length), type.scale());
            case JSON -> JsonCodec.readValue(ByteBuffer.wrap(encoded, offset, length));
            default -> Arrays.copyOfRange(encoded, offset, offset + length);
        };
    }
}
