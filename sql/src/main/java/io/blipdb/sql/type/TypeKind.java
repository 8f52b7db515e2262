package io.blipdb.sql.type;

/** A SQL type without its parameters. */
public enum TypeKind {
    NULL(TypeFamily.NULL),
    TINYINT(TypeFamily.INTEGER),
    SMALLINT(TypeFamily.INTEGER),
    MEDIUMINT(TypeFamily.INTEGER),
    INT(TypeFamily.INTEGER),
    BIGINT(TypeFamily.INTEGER),
    YEAR(TypeFamily.INTEGER),
    BIT(TypeFamily.INTEGER),
    DECIMAL(TypeFamily.DECIMAL),
    FLOAT(TypeFamily.DOUBLE),
    DOUBLE(TypeFamily.DOUBLE),
    CHAR(TypeFamily.STRING),
    VARCHAR(TypeFamily.STRING),
    /** TINYTEXT to LONGTEXT, distinguished by {@link SqlType#length()}. */
    TEXT(TypeFamily.STRING),
    ENUM(TypeFamily.STRING),
    SET(TypeFamily.STRING),
    BINARY(TypeFamily.BINARY),
    VARBINARY(TypeFamily.BINARY),
    /** TINYBLOB to LONGBLOB, distinguished by {@link SqlType#length()}. */
    BLOB(TypeFamily.BINARY),
    DATE(TypeFamily.DATE),
    TIME(TypeFamily.TIME),
    DATETIME(TypeFamily.DATETIME),
    TIMESTAMP(TypeFamily.TIMESTAMP),
    JSON(TypeFamily.JSON),
    /** See {@link Points}. */
    POINT(TypeFamily.BINARY);

    private final TypeFamily family;

    TypeKind(TypeFamily family) {
        this.family = family;
    }

    public TypeFamily getFamily() {
        return family;
    }
}
