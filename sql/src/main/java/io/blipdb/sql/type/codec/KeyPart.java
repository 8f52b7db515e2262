package io.blipdb.sql.type.codec;

import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;

/**
 * One column of an index key.
 *
 * @param prefixLength the number of leading characters (bytes of a binary string) that are indexed, or 0 for all
 */
public record KeyPart(SqlType type, boolean descending, int prefixLength) {
    public static KeyPart ofAscending(SqlType type) {
        return new KeyPart(type, false, 0);
    }

    /** Returns whether the value can be recovered from a key. Collation keys and prefixes lose information. */
    public boolean isDecodable() {
        return prefixLength == 0 && (type.family() != TypeFamily.STRING || type.hasMembers());
    }
}
