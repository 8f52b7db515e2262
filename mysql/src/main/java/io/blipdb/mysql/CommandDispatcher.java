package io.blipdb.mysql;

import io.blipdb.mysql.packet.PacketWriter;
import io.blipdb.mysql.packet.PayloadReader;
import io.blipdb.mysql.result.ResponseWriter;
import io.blipdb.mysql.result.RowFormat;
import io.blipdb.mysql.statement.ResultCursor;
import io.blipdb.mysql.statement.StatementHandle;
import io.blipdb.mysql.statement.StatementHandles;
import io.blipdb.sql.catalog.TemporarySchema;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.ClientText;
import io.blipdb.sql.parser.RequestText;
import io.blipdb.sql.session.BatchedQuery;
import io.blipdb.sql.session.QueuedRequest;
import io.blipdb.sql.session.Session;
import io.blipdb.sql.session.SqlEngine;
import io.blipdb.sql.session.state.PlanningSettings;
import io.blipdb.sql.session.variable.SystemVariable;
import io.blipdb.sql.session.variable.SystemVariables;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decodes the commands of an authenticated connection and passes them to its session. */
final class CommandDispatcher {
    private static final int COM_QUIT = 0x01;
    private static final int COM_INIT_DB = 0x02;
    private static final int COM_QUERY = 0x03;
    private static final int COM_FIELD_LIST = 0x04;
    private static final int COM_STATISTICS = 0x09;
    private static final int COM_PROCESS_KILL = 0x0C;
    private static final int COM_PING = 0x0E;
    private static final int COM_CHANGE_USER = 0x11;
    private static final int COM_BINLOG_DUMP = 0x12;
    private static final int COM_REGISTER_REPLICA = 0x15;
    private static final int COM_STMT_PREPARE = 0x16;
    private static final int COM_STMT_EXECUTE = 0x17;
    private static final int COM_STMT_SEND_LONG_DATA = 0x18;
    private static final int COM_STMT_CLOSE = 0x19;
    private static final int COM_STMT_RESET = 0x1A;
    private static final int COM_SET_OPTION = 0x1B;
    private static final int COM_STMT_FETCH = 0x1C;
    private static final int COM_BINLOG_DUMP_GTID = 0x1E;
    private static final int COM_RESET_CONNECTION = 0x1F;
    static final int NO_CONTINUATION = -1;

    /** Where the text starts in a packet of COM_QUERY. */
    static final int QUERY_TEXT_INDEX = PacketWriter.HEADER_BYTES + 1;

    private static final int MAX_SHORT_QUERY_BYTES = 4096;
    private static final int OPTION_MULTI_STATEMENTS_ON = 0;

    private final ConnectionOutput output;
    private final ResponseWriter responses;
    private final Session session;
    private final Authenticator authenticator;
    private final SqlEngine engine;
    private final StatementHandles statements;
    private @Nullable BinaryLogSender logSender;
    private boolean isMariaDbBinlogProgram;
    private int resumeOffset;
    private int resumeSequenceId = NO_CONTINUATION;

    CommandDispatcher(
            ConnectionOutput output, Authenticator authenticator, SqlEngine engine, StatementHandles statements) {
        this.output = output;
        this.responses = output.getResponses();
        this.session = output.getSession();
        this.authenticator = authenticator;
        this.engine = engine;
        this.statements = statements;
    }

    StatementHandles getStatements() {
        return statements;
    }

    /** Makes the next request continue after the commits that it has made, and answered, on another node. */
    void continueNextRequest(int offset, int sequenceId) {
        resumeOffset = offset;
        resumeSequenceId = sequenceId;
    }

