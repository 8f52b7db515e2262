package io.blipdb.sql.catalog;

import io.blipdb.sql.type.SqlType;
import java.util.List;

/**
 * One column of an index.
 *
 * @param prefixLength the number of leading characters or bytes that are indexed, or 0 for all
 */
public record IndexPart(int columnPosition, int prefixLength, boolean descending) {
    public static final int MAX_KEY_BYTES = 3072;

    /** Returns whether InnoDB could index {@code parts} only through a hash. */
    public static boolean isLongKey(List<IndexPart> parts, List<Column> columns) {
        return parts.stream()
                        .mapToLong(part -> getStringBytes(
                                part, columns.get(part.columnPosition()).type()))
                        .sum()
                > MAX_KEY_BYTES;
    }

    private static long getStringBytes(IndexPart part, SqlType type) {
        if (!type.isString() || type.hasMembers()) {
            return 0;
        }
        long length = part.prefixLength() > 0 ? part.prefixLength() : type.length();
        return length * type.collation().getCharacterSet().getMaxBytesPerCharacter();
    }
}
