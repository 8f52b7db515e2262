package io.blipdb.binlog.source;

import com.github.shyiko.mysql.binlog.GtidSet;
import com.github.shyiko.mysql.binlog.MariadbGtidSet;
import com.github.shyiko.mysql.binlog.event.Event;
import com.github.shyiko.mysql.binlog.event.EventHeaderV4;
import com.github.shyiko.mysql.binlog.event.EventType;
import com.github.shyiko.mysql.binlog.event.GtidEventData;
import com.github.shyiko.mysql.binlog.event.MariadbGtidEventData;
import com.github.shyiko.mysql.binlog.event.RotateEventData;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.rowevent.RowEvent;
import io.blipdb.sql.type.Collation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Groups the events of one connection into transactions. It throws at any event that it cannot prove harmless. */
final class TransactionAssembler {
    private static final int IGNORABLE_EVENT_FLAG = 0x80;
    private static final String SAVEPOINT_PREFIX = "SAVEPOINT ";
    private static final String ROLLBACK_TO_PREFIX = "ROLLBACK TO ";
    private static final Pattern TABLE_CREATION = Pattern.compile("(?i)CREATE\\b");

    private enum State {
        IDLE,
        /** After a GTID that is followed by one statement, or on MySQL by BEGIN. */
        ANNOUNCED,
        OPEN
    }

    private final List<RowEvent> rowEvents = new ArrayList<>();

    /** The source compares the names in its system collation, without padding. */
    private final Map<String, Integer> eventCountsBySavepoint =
            new TreeMap<>(Comparator.comparing(name -> name + '.', Collation.UTF8MB3_GENERAL_CI::compare));

    private SourcePosition position;
    private State state = State.IDLE;
    private @Nullable GtidSet executedGtids;
    private @Nullable QueryEvent definition;
    private String gtid = "";
    private long sizeBytes;

    /** MariaDB's flag. It ends a transaction of InnoDB without an XID if that has also read an Aria table. */
    private boolean isMarkedTransactional;

    private boolean isMarkedDdl;

    TransactionAssembler(SourcePosition start) {
        this.position = start;
    }

    static SqlException createPositionError() {
        return new SqlException(ErrorCode.SOURCE_FATAL_ERROR_READING_BINLOG, "The position is inside a transaction");
    }

    boolean isIdle() {
        return state == State.IDLE;
    }

    String describeEvent(long endOffset) {
        return SourceTransaction.describeEvent(gtid, position.file(), endOffset);
    }

    /** Returns the transaction that {@code event} completes, if any. */
    @Nullable
    SourceTransaction addEvent(Event event) {
        EventHeaderV4 header = event.getHeader();
        sizeBytes += header.getEventLength();
        switch (header.getEventType()) {
            case GTID ->
                beginTransaction(event.<GtidEventData>getData().getMySqlGtid().toString(), State.ANNOUNCED);
            case ANONYMOUS_GTID -> beginTransaction("", State.ANNOUNCED);
            case MARIADB_GTID -> {
                MariadbGtidEventData data = event.getData();
                beginTransaction(
                        Integer.toUnsignedString((int) data.getDomainId()) + "-" + header.getServerId() + "-"
                                + data.getSequence(),
                        (data.getFlags() & MariadbGtidEventData.FL_STANDALONE) == 0 ? State.OPEN : State.ANNOUNCED);
                isMarkedTransactional = (data.getFlags() & MariadbGtidEventData.FL_TRANSACTIONAL) != 0;
                isMarkedDdl = (data.getFlags() & MariadbGtidEventData.FL_DDL) != 0;
            }
            case QUERY -> {
                requireTransaction();
                return addQuery(event.getData()) ? finishTransaction(header) : null;
            }
            case XID -> {
                requireTransaction();
                return finishTransaction(header);
            }
            case WRITE_ROWS, UPDATE_ROWS, DELETE_ROWS, EXT_WRITE_ROWS, EXT_UPDATE_ROWS, EXT_DELETE_ROWS -> {
                requireTransaction();
                RowEvent rows = event.<DecodedRows>getData().event();
                rowEvents.add(isMarkedDdl ? rows.withDdlFlag() : rows);
            }
            case TABLE_MAP, ROWS_QUERY, ANNOTATE_ROWS -> requireTransaction();
            case ROTATE -> {
                // A file ends inside a transaction only if the source crashed, and then rolled it back.
                clearTransaction();
                RotateEventData data = event.getData();
                return movePosition(data.getBinlogFilename(), data.getBinlogPosition(), position.gtidSet(), header);
            }
            case FORMAT_DESCRIPTION, PREVIOUS_GTIDS, MARIADB_GTID_LIST, BINLOG_CHECKPOINT, STOP -> {
                if (state == State.IDLE) {
                    sizeBytes = 0;
                    return header.getNextPosition() > position.offset()
                            ? movePosition(position.file(), header.getNextPosition(), position.gtidSet(), header)
                            : null;
                }
            }
            // During a slow rotation, its position may belong to the previous file.
            case HEARTBEAT -> sizeBytes -= header.getEventLength();
            case INTVAR, RAND, USER_VAR, BEGIN_LOAD_QUERY ->
                throw SqlException.unsupported("statement-based replication; set binlog_format = ROW");
            default -> {
                if ((header.getFlags() & IGNORABLE_EVENT_FLAG) == 0) {
                    throw SqlException.unsupported("binary log events of type " + header.getEventType());
                }
            }
        }
        return null;
    }

