package io.blipdb.binlog.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.shyiko.mysql.binlog.io.ByteArrayInputStream;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.type.Collation;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The status variables of a query event: the settings under which the source ran the statement. */
public final class QuerySettings {
    private static final String SYSTEM_ZONE = "SYSTEM";
    private static final long EXPLICIT_TIMESTAMP_DEFAULTS_OPTION = 1 << 24;
    private static final long NO_FOREIGN_KEY_CHECKS_OPTION = 1 << 26;
    private static final int START_ALTER_FLAG = 2;
    private static final int COMMIT_ALTER_FLAG = 4;
    private static final int ROLLBACK_ALTER_FLAG = 8;
    private static final int MAX_LISTED_DATABASE_COUNT = 16;

    private final boolean isMariaDb;
    private long options;
    private long sqlModeBits;
    private int idIncrement = 1;
    private int idOffset = 1;
    private int clientCollationId;
    private int connectionCollationId;
    private int serverCollationId;
    private int utf8mb4CollationId;
    private String timeZone = "";
    private @Nullable AccountName invoker;
    private int micros;
    private boolean hasExplicitTimestampDefaults = true;
    private int alterFlags;

    QuerySettings(ByteArrayInputStream status, boolean isMariaDb, boolean hasUtcSystemZone) throws IOException {
        this.isMariaDb = isMariaDb;
        utf8mb4CollationId = (isMariaDb ? Collation.UTF8MB4_GENERAL_CI : Collation.UTF8MB4_0900_AI_CI).getId();
        while (status.available() > 0) {
            readVariable(status);
        }
        if (hasUtcSystemZone && hasUnknownTimeZone()) {
            timeZone = "+00:00";
        }
    }

    public boolean isMariaDb() {
        return isMariaDb;
    }

    public boolean checksForeignKeys() {
        return (options & NO_FOREIGN_KEY_CHECKS_OPTION) == 0;
    }

    public String getSqlMode() {
        return SqlModeBits.decodeSqlMode(sqlModeBits, isMariaDb);
    }

    /** Returns whether {@code auto_increment_increment} and {@code auto_increment_offset} were 1. */
    public boolean hasConsecutiveIds() {
        return idIncrement == 1 && idOffset == 1;
    }

    /** Like the other collation ids, it is 0 if unknown. */
    public int getClientCollationId() {
        return clientCollationId;
    }

    public int getConnectionCollationId() {
        return connectionCollationId;
    }

    public int getServerCollationId() {
        return serverCollationId;
    }

    /** Returns the collation that {@code CHARSET utf8mb4} implies. */
    public int getUtf8mb4CollationId() {
        return utf8mb4CollationId;
    }

    /** Returns an empty string unless the statement used the time zone. */
    public String getTimeZone() {
        return timeZone;
    }

    /** Returns whether the statement used the zone of the source's operating system, and that is not UTC. */
    public boolean hasUnknownTimeZone() {
        return timeZone.equals(SYSTEM_ZONE);
    }

    /** Returns the account that CURRENT_USER stands for, if the source logged it. */
    public @Nullable AccountName findInvoker() {
        return invoker;
    }

    /** Returns the fraction of the event's timestamp. */
    public int getMicros() {
        return micros;
    }

    public boolean hasExplicitTimestampDefaults() {
        return isMariaDb ? (options & EXPLICIT_TIMESTAMP_DEFAULTS_OPTION) != 0 : hasExplicitTimestampDefaults;
    }

    /** With {@code binlog_alter_two_phase}, MariaDB logs an ALTER TABLE at its start, and again when it commits or fails. */
    boolean isUncommittedAlter() {
        return (alterFlags & (START_ALTER_FLAG | ROLLBACK_ALTER_FLAG)) != 0;
    }

    private void readVariable(ByteArrayInputStream status) throws IOException {
        switch (status.readInteger(1)) {
            case 0 -> options = status.readLong(4);
            case 1 -> sqlModeBits = status.readLong(8);
            case 3 -> {
                idIncrement = status.readInteger(2);
                idOffset = status.readInteger(2);
            }
            case 4 -> {
                clientCollationId = status.readInteger(2);
                connectionCollationId = status.readInteger(2);
                serverCollationId = status.readInteger(2);
            }
            case 5 -> timeZone = readText(status);
            case 6 -> readText(status); // The catalog.
            case 7, 8 -> status.read(2); // lc_time_names; the collation of the database.
            case 9, 17, 129 -> status.read(8); // The tables of an UPDATE; the transaction id on MySQL and on MariaDB.
            case 10 -> status.read(4); // The size on the original source.
            case 11 -> invoker = new AccountName(readText(status), readText(status));
            case 12 -> {
                int databaseCount = status.readInteger(1);
                for (int i = 0; databaseCount <= MAX_LISTED_DATABASE_COUNT && i < databaseCount; i++) {
                    status.readZeroTerminatedString();
                }
            }
            case 13, 128 -> micros = status.readInteger(3);
            case 16 -> hasExplicitTimestampDefaults = status.readInteger(1) != 0;
            case 18 -> utf8mb4CollationId = status.readInteger(2);
            case 130 -> {
                alterFlags = status.readInteger(1);
                if ((alterFlags & (COMMIT_ALTER_FLAG | ROLLBACK_ALTER_FLAG)) != 0) {
                    status.read(8); // The sequence number of the start.
                }
            }
            // Variables have no length prefix, and servers write the newer ones last.
            default -> status.read(status.available());
        }
    }

    private static String readText(ByteArrayInputStream status) throws IOException {
        return new String(status.read(status.readInteger(1)), UTF_8);
    }
}
