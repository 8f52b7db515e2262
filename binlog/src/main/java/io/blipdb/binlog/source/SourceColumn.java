package io.blipdb.binlog.source;

import com.github.shyiko.mysql.binlog.event.TableMapEventData;
import com.github.shyiko.mysql.binlog.event.deserialization.ColumnType;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.rowevent.CellConverter;
import io.blipdb.sql.type.BinaryFormat;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.Members;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.json.JsonReader;
import io.blipdb.sql.type.json.JsonWriter;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Converts the cells of one column of the source to values of a local column. Whatever the log tells of the source's type
 * must be equal. It has signedness and character sets only with {@code binlog_row_metadata}.
 */
final class SourceColumn implements CellConverter {
    private static final int MAX_ERROR_ULPS = 4;

    /** A dump has this precision for a FLOAT without a scale. */
    private static final MathContext FLOAT_TEXT_PRECISION = new MathContext(6, RoundingMode.HALF_EVEN);

    private final String name;
    private final SqlType type;
    private final @Nullable ColumnType sourceType;

    SourceColumn(TableMapEventData table, int index, String columnName, SqlType type) {
        this.name = table.getDatabase() + "." + table.getTable() + "." + columnName;
        this.type = type;
        int metadata = table.getColumnMetadata()[index];
        if (Byte.toUnsignedInt(table.getColumnTypes()[index]) == ColumnType.STRING.getCode()) {
            // Bits 8 and 9 of the length are inverted into bits 4 and 5 of the high byte.
            metadata = (metadata & 0xFF) | ((~metadata >> 4) & 0x300);
        }
        sourceType = TableMaps.findRealType(table, index);
        if ((metadata & CompressedColumns.METADATA_FLAG) != 0) {
            // The length of a compressed VARCHAR includes the header byte.
            metadata -= CompressedColumns.METADATA_FLAG + (sourceType == ColumnType.VARCHAR ? 1 : 0);
        }
        if (!matchesType(metadata)) {
            throw createError("is %s here, which differs from %s with metadata %d on the source"
                    .formatted(type, sourceType, metadata));
        }
        BitSet unsignedColumns = table.getEventMetadata().getSignedness();
        if (unsignedColumns != null && type.isInteger() && type.unsigned() != unsignedColumns.get(index)) {
            throw createError(
                    "is %s here, but %s on the source".formatted(type, type.unsigned() ? "signed" : "unsigned"));
        }
        List<Integer> collationIds = table.getEventMetadata().getColumnCharsets();
        if (collationIds != null && !matchesCharacterSet(collationIds.get(index))) {
            throw createError("has the character set %s here, but the collation with id %d on the source"
                    .formatted(type.collation().getCharacterSet().getName(), collationIds.get(index)));
        }
    }

    @Override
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
            case CHAR, VARCHAR, TEXT ->
                decodeText((byte[]) cell, type.collation().getCharacterSet());
            case BINARY -> Arrays.copyOf((byte[]) cell, (int) type.length());
            case ENUM, SET -> convertMembers(((Number) cell).longValue());
            case JSON ->
                sourceType == ColumnType.JSON
                        ? BinaryJson.decodeDocument((byte[]) cell)
                        : parseJson(decodeText((byte[]) cell, CharacterSet.UTF8MB4));
            case NULL, BIGINT, BIT, DOUBLE, VARBINARY, BLOB, POINT, DATE, TIME, DATETIME, TIMESTAMP -> cell;
        };
    }

    @Override
    public boolean matchesValue(@Nullable Object storedValue, @Nullable Object value) {
        if (storedValue instanceof Double storedNumber && value instanceof Double number) {
            return storedNumber.doubleValue() == number.doubleValue() || storedNumber == roundAsInDump(number);
        }
        if (storedValue instanceof JsonValue storedDocument && value instanceof JsonValue document) {
            return storedDocument.equals(document)
                    || formatAsInDump(storedDocument).equals(formatAsInDump(document));
        }
        return Objects.deepEquals(storedValue, value);
    }

    @Override
    public boolean matchesComputedValue(@Nullable Object computedValue, @Nullable Object value) {
        if (computedValue instanceof Double computedNumber && value instanceof Double number) {
            double ulp = type.kind() == TypeKind.FLOAT ? Math.ulp(number.floatValue()) : Math.ulp(number);
            return Math.abs(computedNumber - number) <= MAX_ERROR_ULPS * ulp;
        }
        return matchesValue(computedValue, value);
    }

    private double roundAsInDump(double number) {
        BigDecimal exact = new BigDecimal(number);
        double rounded = type.isScaledFloat()
                ? exact.setScale(type.scale(), RoundingMode.HALF_EVEN).doubleValue()
                : type.kind() == TypeKind.FLOAT
                        ? exact.round(FLOAT_TEXT_PRECISION).doubleValue()
                        : number;
        return type.kind() == TypeKind.FLOAT ? (float) rounded : rounded;
    }

    /** In the text of a document, decimals become doubles and dates become strings. */
    private String formatAsInDump(JsonValue document) {
        return JsonWriter.formatDocument(parseJson(JsonWriter.formatDocument(document)));
    }

    private JsonValue parseJson(String text) {
        return JsonReader.parseDocument(text, (problem, _) -> createError("has invalid JSON: " + problem));
    }

    /** MySQL and MariaDB accept bytes above 127 in ascii, and MariaDB also surrogates in UTF-8. */
    private String decodeText(byte[] bytes, CharacterSet characterSet) {
        try {
            return characterSet.decodeStrictly(bytes);
        } catch (SqlException invalid) {
            throw createError("has bytes that are not valid " + characterSet.getName())
                    .withCause(invalid);
        }
    }

    /** An unknown collation can stand for a Unicode one here, since {@link #decodeText} refuses other encodings. */
    private boolean matchesCharacterSet(int collationId) {
        CharacterSet characterSet = type.collation().getCharacterSet();
        return !type.isString()
                || collationId == TableMaps.NO_COLLATION
                || type.collation().belongsToType()
                || Collation.findById(collationId)
                        .map(collation -> collation.getCharacterSet() == characterSet)
                        .orElse(characterSet.isUnicode());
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
        String value = Members.fromNumber(type, number);
        if (Members.toNumber(type, value) != number) {
            throw createError("has the value number %d, whose text denotes another value".formatted(number));
        }
        return value;
    }

    private SqlException createError(String problem) {
        return new SqlException(ErrorCode.REPLICA_CONVERSION_FAILED, "Column " + name + " " + problem);
    }
}
