package io.blipdb.mysql.statement;

import io.blipdb.mysql.packet.FieldType;
import io.blipdb.mysql.packet.InputBudget;
import io.blipdb.mysql.packet.PayloadReader;
import io.blipdb.router.protocol.Fields;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.plan.PreparedStatement;
import io.blipdb.sql.type.CharacterSet;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A prepared statement with the protocol state that outlives one execution: parameter types and long data. */
public final class StatementHandle {
    private static final int UNSIGNED_FLAG = 0x80;
    private static final int READ_ONLY_CURSOR_FLAG = 1;
    private static final int ITERATION_COUNT_BYTES = 4;

    private final PreparedStatement statement;
    private final InputBudget longDataBudget;
    private final int parameterCount;
    private Map<Integer, ByteArrayOutputStream> longData = Collections.emptyMap();
    /** A type code and a flag byte per parameter. Clients send them only when they change. */
    private byte[] parameterTypes = new byte[0];
    /** COM_STMT_SEND_LONG_DATA has no response, so its failure is reported by the next execution. */
    private @Nullable SqlException longDataError;

    /** The latest result of {@link #exportState}, which a transaction needs again with each execution. */
    private byte @Nullable [] exportedState;

    private boolean isExportCurrent;
    private boolean acceptsCursor;
    private @Nullable ResultCursor cursor;

    StatementHandle(PreparedStatement statement, InputBudget longDataBudget) {
        this.statement = statement;
        this.parameterCount = statement.getParameterCount();
        this.longDataBudget = longDataBudget;
    }

    public PreparedStatement getStatement() {
        return statement;
    }

    /** Encodes the statement and its parameter types, for {@link StatementHandles#restoreHandle} on another node. */
    public byte[] exportState() {
        if (exportedState == null || !isExportCurrent) {
            ByteBuf target = Unpooled.buffer();
            Fields.writeArray(target, statement.exportDefinition());
            Fields.writeArray(target, parameterTypes);
            exportedState = ByteBufUtil.getBytes(target);
            isExportCurrent = true;
        }
        return exportedState;
    }

    void restoreState(byte[] restoredTypes, byte[] state) {
        parameterTypes = restoredTypes;
        exportedState = state;
        isExportCurrent = true;
    }

    boolean wasExported() {
        return exportedState != null;
    }

    boolean isExportCurrent() {
        return isExportCurrent;
    }

    boolean hasUnexportedState() {
        return !longData.isEmpty() || longDataError != null || findOpenCursor() != null;
    }

    /** Reads COM_STMT_SEND_LONG_DATA from after its statement id. */
    void appendLongData(PayloadReader reader, int maxValueBytes) {
        try {
            int index = (int) reader.readInteger(2);
            if (index >= parameterCount) {
                throw new SqlException(ErrorCode.WRONG_ARGUMENTS, "mysqld_stmt_send_long_data");
            }
            byte[] chunk = reader.readRemainingBytes();
            if (longData.isEmpty()) {
                longData = new HashMap<>();
            }
            ByteArrayOutputStream value = longData.computeIfAbsent(index, _ -> new ByteArrayOutputStream());
            if (chunk.length > maxValueBytes - value.size()) {
                throw new SqlException(ErrorCode.NET_PACKET_TOO_LARGE);
            }
            longDataBudget.reserveBytes(chunk.length);
            value.writeBytes(chunk);
        } catch (SqlException error) {
            clearLongData();
            longDataError = error;
        }
    }

    private void clearLongData() {
        if (!longData.isEmpty()) {
            longData = Collections.emptyMap();
            longDataBudget.releaseAll();
        }
        longDataError = null;
    }

    /** Returns whether the latest execution has asked for a cursor. */
    public boolean acceptsCursor() {
        return acceptsCursor;
    }

    public @Nullable ResultCursor findOpenCursor() {
        return cursor != null && cursor.isOpen() ? cursor : null;
    }

    /** Closes the previous cursor. */
    void setCursor(@Nullable ResultCursor newCursor) {
        if (cursor != null) {
            cursor.close();
        }
        cursor = newCursor;
    }

    /** Discards long data and closes the cursor, as for COM_STMT_RESET. */
    public void reset() {
        clearLongData();
        setCursor(null);
    }

    /** Reads COM_STMT_EXECUTE from after its statement id. */
    public @Nullable Object[] readParameters(PayloadReader reader, CharacterSet characterSet) {
        setCursor(null);
        try {
            if (longDataError != null) {
                throw longDataError;
            }
            acceptsCursor = (reader.readByte() & READ_ONLY_CURSOR_FLAG) != 0;
            reader.skipBytes(ITERATION_COUNT_BYTES);
            @Nullable Object[] values = new Object[parameterCount];
            if (values.length > 0) {
                readValues(reader, characterSet, values);
            }
            return values;
        } finally {
            clearLongData();
        }
    }

    /** Like {@link #readParameters} for a later execution, which leaves this handle unchanged. */
    public @Nullable Object[] peekParameters(PayloadReader reader, CharacterSet characterSet) {
        var copy = new StatementHandle(statement, longDataBudget);
        copy.parameterTypes = parameterTypes;
        return copy.readParameters(reader, characterSet);
    }

    private void readValues(PayloadReader reader, CharacterSet characterSet, @Nullable Object[] values) {
        byte[] nullBitmap = reader.readBytes(Math.ceilDiv(values.length, Byte.SIZE));
        if (reader.readByte() != 0) {
            byte[] sentTypes = reader.readBytes(2L * values.length);
            isExportCurrent &= Arrays.equals(sentTypes, parameterTypes);
            parameterTypes = sentTypes;
        }
        for (int i = 0; i < values.length; i++) {
            ByteArrayOutputStream longValue = longData.isEmpty() ? null : longData.get(i);
            if (longValue == null && (nullBitmap[i / Byte.SIZE] & (1 << (i % Byte.SIZE))) != 0) {
                continue;
            }
            // Connector/J sends no types as long as every parameter has been NULL.
            if (parameterTypes.length == 0) {
                throw new SqlException(ErrorCode.WRONG_ARGUMENTS, "mysqld_stmt_execute");
            }
            FieldType type = FieldType.forCode(Byte.toUnsignedInt(parameterTypes[2 * i]));
            boolean unsigned = (parameterTypes[2 * i + 1] & UNSIGNED_FLAG) != 0;
            values[i] = longValue == null
                    ? ParameterDecoder.readValue(reader, type, unsigned, characterSet)
                    : ParameterDecoder.decodeString(longValue.toByteArray(), type, characterSet);
        }
    }
}
