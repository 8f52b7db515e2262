package io.blipdb.sql.type.codec;

import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;

/**
 * One column of an index key.
 *
 * @param prefixLength the number of leading characters (bytes of a binary string) that are indexed, or 0 for all
 */
public record KeyPart(SqlType type, boolean descending, int prefixLength) {
    /** Returns whether the value can be recovered from a key. Collation keys and prefixes lose information. */
    public boolean isDecodable() {
        return prefixLength == 0 && (type.family() != TypeFamily.STRING || type.hasMembers());
    }

    /** Returns whether any operand encodes without loss, so that a range of keys holds only the values that match. */
    public boolean hasExactRanges() {
        return prefixLength == 0
                && switch (type.kind()) {
                    case TINYINT, SMALLINT, MEDIUMINT, INT, BIGINT, DECIMAL, DATE, DATETIME -> true;
                    case VARCHAR, ENUM -> type.collation().getCharacterSet() == CharacterSet.UTF8MB4;
                    default -> false;
                };
    }
}
