package io.blipdb.binlog.source;

import com.github.shyiko.mysql.binlog.BinaryLogClient;
import com.github.shyiko.mysql.binlog.event.Event;
import com.github.shyiko.mysql.binlog.network.protocol.ResultSetRowPacket;
import com.github.shyiko.mysql.binlog.network.protocol.command.QueryCommand;
import java.io.IOException;

/** Also asks for the source's system time zone, which its events call only SYSTEM. */
final class SourceClient extends BinaryLogClient {
    private boolean hasUtcSystemZone;

    SourceClient(SourceSettings source, String password) {
        super(source.host(), source.port(), source.user(), password);
    }

    /** Other zones have only an ambiguous abbreviation. Call it on the thread that connected. */
    boolean hasUtcSystemZone() {
        return hasUtcSystemZone;
    }

    @Override
    protected void setupConnection() throws IOException {
        super.setupConnection();
        channel.write(new QueryCommand("SELECT @@system_time_zone"));
        readPacket(); // The column count.
        readPacket(); // The column.
        readPacket(); // The end of the columns.
        hasUtcSystemZone = "UTC".equals(new ResultSetRowPacket(readPacket()).getValue(0));
        readPacket(); // The end of the rows.
    }

    /** The assembler tracks the GTIDs. The library reads MariaDB's domain as a signed number, and then fails to parse it. */
    @Override
    protected void updateGtidSet(Event event) {}

    private byte[] readPacket() throws IOException {
        byte[] packet = channel.read();
        checkError(packet);
        return packet;
    }
}
