package io.blipdb.mysql.statement;

import io.blipdb.mysql.packet.InputBudget;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.plan.PreparedStatement;
import io.netty.util.collection.IntObjectHashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The prepared statements of one connection, by id. */
public final class StatementHandles {
    private final IntObjectHashMap<StatementHandle> handles = new IntObjectHashMap<>();
    private final AtomicLong availableInputBytes;
    private int lastId;

    public StatementHandles(AtomicLong availableInputBytes) {
        this.availableInputBytes = availableInputBytes;
    }

    /** Returns the id of the new handle. */
    public int addStatement(PreparedStatement statement) {
        handles.put(++lastId, new StatementHandle(statement, new InputBudget(availableInputBytes)));
        return lastId;
    }

    public @Nullable StatementHandle findHandle(int id) {
        return handles.get(id);
    }

    /** Returns the handle with {@code id}, or throws error 1243 naming {@code commandName}. */
    public StatementHandle getHandle(int id, String commandName) {
        StatementHandle handle = handles.get(id);
        if (handle == null) {
            throw new SqlException(ErrorCode.UNKNOWN_STMT_HANDLER, Integer.toUnsignedString(id), commandName);
        }
        return handle;
    }

    public void closeHandle(int id) {
        StatementHandle handle = handles.remove(id);
        if (handle != null) {
            handle.clearLongData();
            handle.getStatement().close();
        }
    }

    public void closeAll() {
        List.copyOf(handles.keySet()).forEach(this::closeHandle);
    }
}