    void dispatchCommand(byte[] payload) {
        if (releasesNamedLocks(payload)) {
            // A router that repeated the command on another node would find the locks lost, and close the connection.
            CompletableFuture<?> pin = output.pinSession();
            if (pin.state() != Future.State.SUCCESS) {
                pin.thenRun(output.guardTask(() -> dispatchCommand(payload)));
                return;
            }
        }
        if (statements.hasUnloadedHandles() && tryLoadStatement(payload)) {
            return;
        }
        int offset = resumeOffset;
        if (resumeSequenceId != NO_CONTINUATION) {
            output.getPackets().setSequenceId(resumeSequenceId);
            continueNextRequest(0, NO_CONTINUATION);
        }
        statements.forgetExecutedHandle();
        PayloadReader reader = new PayloadReader(payload);
        try {
            int command = reader.readByte();
            if (session.isPasswordExpired() && isRefusedInSandbox(command)) {
                throw new SqlException(ErrorCode.MUST_CHANGE_PASSWORD);
            }
            switch (command) {
                case COM_QUERY -> executeText(readText(payload), offset);
                case COM_STMT_EXECUTE -> executePrepared(reader);
                case COM_STMT_PREPARE -> prepareStatement(readStatement(payload));
                case COM_STMT_SEND_LONG_DATA -> appendLongData(reader);
                case COM_STMT_CLOSE -> {
                    statements.closeHandle(readStatementId(reader));
                    output.finishRequest();
                }
                case COM_STMT_RESET -> {
                    statements
                            .getHandle(readStatementId(reader), "mysqld_stmt_reset")
                            .reset();
                    output.finishWithOk();
                }
                case COM_STMT_FETCH -> fetchRows(readStatementId(reader), reader.readInteger(4));
                case COM_PING, COM_REGISTER_REPLICA -> {
                    session.clearRowCount();
                    output.finishWithOk();
                }
                case COM_BINLOG_DUMP -> startLogSender(sender -> sender.startAtPosition(reader));
                case COM_BINLOG_DUMP_GTID -> startLogSender(sender -> sender.startAfterGtids(reader));
                case COM_QUIT -> output.disconnect();
                case COM_INIT_DB ->
                    executeText("USE "
                            + quoteIdentifier(
                                    ClientText.decode(readText(payload).getString(), getCharacterSet())));
                case COM_PROCESS_KILL -> executeText("KILL " + reader.readInteger(4));
                case COM_FIELD_LIST -> listFields(getCharacterSet().decode(reader.readTerminatedBytes()));
                case COM_STATISTICS -> sendStatistics();
                case COM_SET_OPTION -> {
                    session.setMultiStatementsAllowed(reader.readInteger(2) == OPTION_MULTI_STATEMENTS_ON);
                    responses.writeEndOfResult(false);
                    output.finishRequest();
                }
                case COM_RESET_CONNECTION -> {
                    closeStatements();
                    session.reset(output::finishWithOk);
                }
                case COM_CHANGE_USER -> {
                    closeStatements();
                    authenticator.changeUser(reader);
                }
                default -> {
                    // Not finishWithError, for which this code means that another node might do better.
                    responses.writeError(new SqlException(ErrorCode.UNKNOWN_COM_ERROR, "Unknown command"));
                    output.finishRequest();
                }
            }
        } catch (SqlException error) {
            output.finishWithError(error);
        }
    }

    /** Like {@link #dispatchCommand} for COM_QUERY. */
    void dispatchQuery(BatchedQuery query) {
        statements.forgetExecutedHandle();
        responses.setRowFormat(RowFormat.TEXT);
        session.executeQuery(query);
    }

    /** Returns the leading queries and executions of {@code payloads}, without an effect on their statements. */
    List<QueuedRequest> decodeQueued(List<byte[]> payloads) {
        List<QueuedRequest> requests = new ArrayList<>();
        for (byte[] payload : payloads) {
            QueuedRequest request = tryDecodeQueued(payload);
            if (request == null) {
                break;
            }
            requests.add(request);
        }
        return requests;
    }

    private @Nullable QueuedRequest tryDecodeQueued(byte[] payload) {
        PayloadReader reader = new PayloadReader(payload);
        try {
            int command = reader.readByte();
            StatementHandle handle =
                    command == COM_STMT_EXECUTE ? statements.findHandle(readStatementId(reader)) : null;
            if (handle != null) {
                return QueuedRequest.ofPrepared(
                        handle.getStatement(), handle.peekParameters(reader, getCharacterSet()));
            }
            return command == COM_QUERY ? QueuedRequest.ofText(readText(payload)) : null;
        } catch (SqlException _) {
            // The request gets that error in its turn.
            return null;
        }
    }

    /** Returns whether {@code payload} is a query, a preparation or an execution. */
    static boolean isSqlCommand(byte[] payload) {
        return payload.length > 0
                && (payload[0] == COM_QUERY || payload[0] == COM_STMT_EXECUTE || payload[0] == COM_STMT_PREPARE);
    }

    /** Returns null unless {@code input} is one short packet of COM_QUERY without a terminator. It consumes nothing. */
    static byte @Nullable [] copyShortQuery(ByteBuf input) {
        int sizeBytes = input.readableBytes();
        return sizeBytes > QUERY_TEXT_INDEX
                        && sizeBytes <= MAX_SHORT_QUERY_BYTES
                        && input.getIntLE(input.readerIndex()) == sizeBytes - PacketWriter.HEADER_BYTES
                        && input.getByte(input.readerIndex() + PacketWriter.HEADER_BYTES) == COM_QUERY
                        && input.getByte(input.writerIndex() - 1) != 0
                ? ByteBufUtil.getBytes(input)
                : null;
    }

    void closeStatements() {
        statements.closeAll();
        if (logSender != null) {
            logSender.cancelDump();
        }
    }

    void setMariaDbBinlogProgram(boolean isProgram) {
        isMariaDbBinlogProgram = isProgram;
    }

    boolean isSendingLog() {
        return logSender != null && !logSender.isEnded();
    }

    /** The session checks the commands that become statements. */
    private static boolean isRefusedInSandbox(int command) {
        return switch (command) {
            case COM_BINLOG_DUMP, COM_BINLOG_DUMP_GTID, COM_REGISTER_REPLICA, COM_STATISTICS -> true;
            default -> false;
        };
    }

