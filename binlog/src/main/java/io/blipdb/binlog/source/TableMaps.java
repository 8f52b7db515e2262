package io.blipdb.binlog.source;

import com.github.shyiko.mysql.binlog.event.TableMapEventData;
import com.github.shyiko.mysql.binlog.event.TableMapEventMetadata;
import com.github.shyiko.mysql.binlog.event.deserialization.ColumnType;
import com.github.shyiko.mysql.binlog.event.deserialization.TableMapEventDataDeserializer;
import com.github.shyiko.mysql.binlog.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decodes table maps. The library fails on some of their optional fields, so it gets none. The result's metadata has only
 * the signedness and the collation ids, both by column index, and null if the source did not log them.
 */
final class TableMaps {
    /** The id for a column that has no character set. */
    static final int NO_COLLATION = 0;

    private static final int SIGNEDNESS_FIELD = 1;
    private static final int DEFAULT_CHARSET_FIELD = 2;
    private static final int COLUMN_CHARSET_FIELD = 3;

    private TableMaps() {}

    static TableMapEventData decodeTableMap(byte[] body, boolean isMariaDb) throws IOException {
        var input = new ByteArrayInputStream(body);
        input.read(8); // The table id and the flags.
        input.read(input.readInteger(1) + 1); // The database.
        input.read(input.readInteger(1) + 1); // The table.
        int columnCount = input.readPackedInteger();
        int typesOffset = body.length - input.available();
        input.read(columnCount); // The types.
        input.read(input.readPackedInteger()); // Their parameters.
        input.read(Math.ceilDiv(columnCount, Byte.SIZE)); // The nullability.
        byte[] requiredFields = Arrays.copyOf(body, body.length - input.available());
        BitSet compressedColumns = CompressedColumns.replaceTypeCodes(requiredFields, typesOffset, columnCount);
        TableMapEventData table =
                new TableMapEventDataDeserializer().deserialize(new ByteArrayInputStream(requiredFields));
        compressedColumns.stream()
                .forEach(index -> table.getColumnMetadata()[index] |= CompressedColumns.METADATA_FLAG);
        var metadata = new TableMapEventMetadata();
        while (input.available() > 0) {
            int fieldType = input.readInteger(1);
            byte[] field = input.read(input.readPackedInteger());
            if (fieldType == SIGNEDNESS_FIELD) {
                metadata.setSignedness(decodeSignedness(field, table));
            } else if (fieldType == DEFAULT_CHARSET_FIELD || fieldType == COLUMN_CHARSET_FIELD) {
                metadata.setColumnCharsets(decodeCollations(fieldType, field, table, isMariaDb));
            }
        }
        table.setEventMetadata(metadata);
        return table;
    }

    /** The parameters of a STRING have its real type in the high byte, with two bits of the length inverted into it. */
    static @Nullable ColumnType findRealType(TableMapEventData table, int index) {
        int typeCode = Byte.toUnsignedInt(table.getColumnTypes()[index]);
        return ColumnType.byCode(
                typeCode == ColumnType.STRING.getCode() ? (table.getColumnMetadata()[index] >> 8) | 0x30 : typeCode);
    }

    /** The field has a bit for each numeric column, the highest first. */
    private static BitSet decodeSignedness(byte[] field, TableMapEventData table) {
        int[] indexes = findColumns(table, type -> switch (type) {
            case TINY, SHORT, INT24, LONG, LONGLONG, NEWDECIMAL, FLOAT, DOUBLE, YEAR -> true;
            case null, default -> false;
        });
        var unsignedColumns = new BitSet();
        for (int bit = 0; bit < indexes.length; bit++) {
            unsignedColumns.set(indexes[bit], (field[bit / Byte.SIZE] & (0x80 >> (bit % Byte.SIZE))) != 0);
        }
        return unsignedColumns;
    }

    /** The field has either the collation of each string column, or the most frequent one and then the exceptions. */
    private static List<Integer> decodeCollations(
            int fieldType, byte[] field, TableMapEventData table, boolean isMariaDb) throws IOException {
        int[] indexes = findColumns(table, type -> switch (type) {
            case STRING, VARCHAR, VAR_STRING, BLOB -> true;
            case GEOMETRY -> isMariaDb;
            case null, default -> false;
        });
        var input = new ByteArrayInputStream(field);
        List<Integer> collationIds = new ArrayList<>(Collections.nCopies(table.getColumnTypes().length, NO_COLLATION));
        int defaultId = fieldType == DEFAULT_CHARSET_FIELD ? input.readPackedInteger() : NO_COLLATION;
        for (int index : indexes) {
            collationIds.set(index, fieldType == DEFAULT_CHARSET_FIELD ? defaultId : input.readPackedInteger());
        }
        while (input.available() > 0) {
            collationIds.set(indexes[input.readPackedInteger()], input.readPackedInteger());
        }
        return collationIds;
    }

    private static int[] findColumns(TableMapEventData table, Predicate<@Nullable ColumnType> condition) {
        return IntStream.range(0, table.getColumnTypes().length)
                .filter(index -> condition.test(findRealType(table, index)))
                .toArray();
    }
}
