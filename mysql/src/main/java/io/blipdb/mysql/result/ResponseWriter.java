package io.blipdb.mysql.result;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import io.blipdb.mysql.packet.Capabilities;
import io.blipdb.mysql.packet.PacketWriter;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.session.SessionSummary;
import io.blipdb.sql.session.UpdateResult;
import io.blipdb.sql.session.plan.PreparedStatement;
import io.blipdb.sql.session.plan.ResultDescription;
import io.blipdb.sql.session.program.BufferedResultSet;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.codec.CellSelection;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the responses of one connection, following its capabilities and the state of its session. */
public final class ResponseWriter {
    private static final int OK_HEADER = 0x00;
    private static final int LOCAL_FILE_HEADER = 0xFB;
    private static final int EOF_HEADER = 0xFE;
    private static final int ERROR_HEADER = 0xFF;
    private static final int STATUS_IN_TRANSACTION = 1;
    private static final int STATUS_AUTOCOMMIT = 1 << 1;
    private static final int STATUS_MORE_RESULTS = 1 << 3;
    private static final int STATUS_CURSOR_EXISTS = 1 << 6;
    private static final int STATUS_LAST_ROW_SENT = 1 << 7;
    private static final int STATUS_NO_BACKSLASH_ESCAPES = 1 << 9;
    private static final int STATUS_OUT_PARAMETERS = 1 << 12;
    private static final int MAX_WARNING_COUNT = 0xFFFF;
    private static final int MAX_MESSAGE_LENGTH = 512;
    private static final SqlType DEFAULT_PARAMETER_TYPE = SqlType.ofVarchar(16_383);

    private final PacketWriter writer;
    private final SessionSummary session;
    private Capabilities capabilities;
    private RowFormat rowFormat = RowFormat.TEXT;
    private @Nullable RowEncoder rowEncoder;
    /** The current command's result set, as long as its column definitions have not been sent. */
    private @Nullable ResultDescription unsentDescription;

    private boolean isWritingOutParameters;
    private boolean isWritingProcedureResult;
    private int cursorStatus;
    private int rowsOffset;
    private int discardOffset;
    private int discardSequenceId;

    public ResponseWriter(PacketWriter writer, SessionSummary session, Capabilities capabilities) {
        this.capabilities = capabilities;
        this.writer = writer;
        this.session = session;
    }

    public Capabilities getCapabilities() {
        return capabilities;
    }

    public void setCapabilities(Capabilities negotiatedCapabilities) {
        capabilities = negotiatedCapabilities;
    }

    public RowFormat getRowFormat() {
        return rowFormat;
    }

    public void setRowFormat(RowFormat format) {
        rowFormat = format;
        unsentDescription = null;
    }

    public void writeOk(UpdateResult result, boolean hasMoreResults) {
        writeOkPacket(OK_HEADER, result, hasMoreResults);
    }

    public void writeError(SqlException error) {
        // Connector/J reports the cancellation of a prepared query as a timeout only if the result set has begun.
        if (unsentDescription != null
                && rowFormat == RowFormat.BINARY
                && error.getCode() == ErrorCode.QUERY_INTERRUPTED) {
            startResultSet(unsentDescription);
            rowEncoder = null;
        }
        unsentDescription = null;
        writer.startPacket();
        writer.writeByte(ERROR_HEADER);
        writer.writeInteger(error.getNumber(), 2);
        if (capabilities.contains(Capabilities.PROTOCOL_41)) {
            writer.writeBytes(("#" + error.getSqlState()).getBytes(US_ASCII));
        }
        String message = Ascii.truncate(Strings.nullToEmpty(error.getMessage()), MAX_MESSAGE_LENGTH, "...");
        writer.writeBytes(getResultCharacterSet().encode(message));
        writer.endPacket();
    }

    public void startResultSet(ResultDescription description) {
        markDiscardOffset();
        unsentDescription = description;
        ColumnDefinitions columns = ColumnDefinitions.of(description, getResultCharacterSet());
        rowEncoder = new RowEncoder(
                writer, rowFormat, columns, session.getStatementSettings().timeZone());
        writeColumnCount(columns);
        writeDefinitions(columns);
        rowsOffset = writer.getSizeBytes();
    }

    /** Removes and returns the row packets of the current result set, none of which may have been sent. */
    public byte[] takeRows() {
        byte[] packets = writer.toByteArray();
        writer.truncate(rowsOffset);
        return Arrays.copyOfRange(packets, rowsOffset, packets.length);
    }

    /** Ends a result set whose rows {@link #takeRows} has moved to a cursor. Its status replaces the definitions' EOF. */
    public void writeCursorOpening() {
        ColumnDefinitions columns = ColumnDefinitions.of(requireNonNull(unsentDescription), getResultCharacterSet());
        discardResultSet();
        writeColumnCount(columns);
        writer.writePackets(columns.packets());
        writeCursorStatus(true);
    }

    public void writeCursorStatus(boolean isOpen) {
        cursorStatus = isOpen ? STATUS_CURSOR_EXISTS : STATUS_LAST_ROW_SENT;
        writeEndOfResult(false);
        cursorStatus = 0;
    }

    public void writeRow(@Nullable Object[] values) {
        requireNonNull(rowEncoder).writeRow(values);
    }

    public void writeStoredRow(byte[] row, CellSelection cells) {
        requireNonNull(rowEncoder).writeStoredRow(row, cells);
    }

