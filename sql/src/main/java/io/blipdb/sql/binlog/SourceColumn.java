package io.blipdb.sql.binlog;

import com.github.shyiko.mysql.binlog.event.TableMapEventData;
import com.github.shyiko.mysql.binlog.event.deserialization.ColumnType;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.BinaryFormat;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Members;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.json.JsonReader;
import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Converts the cells of one column of the source to values of a local column. The log has neither signedness nor
 * character sets, so they come from the local type; everything that it does have must be equal.
 */
public final class SourceColumn {
    private final String name;
    private final SqlType type;
    private final @Nullable ColumnType sourceType;

    public SourceColumn(TableMapEventData table, int index, String columnName, SqlType type) {
        this.name = table.getDatabase() + "." + table.getTable() + "." + columnName;
        this.type = type;
        int typeCode = Byte.toUnsignedInt(table.getColumnTypes()[index]);
        int metadata = table.getColumnMetadata()[index];
        if (typeCode == ColumnType.STRING.getCode()) {
            // The high byte is the real type, with bits 8 and 9 of the length inverted into its bits 4 and 5.
            typeCode = (metadata >> 8) | 0x30;
            metadata = (metadata & 0xFF) | ((~metadata >> 4) & 0x300);
        }
        sourceType = ColumnType.byCode(typeCode);
        if (!matchesType(metadata)) {
            throw createError("is %s here, which differs from %s with metadata %d on the source"
                    .formatted(type, sourceType, metadata));
        }
    }

    public @Nullable Object convertCell(@Nullable Object cell) {
        if (cell == null) {
            return null;
        }
        BinaryFormat format = type.collation().findBinaryFormat();
        if (format != null) {
            return format.findCanonicalText(Arrays.copyOf((byte[]) cell, format.getSizeBytes()), "");
        }
        return switch (type.kind()) {
            case TINYINT -> convertInteger(cell, 8);
            case SMALLINT -> convertInteger(cell, 16);
            case MEDIUMINT -> convertInteger(cell, 24);
            case INT -> convertInteger(cell, 32);
            case YEAR -> ((Number) cell).longValue();
            case FLOAT -> ((Number) cell).doubleValue();
            case DECIMAL -> ((BigDecimal) cell).setScale(type.scale());
            case CHAR, VARCHAR, TEXT -> type.collation().getCharacterSet().decode((byte[]) cell);
            case BINARY -> Arrays.copyOf((byte[]) cell, (int) type.length());
            case ENUM, SET -> convertMembers(((Number) cell).longValue());
            case JSON ->
                sourceType == ColumnType.JSON
                        ? BinaryJson.decodeDocument((byte[]) cell)
                        : JsonReader.parseDocument(
                                CharacterSet.UTF8MB4.decode((byte[]) cell),
                                (problem, _) -> createError("has invalid JSON: " + problem));
            case NULL, BIGINT, BIT, DOUBLE, VARBINARY, BLOB, POINT, DATE, TIME, DATETIME, TIMESTAMP -> cell;
        };
    }

    private boolean matchesType(int metadata) {
        BinaryFormat format = type.collation().findBinaryFormat();
        long lengthBytes = format != null
                ? format.getSizeBytes()
                : type.length() * type.collation().getCharacterSet().getMaxBytesPerCharacter();
        return switch (type.kind()) {
            case NULL -> false;
            case TINYINT -> sourceType == ColumnType.TINY;
            case SMALLINT -> sourceType == ColumnType.SHORT;
            case MEDIUMINT -> sourceType == ColumnType.INT24;
            case INT -> sourceType == ColumnType.LONG;
            case BIGINT -> sourceType == ColumnType.LONGLONG;
            case YEAR -> sourceType == ColumnType.YEAR;
            case BIT -> sourceType == ColumnType.BIT && (metadata >> 8) * 8L + (metadata & 0xFF) == type.length();
            case DECIMAL -> sourceType == ColumnType.NEWDECIMAL && metadata == (type.scale() << 8) + type.length();
            case FLOAT -> sourceType == ColumnType.FLOAT;
            case DOUBLE -> sourceType == ColumnType.DOUBLE;
            case CHAR, BINARY -> sourceType == ColumnType.STRING && metadata == lengthBytes;
            case VARCHAR, VARBINARY -> sourceType == ColumnType.VARCHAR && metadata == lengthBytes;
            case TEXT, BLOB -> sourceType == ColumnType.BLOB && (1L << (metadata * Byte.SIZE)) - 1 == type.length();
            case POINT -> sourceType == ColumnType.GEOMETRY;
            case ENUM -> sourceType == ColumnType.ENUM;
            case SET -> sourceType == ColumnType.SET;
            case DATE -> sourceType == ColumnType.DATE;
            case TIME -> sourceType == ColumnType.TIME_V2 && metadata == type.scale();
            case DATETIME -> sourceType == ColumnType.DATETIME_V2 && metadata == type.scale();
            case TIMESTAMP -> sourceType == ColumnType.TIMESTAMP_V2 && metadata == type.scale();
            // MariaDB's JSON is an alias of LONGTEXT.
            case JSON -> sourceType == ColumnType.JSON || sourceType == ColumnType.BLOB;
        };
    }

    private long convertInteger(Object cell, int bitCount) {
        long value = ((Number) cell).longValue();
        return type.unsigned() ? value & ((1L << bitCount) - 1) : value;
    }

    private String convertMembers(long number) {
        long memberCount = type.kind() == TypeKind.ENUM ? number : Long.SIZE - Long.numberOfLeadingZeros(number);
        if (memberCount > type.members().size()) {
            throw createError("has fewer members here than on the source");
        }
        return Members.fromNumber(type, number);
    }

    private SqlException createError(String problem) {
        return new SqlException(ErrorCode.REPLICA_CONVERSION_FAILED, "Column " + name + " " + problem);
    }
}
