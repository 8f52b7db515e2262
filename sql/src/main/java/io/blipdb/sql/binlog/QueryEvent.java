package io.blipdb.sql.binlog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.shyiko.mysql.binlog.event.EventData;
import com.github.shyiko.mysql.binlog.io.ByteArrayInputStream;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.Collation;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/**
 * A statement with the session settings under which it ran, which the library's deserializer skips.
 *
 * @param database empty for none
 * @param timeZone empty unless the statement used it
 * @param serverCollationId 0 if unknown
 * @param micros the fraction of the event's timestamp
 */
public record QueryEvent(
        String sql,
        String database,
        int errorNumber,
        long sqlModeBits,
        boolean checksForeignKeys,
        String timeZone,
        int serverCollationId,
        int micros)
        implements EventData {
    private static final long NO_FOREIGN_KEY_CHECKS_OPTION = 1 << 26;
    private static final int MAX_LISTED_DATABASE_COUNT = 16;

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

    static QueryEvent deserialize(ByteArrayInputStream input) throws IOException {
        input.read(9); // The thread id, the duration and the length of the database name.
        int errorNumber = input.readInteger(2);
        var status = new ByteArrayInputStream(input.read(input.readInteger(2)));
        long options = 0;
        long sqlModeBits = 0;
        int clientCollationId = 0;
        int serverCollationId = 0;
        int micros = 0;
        String timeZone = "";
        while (status.available() > 0) {
            switch (status.readInteger(1)) {
                case 0 -> options = status.readLong(4);
                case 1 -> sqlModeBits = status.readLong(8);
                case 3, 10 -> status.read(4); // The increment and offset; the size on the original source.
                case 4 -> {
                    clientCollationId = status.readInteger(2);
                    status.read(2);
                    serverCollationId = status.readInteger(2);
                }
                case 5 -> timeZone = new String(status.read(status.readInteger(1)), UTF_8);
                case 6 -> status.read(status.readInteger(1)); // The catalog.
                case 7, 8 -> status.read(2); // lc_time_names; the collation of the database.
                case 11 -> { // The user and host of the invoker.
                    status.read(status.readInteger(1));
                    status.read(status.readInteger(1));
                }
                case 12 -> {
                    int databaseCount = status.readInteger(1);
                    for (int i = 0; databaseCount <= MAX_LISTED_DATABASE_COUNT && i < databaseCount; i++) {
                        status.readZeroTerminatedString();
                    }
                }
                case 13, 128 -> micros = status.readInteger(3);
                // Variables have no length prefix, and servers write the newer ones last.
                default -> status.read(status.available());
            }
        }
        String database = input.readZeroTerminatedString();
        return new QueryEvent(
                decodeText(input.read(input.available()), clientCollationId),
                database,
                errorNumber,
                sqlModeBits,
                (options & NO_FOREIGN_KEY_CHECKS_OPTION) == 0,
                timeZone,
                serverCollationId,
                micros);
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
                .filter(mode -> (sqlModeBits & (1L << mode.getValue())) != 0)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Omits the text, which may contain a password. */
    @Override
    public String toString() {
        return "QueryEvent";
    }

    private static String decodeText(byte[] bytes, int collationId) {
        String text = new String(bytes, ISO_8859_1);
        return CharMatcher.ascii().matchesAllOf(text)
                ? text
                : Collation.findById(collationId)
                        .orElseThrow(
                                () -> SqlException.unsupported("statements in the collation with id " + collationId))
                        .getCharacterSet()
                        .decode(bytes);
    }
}
