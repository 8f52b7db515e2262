package io.blipdb.sql.parser.tree;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A type as written, with synonyms resolved (BOOL is TINYINT with length 1) and no limits checked.
 *
 * @param length the first number in parentheses: a length, display width, precision or fractional seconds precision
 * @param binaryCollation whether the BINARY attribute asks for the {@code _bin} collation of the character set
 * @param members the values of an ENUM or SET
 */
public record DataType(
        Name name,
        @Nullable Long length,
        @Nullable Integer scale,
        boolean unsigned,
        boolean zerofill,
        @Nullable String characterSet,
        @Nullable String collation,
        boolean binaryCollation,
        List<String> members) {
    public enum Name {
        TINYINT,
        SMALLINT,
        MEDIUMINT,
        INT,
        BIGINT,
        DECIMAL,
        FLOAT,
        DOUBLE,
        BIT,
        CHAR,
        VARCHAR,
        BINARY,
        VARBINARY,
        TINYTEXT,
        TEXT,
        MEDIUMTEXT,
        LONGTEXT,
        TINYBLOB,
        BLOB,
        MEDIUMBLOB,
        LONGBLOB,
        ENUM,
        SET,
        DATE,
        TIME,
        DATETIME,
        TIMESTAMP,
        YEAR,
        JSON,
        POINT,
        UUID,
        INET4,
        INET6
    }

    public static DataType of(Name name, @Nullable Long length) {
        return new DataType(name, length, null, false, false, null, null, false, List.of());
    }

    public DataType withCollation(String newCollation) {
        return new DataType(
                name, length, scale, unsigned, zerofill, characterSet, newCollation, binaryCollation, members);
    }
}