    /** Returns whether {@code payload} names a statement that only the router holds, and is dispatched once that has arrived. */
    private boolean tryLoadStatement(byte[] payload) {
        if (payload.length <= Integer.BYTES) {
            return false;
        }
        PayloadReader reader = new PayloadReader(payload);
        boolean needsStatement = switch (reader.readByte()) {
            case COM_STMT_EXECUTE, COM_STMT_SEND_LONG_DATA, COM_STMT_RESET, COM_STMT_FETCH -> true;
            default -> false;
        };
        int id = readStatementId(reader);
        CompletableFuture<byte[]> state = needsStatement ? statements.requestUnloadedState(id) : null;
        if (state != null) {
            state.thenRun(output.guardTask(() -> {
                statements.loadHandle(id, state.join(), session);
                dispatchCommand(payload);
            }));
        }
        return state != null;
    }

    private boolean releasesNamedLocks(byte[] payload) {
        return payload.length > 0
                && (payload[0] == COM_RESET_CONNECTION || payload[0] == COM_CHANGE_USER)
                && session.getMigration().holdsNamedLocks();
    }

    private void startLogSender(Consumer<BinaryLogSender> starter) {
        var sender = new BinaryLogSender(output);
        starter.accept(sender);
        logSender = sender;
    }

    private void executeText(String sql) {
        executeText(RequestText.of(sql), 0);
    }

    private void executeText(RequestText text, int offset) {
        responses.setRowFormat(RowFormat.TEXT);
        // That program refuses every version 8, although it reads its format, which is that of 5.7.
        boolean hidesVersion = isMariaDbBinlogProgram && text.getString().equals("SELECT VERSION()");
        session.executeText(hidesVersion ? RequestText.of("SELECT '5.7.0-BlipDB'") : text, offset);
    }

    private void executePrepared(PayloadReader reader) {
        StatementHandle handle = statements.startExecution(readStatementId(reader));
        responses.setRowFormat(RowFormat.BINARY);
        @Nullable Object[] parameters = handle.readParameters(reader, getCharacterSet());
        output.setCursorAccepted(handle.acceptsCursor());
        session.executePrepared(handle.getStatement(), parameters);
    }

    private void fetchRows(int statementId, long rowCount) {
        ResultCursor cursor =
                statements.getHandle(statementId, "mysqld_stmt_fetch").findOpenCursor();
        if (cursor == null) {
            throw new SqlException(ErrorCode.STMT_HAS_NO_OPEN_CURSOR, statementId);
        }
        output.createFetch(cursor).sendRows(rowCount);
    }

    private void prepareStatement(String sql) {
        session.prepareStatement(
                sql,
                statement -> {
                    responses.writePrepareOk(statements.addStatement(statement), statement);
                    output.finishRequest();
                },
                output::finishWithError);
    }

    private void appendLongData(PayloadReader reader) {
        statements.appendLongData(readStatementId(reader), reader, (int)
                session.getVariables().getInteger(SystemVariable.MAX_ALLOWED_PACKET));
        output.finishRequest();
    }

    private void listFields(String tableName) {
        session.prepareStatement(
                "SELECT * FROM " + quoteIdentifier(tableName),
                statement -> {
                    responses.writeFieldList(statement.getResultDescription().getColumns());
                    statement.close();
                    output.finishRequest();
                },
                output::finishWithError);
    }

    private void sendStatistics() {
        Map<String, String> status = engine.getStatusVariables();
        responses.writePlainText("Uptime: %s  Threads: %s  Questions: %s  Slow queries: %s"
                .formatted(
                        status.get("Uptime"),
                        status.get("Threads_connected"),
                        status.get("Questions"),
                        status.get("Slow_queries")));
        output.finishRequest();
    }

    private RequestText readText(byte[] payload) {
        // Some C clients, such as mysqlslap, send the terminator of their string too.
        int end = payload[payload.length - 1] == 0 ? payload.length - 1 : payload.length;
        return RequestText.ofBytes(end == payload.length ? payload : Arrays.copyOf(payload, end), 1);
    }

    private String readStatement(byte[] payload) {
        SystemVariables variables = session.getVariables();
        Collation collation = variables.getCollation(SystemVariable.COLLATION_CONNECTION);
        return ClientText.transcode(
                readText(payload).getString(),
                getCharacterSet(),
                collation.getCharacterSet(),
                PlanningSettings.of(null, variables.getSqlMode(), collation, TemporarySchema.EMPTY)
                        .parserOptions());
    }

    private CharacterSet getCharacterSet() {
        return session.getVariables().getStatementSettings().clientCharacterSet();
    }

    private static int readStatementId(PayloadReader reader) {
        return (int) reader.readInteger(4);
    }

    private static String quoteIdentifier(String name) {
        return "`" + name.replace("`", "``") + "`";
    }
}
