package io.blipdb.sql.type.convert;

import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.SqlType;
import java.time.ZoneId;

/** The text form of values, as in the text protocol. */
@SuppressWarnings("DoNotCallSuggester")
public final class TextFormat {
    private TextFormat() {}

    public static String formatValue(SqlType type, Object value, ZoneId timeZone) {
        throw SqlException.unsupported("formatting");
    }

    /** Returns the bytes of a text protocol cell: binary strings and BIT unchanged, all else in {@code characterSet}. */
    public static byte[] formatBytes(SqlType type, Object value, ZoneId timeZone, CharacterSet characterSet) {
        throw SqlException.unsupported("formatting");
    }
}