    private void beginTransaction(String newGtid, State newState) {
        if (state != State.IDLE) {
            throw new SqlException(ErrorCode.SOURCE_FATAL_ERROR_READING_BINLOG, "The transaction has no end");
        }
        if (position.usesGtids() && newGtid.isEmpty()) {
            throw new SqlException(ErrorCode.SOURCE_FATAL_ERROR_READING_BINLOG, "The transaction has no GTID");
        }
        gtid = newGtid;
        state = newState;
    }

    private void requireTransaction() {
        if (state == State.IDLE) {
            throw createPositionError();
        }
    }

    /** Returns whether {@code query} ends the transaction. */
    private boolean addQuery(QueryEvent query) {
        String sql = query.decodeAsUtf8();
        if (sql.equals("BEGIN")) {
            state = State.OPEN;
        } else if (sql.equals("COMMIT")) {
            return true;
        } else if (sql.equals("ROLLBACK")) {
            rowEvents.clear();
            // A write in statement format is logged before ROLLBACK because it has changed a nontransactional table.
            // So is MariaDB's DROP TABLE for a failed CREATE OR REPLACE ... SELECT, which no rollback undoes.
            if (definition != null
                    && TABLE_CREATION.matcher(definition.decodeAsUtf8()).lookingAt()) {
                definition = null;
            }
            return true;
        } else if (sql.startsWith(SAVEPOINT_PREFIX)) {
            eventCountsBySavepoint.put(unquoteName(sql.substring(SAVEPOINT_PREFIX.length())), rowEvents.size());
        } else if (sql.startsWith(ROLLBACK_TO_PREFIX)) {
            // A savepoint that precedes the transaction's first change is not logged.
            int eventCount =
                    eventCountsBySavepoint.getOrDefault(unquoteName(sql.substring(ROLLBACK_TO_PREFIX.length())), 0);
            rowEvents.subList(eventCount, rowEvents.size()).clear();
        } else if (sql.startsWith("XA ")) {
            throw SqlException.unsupported("XA transactions");
        } else if (definition != null || !rowEvents.isEmpty()) {
            throw SqlException.unsupported("statement-based replication; set binlog_format = ROW");
        } else {
            definition = query.settings().isUncommittedAlter() ? null : query;
            // MySQL logs CREATE TABLE ... SELECT after BEGIN, so any other statement stands alone.
            return state == State.ANNOUNCED;
        }
        return false;
    }

    /** The quotes depend on {@code sql_quote_show_create} and ANSI_QUOTES at the time of each statement. */
    private static String unquoteName(String name) {
        String quote = name.substring(0, 1);
        return quote.equals("`") || quote.equals("\"")
                ? name.substring(1, name.length() - 1).replace(quote + quote, quote)
                : name;
    }

    private SourceTransaction finishTransaction(EventHeaderV4 header) {
        String gtidSet = position.gtidSet();
        if (position.usesGtids()) {
            if (executedGtids == null) {
                executedGtids =
                        MariadbGtidSet.isMariaGtidSet(gtid) ? new MariadbGtidSet(gtidSet) : new GtidSet(gtidSet);
            }
            executedGtids.add(gtid);
            gtidSet = executedGtids.toString();
        }
        return movePosition(position.file(), header.getNextPosition(), gtidSet, header);
    }

    private SourceTransaction movePosition(String file, long offset, String gtidSet, EventHeaderV4 header) {
        position = new SourcePosition(file, offset, position.usesGtids(), gtidSet);
        var transaction = new SourceTransaction(
                definition,
                List.copyOf(rowEvents),
                header.getEventType() != EventType.XID && !isMarkedTransactional,
                gtid,
                position,
                state == State.IDLE ? 0 : header.getTimestamp(),
                sizeBytes);
        clearTransaction();
        return transaction;
    }

    private void clearTransaction() {
        state = State.IDLE;
        definition = null;
        rowEvents.clear();
        eventCountsBySavepoint.clear();
        gtid = "";
        sizeBytes = 0;
        isMarkedTransactional = false;
        isMarkedDdl = false;
    }
}
