package io.blipdb.binlog.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.shyiko.mysql.binlog.event.EventData;
import com.github.shyiko.mysql.binlog.io.ByteArrayInputStream;
import java.io.IOException;

/**
 * A statement with the session settings under which it ran, which the library's deserializer skips.
 *
 * @param text in the client's character set
 * @param database empty for none
 */
public record QueryEvent(byte[] text, String database, int errorNumber, QuerySettings settings) implements EventData {
    static QueryEvent deserialize(ByteArrayInputStream input, boolean isMariaDb, boolean hasUtcSystemZone)
            throws IOException {
        input.read(9); // The thread id, the duration and the length of the database name.
        int errorNumber = input.readInteger(2);
        var settings = new QuerySettings(
                new ByteArrayInputStream(input.read(input.readInteger(2))), isMariaDb, hasUtcSystemZone);
        String database = input.readZeroTerminatedString();
        return new QueryEvent(input.read(input.available()), database, errorNumber, settings);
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
