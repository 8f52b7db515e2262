package io.blipdb.mysql.result;

import static java.util.Objects.requireNonNullElse;

import io.blipdb.mysql.packet.FieldType;
import io.blipdb.mysql.packet.PacketWriter;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.session.plan.ResultDescription;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.TypeKind;
import java.util.List;

/**
 * The encoded column definitions of a result set. They are most of the bytes of a short response, so they are built
 * once per plan.
 */
record ColumnDefinitions(CharacterSet characterSet, byte[] packets, SqlType[] types, FieldType[] fieldTypes) {
    private static final int FIXED_FIELDS_BYTES = 12;
    private static final int NOT_NULL_FLAG = 1;
    private static final int PRIMARY_KEY_FLAG = 1 << 1;
    private static final int UNIQUE_KEY_FLAG = 1 << 2;
    private static final int MULTIPLE_KEY_FLAG = 1 << 3;
    private static final int BLOB_FLAG = 1 << 4;
    private static final int UNSIGNED_FLAG = 1 << 5;
    private static final int ZEROFILL_FLAG = 1 << 6;
    private static final int BINARY_FLAG = 1 << 7;
    private static final int ENUM_FLAG = 1 << 8;
    private static final int AUTO_INCREMENT_FLAG = 1 << 9;
    private static final int SET_FLAG = 1 << 11;
    private static final ResultColumn.Origin NO_ORIGIN =
            new ResultColumn.Origin("", "", "", "", false, false, false, false, false, false);

    static ColumnDefinitions of(ResultDescription description, CharacterSet characterSet) {
        if (description.getEncoding() instanceof ColumnDefinitions cached && cached.characterSet == characterSet) {
            return cached;
        }
        List<ResultColumn> columns = description.getColumns();
        PacketWriter writer = new PacketWriter();
        for (ResultColumn column : columns) {
            writer.startPacket();
            writeDefinition(writer, column, characterSet);
            writer.endPacket();
        }
        ColumnDefinitions definitions = new ColumnDefinitions(
                characterSet,
                writer.toByteArray(),
                columns.stream().map(ResultColumn::type).toArray(SqlType[]::new),
                columns.stream().map(column -> getFieldType(column.type())).toArray(FieldType[]::new));
        description.setEncoding(definitions);
        return definitions;
    }

    static void writeDefinition(PacketWriter writer, ResultColumn column, CharacterSet characterSet) {
        ResultColumn.Origin origin = requireNonNullElse(column.origin(), NO_ORIGIN);
        for (String name : List.of(
                "def",
                origin.databaseName(),
                origin.tableAlias(),
                origin.tableName(),
                column.name(),
                origin.columnName())) {
            writer.writeLengthEncodedBytes(characterSet.encode(name));
        }
        SqlType type = column.type();
        // MySQL reports the JSON of a table column as binary and computed or merged JSON as text, which drivers decode.
        boolean isText = type.family() == TypeFamily.STRING
                || (type.family() == TypeFamily.JSON && (origin.tableName().isEmpty() || origin.isMerged()));
        long lengthBytes = getDisplayLength(column) * (isText ? characterSet.getMaxBytesPerCharacter() : 1);
        writer.writeByte(FIXED_FIELDS_BYTES);
        writer.writeInteger((isText ? characterSet.getDefaultCollation() : Collation.BINARY).getId(), 2);
        writer.writeInteger(Math.min(lengthBytes, SqlType.LONG_LOB_BYTES), 4);
        writer.writeByte(getFieldType(type).getCode());
        writer.writeInteger(getTypeFlags(column) | getKeyFlags(origin), 2);
        writer.writeByte(type.scale());
        writer.writeInteger(0, 2);
    }

    /** Drivers take a TINYINT of length 1 for a boolean, so only a column that is declared so keeps that length. */
    private static long getDisplayLength(ResultColumn column) {
        SqlType type = column.type();
        if (type.zerofillWidth() != null && !type.isUnpadded()) {
            return type.zerofillWidth();
        }
        boolean isComputed =
                column.origin() == null || column.origin().tableName().isEmpty();
        return (isComputed && type.kind() == TypeKind.TINYINT
                        ? SqlType.ofInteger(TypeKind.TINYINT, type.unsigned())
                        : type)
                .getDisplayLength();
    }

    private static FieldType getFieldType(SqlType type) {
        return switch (type.kind()) {
            case NULL -> FieldType.NULL;
            case TINYINT -> FieldType.TINY;
            case SMALLINT -> FieldType.SHORT;
            case MEDIUMINT -> FieldType.INT24;
            case INT -> FieldType.LONG;
            case BIGINT -> FieldType.LONGLONG;
            case YEAR -> FieldType.YEAR;
            case BIT -> FieldType.BIT;
            case DECIMAL -> FieldType.NEWDECIMAL;
            case FLOAT -> FieldType.FLOAT;
            case DOUBLE -> FieldType.DOUBLE;
            case CHAR, BINARY, ENUM, SET -> FieldType.STRING;
            case VARCHAR, VARBINARY -> FieldType.VAR_STRING;
            case TEXT, BLOB -> FieldType.BLOB;
            case DATE -> FieldType.DATE;
            case TIME -> FieldType.TIME;
            case DATETIME -> FieldType.DATETIME;
            case TIMESTAMP -> FieldType.TIMESTAMP;
            case JSON -> FieldType.JSON;
            case POINT -> FieldType.GEOMETRY;
        };
    }

    private static int getTypeFlags(ResultColumn column) {
        SqlType type = column.type();
        int kindFlags = switch (type.kind()) {
            case ENUM -> ENUM_FLAG;
            case SET -> SET_FLAG;
            case TEXT, BLOB, JSON, POINT -> BLOB_FLAG;
            default -> 0;
        };
        // MySQL flags computed numbers as binary, but not numeric table columns.
        boolean isBinary = type.isNumeric()
                ? column.origin() == null
                : type.collation() == type.collation().getCharacterSet().getBinaryCollation();
        return kindFlags
                | (column.nullable() ? 0 : NOT_NULL_FLAG)
                | (type.unsigned() ? UNSIGNED_FLAG : 0)
                | (type.zerofillWidth() == null || type.isUnpadded() ? 0 : ZEROFILL_FLAG)
                | (isBinary ? BINARY_FLAG : 0);
    }

    private static int getKeyFlags(ResultColumn.Origin origin) {
        return (origin.primaryKey() ? PRIMARY_KEY_FLAG : 0)
                | (origin.uniqueKey() ? UNIQUE_KEY_FLAG : 0)
                | (origin.multipleKey() ? MULTIPLE_KEY_FLAG : 0)
                | (origin.autoIncrement() ? AUTO_INCREMENT_FLAG : 0);
    }
}