    /** Writes a result set of a procedure. A client that cannot tell OUT parameters from other rows does not get them. */
    public void writeResultSet(BufferedResultSet resultSet) {
        if (resultSet.hasOutParameters() && !capabilities.contains(Capabilities.PS_MULTI_RESULTS)) {
            return;
        }
        isWritingOutParameters = resultSet.hasOutParameters();
        isWritingProcedureResult = true;
        startResultSet(resultSet.description());
        resultSet.rows().forEach(this::writeRow);
        writeEndOfResult(true);
        isWritingOutParameters = false;
        isWritingProcedureResult = false;
    }

    /** Makes the output so far permanent: {@link #discardResultSet} removes only what follows. */
    public void markDiscardOffset() {
        unsentDescription = null;
        discardOffset = writer.getSizeBytes();
        discardSequenceId = writer.getSequenceId();
    }

    /** Removes the unsent part of an unfinished result set, if there is one. */
    public void discardResultSet() {
        if (rowEncoder != null) {
            rowEncoder = null;
            writer.truncate(discardOffset);
            writer.setSequenceId(discardSequenceId);
        }
    }

    /** Ends a result set or a field list. */
    public void writeEndOfResult(boolean hasMoreResults) {
        rowEncoder = null;
        unsentDescription = null;
        if (capabilities.contains(Capabilities.DEPRECATE_EOF)) {
            writeOkPacket(EOF_HEADER, UpdateResult.EMPTY, hasMoreResults);
        } else {
            writeEofPacket(hasMoreResults);
        }
    }

    public void writePrepareOk(int statementId, PreparedStatement statement) {
        ResultDescription result = statement.getResultDescription();
        writer.startPacket();
        writer.writeByte(OK_HEADER);
        writer.writeInteger(statementId, 4);
        writer.writeInteger(result.getColumns().size(), 2);
        writer.writeInteger(statement.getParameterCount(), 2);
        writer.writeInteger(0, 3);
        writer.endPacket();
        ResultDescription parameters = new ResultDescription(statement.getInitialPlan().derivedTypes().stream()
                .map(derived -> new ResultColumn(
                        "?", derived.type().equals(SqlType.NULL) ? DEFAULT_PARAMETER_TYPE : derived.getReportedType()))
                .toList());
        writeDefinitions(ColumnDefinitions.of(parameters, getResultCharacterSet()));
        writeDefinitions(ColumnDefinitions.of(result, getResultCharacterSet()));
    }

    public void writeFieldList(List<ResultColumn> columns) {
        for (ResultColumn column : columns) {
            writer.startPacket();
            ColumnDefinitions.writeDefinition(writer, column, getResultCharacterSet());
            writer.writeLengthEncodedInteger(0); // The length of the default value, which is not reported.
            writer.endPacket();
        }
        writeEndOfResult(false);
    }

    public void writeLocalFileRequest(String fileName) {
        writer.startPacket();
        writer.writeByte(LOCAL_FILE_HEADER);
        writer.writeBytes(session.getStatementSettings().clientCharacterSet().encode(fileName));
        writer.endPacket();
    }

    public void writePlainText(String text) {
        writer.startPacket();
        writer.writeBytes(text.getBytes(UTF_8));
        writer.endPacket();
    }

    private void writeColumnCount(ColumnDefinitions columns) {
        writer.startPacket();
        writer.writeLengthEncodedInteger(columns.types().length);
        writer.endPacket();
    }

    private void writeDefinitions(ColumnDefinitions columns) {
        writer.writePackets(columns.packets());
        if (columns.types().length > 0 && !capabilities.contains(Capabilities.DEPRECATE_EOF)) {
            writeEofPacket(false);
        }
    }

    private void writeOkPacket(int header, UpdateResult result, boolean hasMoreResults) {
        writer.startPacket();
        writer.writeByte(header);
        writer.writeLengthEncodedInteger(
                capabilities.contains(Capabilities.FOUND_ROWS) ? result.foundRowCount() : result.affectedRowCount());
        writer.writeLengthEncodedInteger(result.insertId());
        writer.writeInteger(getStatusFlags(hasMoreResults), 2);
        writeWarningCount();
        if (!result.information().isEmpty()) {
            writer.writeLengthEncodedBytes(result.information().getBytes(UTF_8));
        }
        writer.endPacket();
    }

    private void writeEofPacket(boolean hasMoreResults) {
        writer.startPacket();
        writer.writeByte(EOF_HEADER);
        writeWarningCount();
        writer.writeInteger(getStatusFlags(hasMoreResults), 2);
        writer.endPacket();
    }

    /** As in MySQL, the result sets of a procedure report no warnings; only its final OK packet does. */
    private void writeWarningCount() {
        writer.writeInteger(isWritingProcedureResult ? 0 : Math.min(session.getConditionCount(), MAX_WARNING_COUNT), 2);
    }

    private int getStatusFlags(boolean hasMoreResults) {
        return (session.isInTransaction() ? STATUS_IN_TRANSACTION : 0)
                | (session.isAutocommitEnabled() ? STATUS_AUTOCOMMIT : 0)
                | (isWritingOutParameters ? STATUS_OUT_PARAMETERS | STATUS_MORE_RESULTS : 0)
                | cursorStatus
                | (hasMoreResults ? STATUS_MORE_RESULTS : 0)
                | (session.getPlanningSettings().parserOptions().noBackslashEscapes()
                        ? STATUS_NO_BACKSLASH_ESCAPES
                        : 0);
    }

    private CharacterSet getResultCharacterSet() {
        return session.getStatementSettings().resultCharacterSet();
    }
}
