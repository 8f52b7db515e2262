package io.blipdb.mysql.packet;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import org.jspecify.annotations.Nullable;

/** The protocol's type codes for result columns and statement parameters. */
public enum FieldType {
    DECIMAL(0),
    TINY(1),
    SHORT(2),
    LONG(3),
    FLOAT(4),
    DOUBLE(5),
    NULL(6),
    TIMESTAMP(7),
    LONGLONG(8),
    INT24(9),
    DATE(10),
    TIME(11),
    DATETIME(12),
    YEAR(13),
    VARCHAR(15),
    BIT(16),
    JSON(245),
    NEWDECIMAL(246),
    ENUM(247),
    SET(248),
    TINY_BLOB(249),
    MEDIUM_BLOB(250),
    LONG_BLOB(251),
    BLOB(252),
    VAR_STRING(253),
    STRING(254),
    GEOMETRY(255);

    private static final @Nullable FieldType[] BY_CODE = new FieldType[256];

    static {
        for (FieldType type : values()) {
            BY_CODE[type.code] = type;
        }
    }

    private final int code;

    FieldType(int code) {
        this.code = code;
    }

    /** Returns the type with the one-byte {@code code}, or throws error 1835. */
    public static FieldType forCode(int code) {
        FieldType type = BY_CODE[code];
        if (type == null) {
            throw new SqlException(ErrorCode.MALFORMED_PACKET);
        }
        return type;
    }

    public int getCode() {
        return code;
    }

    /** Returns the size of an integer of this type in the binary protocol, or 0 if this is not an integer type. */
    public int getIntegerSizeBytes() {
        return switch (this) {
            case TINY -> Byte.BYTES;
            case SHORT, YEAR -> Short.BYTES;
            case LONG, INT24 -> Integer.BYTES;
            case LONGLONG -> Long.BYTES;
            default -> 0;
        };
    }
}
