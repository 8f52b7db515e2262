package io.blipdb.server.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.blipdb.server.migration.TableLayout.Column;
import org.jspecify.annotations.Nullable;

/**
 * Expressions that identify what a server stores in a column. They share no conversion with the transfer of rows, which
 * would hide its loss on both sides of a comparison.
 */
final class StoredValues {
    private static final String TYPE_CHECKSUM_QUERY =
            "IFNULL((SELECT SUM(CRC32(CONCAT(ordinal, JSON_TYPE(child)))) FROM %s WHERE JSON_TYPE(child) <> 'NULL'), 0)";

    private StoredValues() {}

    /** Selects {@code column} for a comparison with {@code other}, the column of its name on the other server. */
    static String formatSelection(Column column, Column other) {
        String name = column.name();
        if (column.isJson() && other.isJson()) {
            return "CONCAT(MD5(CAST(%s AS CHAR)), JSON_TYPE(%s), %s, ',', %s)"
                    .formatted(
                            name,
                            name,
                            TYPE_CHECKSUM_QUERY.formatted(
                                    JsonDocuments.formatChildTable(name, JsonDocuments.MEMBER_PATH)),
                            TYPE_CHECKSUM_QUERY.formatted(
                                    JsonDocuments.formatChildTable(name, JsonDocuments.ELEMENT_PATH)));
        }
        if (isComparedAsNumber(column, other)) {
            return "CAST(CAST(%s AS DOUBLE) AS CHAR)".formatted(name);
        }
        if (!column.isString() && !other.isString()) {
            return (column.isBinary() ? "CAST(%s AS BINARY)" : "CAST(%s AS CHAR)").formatted(name);
        }
        // MD5 reads the stored bytes. Unlike a cast, it also accepts a value above max_allowed_packet.
        String digest = (isComparedAsBytes(column, other)
                        ? "MD5(%s)"
                        : column.isString() ? "MD5(CONVERT(%s USING utf8mb4))" : "MD5(CAST(%s AS CHAR))")
                .formatted(name);
        // The invalid value of an ENUM has the text of a member ''.
        return column.type().equals("enum") && other.type().equals("enum")
                ? "CONCAT(%s, %s + 0 = 0)".formatted(digest, name)
                : digest;
    }

    /** Returns the hash of {@code value}, a result of {@link #formatSelection}. */
    static long hashValue(Column column, Column other, byte @Nullable [] value) {
        if (value == null) {
            return 0;
        }
        return (isComparedAsNumber(column, other)
                        ? Hashing.murmur3_128()
                                .hashLong(Double.doubleToLongBits(Double.parseDouble(new String(value, UTF_8)) + 0.0))
                        : Hashing.murmur3_128(1).hashBytes(value))
                .asLong();
    }

    /** Otherwise one of the columns has been converted on purpose. Valid ASCII text has the same bytes after that. */
    private static boolean isComparedAsBytes(Column column, Column other) {
        return column.isBinary()
                || (column.isString()
                        && (other.isBinary()
                                || column.characterSet().equals(other.characterSet())
                                || column.characterSet().equals("ascii")
                                || other.characterSet().equals("ascii")));
    }

    private static boolean isComparedAsNumber(Column column, Column other) {
        return (column.isFloatingPoint() && (other.isFloatingPoint() || other.isExactNumber()))
                || (column.isExactNumber() && other.isFloatingPoint());
    }
}
