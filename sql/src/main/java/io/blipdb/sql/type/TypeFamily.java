package io.blipdb.sql.type;

/** The Java representation of a value. SQL NULL is {@code null} in every family. Values are never mutated. */
public enum TypeFamily {
    /** The type of the NULL literal; it has no other value. */
    NULL,
    /** {@link Long}. BIGINT UNSIGNED and BIT(64) use all 64 bits, so they can appear negative. */
    INTEGER,
    /** {@code BigDecimal}. A computed value may carry more fractional digits than its type displays. */
    DECIMAL,
    /** A finite {@link Double}, for FLOAT too. */
    DOUBLE,
    /** {@link String}, for ENUM and SET too. */
    STRING,
    /** {@code byte[]}. */
    BINARY,
    /** {@code LocalDate}; 0000-00-00 is {@link ZeroDates#DATE}. */
    DATE,
    /** {@code Duration}, within 838:59:59 of zero. */
    TIME,
    /** {@code LocalDateTime}; the zero value is {@link ZeroDates#DATETIME}. */
    DATETIME,
    /** {@code Instant}, displayed in the session's time zone; the zero value is {@link ZeroDates#TIMESTAMP}. */
    TIMESTAMP,
    /** {@code JsonValue}. */
    JSON
}
