package io.blipdb.binlog.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.shyiko.mysql.binlog.event.EventData;
import com.github.shyiko.mysql.binlog.io.ByteArrayInputStream;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/**
 * A statement with the session settings under which it ran, which the library's deserializer skips.
 *
 * @param text in the client's character set
 * @param database empty for none
 */
public record QueryEvent(byte[] text, String database, int errorNumber, QuerySettings settings) implements EventData {
    /** The modes that affect a definition. MySQL and MariaDB give them the same bits. */
    private static final ImmutableMap<String, Integer> SQL_MODE_BITS = ImmutableMap.of(
            "REAL_AS_FLOAT", 0,
            "PIPES_AS_CONCAT", 1,
            "ANSI_QUOTES", 2,
            "NO_UNSIGNED_SUBTRACTION", 6,
            "NO_AUTO_VALUE_ON_ZERO", 19,
            "NO_BACKSLASH_ESCAPES", 20,
            "STRICT_TRANS_TABLES", 21,
            "STRICT_ALL_TABLES", 22);

    static QueryEvent deserialize(ByteArrayInputStream input, boolean isMariaDb, boolean hasUtcSystemZone)
            throws IOException {
        input.read(9); // The thread id, the duration and the length of the database name.
        int errorNumber = input.readInteger(2);
        var settings = new QuerySettings(
                new ByteArrayInputStream(input.read(input.readInteger(2))), isMariaDb, hasUtcSystemZone);
        String database = input.readZeroTerminatedString();
        return new QueryEvent(input.read(input.available()), database, errorNumber, settings);
    }

    /** Returns the bits of the modes in {@code sqlMode}, which commas separate. */
    public static long encodeSqlMode(String sqlMode) {
        return Splitter.on(',')
                .splitToStream(sqlMode)
                .map(SQL_MODE_BITS::get)
                .mapToLong(bit -> bit == null ? 0 : 1L << bit)
                .sum();
    }

    public List<String> listSqlModes() {
        return SQL_MODE_BITS.entrySet().stream()
                .filter(mode -> (settings.getSqlModeBits() & (1L << mode.getValue())) != 0)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns the text as UTF-8, which suits keywords, messages and the statements that the server itself composes. */
    public String decodeAsUtf8() {
        return new String(text, UTF_8);
    }

    /** Omits the text, which may contain a password. */
    @Override
    public String toString() {
        return "QueryEvent";
    }
}
