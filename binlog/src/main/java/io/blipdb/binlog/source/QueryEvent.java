package io.blipdb.binlog.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.shyiko.mysql.binlog.event.EventData;
import com.github.shyiko.mysql.binlog.event.EventHeaderV4;
import com.github.shyiko.mysql.binlog.io.ByteArrayInputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A statement with the session settings under which it ran, which the library's deserializer skips.
 *
 * @param text in the client's character set
 * @param database empty for none
 * @param temporaryTableUser the session, if the statement or an earlier one of its procedure may have used a temporary table
 */
public record QueryEvent(
        byte[] text,
        String database,
        int errorNumber,
        QuerySettings settings,
        @Nullable SourceConnection temporaryTableUser)
        implements EventData {
    private static final int THREAD_SPECIFIC_FLAG = 0x4;

    static QueryEvent deserialize(
            EventHeaderV4 header, ByteArrayInputStream input, boolean isMariaDb, boolean hasUtcSystemZone)
            throws IOException {
        var connection = new SourceConnection(header.getServerId(), input.readLong(4));
        input.read(5); // The duration and the length of the database name.
        int errorNumber = input.readInteger(2);
        var settings = new QuerySettings(
                new ByteArrayInputStream(input.read(input.readInteger(2))), isMariaDb, hasUtcSystemZone);
        String database = input.readZeroTerminatedString();
        boolean isThreadSpecific = (header.getFlags() & THREAD_SPECIFIC_FLAG) != 0;
        return new QueryEvent(
                input.read(input.available()), database, errorNumber, settings, isThreadSpecific ? connection : null);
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
