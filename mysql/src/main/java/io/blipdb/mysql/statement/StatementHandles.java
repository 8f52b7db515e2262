package io.blipdb.mysql.statement;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.mysql.packet.InputBudget;
import io.blipdb.mysql.packet.PayloadReader;
import io.blipdb.router.protocol.Fields;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.Session;
import io.blipdb.sql.session.plan.PreparedStatement;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.collection.IntObjectHashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The prepared statements of one connection, by id. */
public final class StatementHandles {
    private final IntObjectHashMap<StatementHandle> handles = new IntObjectHashMap<>();
    private int lastId;
    private int executedId;
    private boolean mayHaveUnexportedState;

    /** The handles whose exported state differs from a router's copy, or null if there are none. */
    private @Nullable Set<Integer> changedIds;

    private boolean tracksChanges;

    /** Asks the router for the state of a handle. Without it, a handle that does not fit in the memory cannot be restored. */
    private @Nullable IntFunction<CompletableFuture<byte[]>> stateLoader;

    /** The handles that only the router holds. */
    private final Set<Integer> unloadedIds = new HashSet<>();

    /** The handles that were loaded for a request although they did not fit. */
    private final Set<Integer> idsBeyondLimit = new HashSet<>();

    /** Returns the id of the new handle. */
    public int addStatement(PreparedStatement statement) {
        putHandle(++lastId, statement);
        return lastId;
    }

    /** Recreates the handle whose {@link StatementHandle#exportState} was {@code state}. */
    public void restoreHandle(int id, byte[] state, Session session) {
        if (!tryRestoreHandle(id, state, session)) {
            putRestoredHandle(id, state, session, true);
            idsBeyondLimit.add(id);
        }
    }

    /** Like {@link #restoreHandle}, but leaves a handle that does not fit in the memory to the router. */
    public void restoreHandleIfFitting(int id, byte[] state, Session session) {
        if (!tryRestoreHandle(id, state, session)) {
            unloadedIds.add(id);
        }
    }

    public void setStateLoader(IntFunction<CompletableFuture<byte[]>> loader) {
        stateLoader = loader;
    }

    public boolean hasUnloadedHandles() {
        return !unloadedIds.isEmpty();
    }

    /** Returns the argument of {@link #loadHandle}, or null unless only the router holds the handle with {@code id}. */
    public @Nullable CompletableFuture<byte[]> requestUnloadedState(int id) {
        return unloadedIds.contains(id) ? requireNonNull(stateLoader).apply(id) : null;
    }

    /** Like {@link #restoreHandle}, but no change for the router, whose {@code state} it is. */
    public void loadHandle(int id, byte[] state, Session session) {
        restoreHandle(id, state, session);
        requireNonNull(changedIds).remove(id);
    }

    /** Follows each response. A handle stays while the router lacks some of its state. */
    public void unloadHandlesBeyondLimit() {
        if (idsBeyondLimit.isEmpty()) {
            return;
        }
        for (int id : List.copyOf(idsBeyondLimit)) {
            if (!listChangedIds().contains(id) && !handles.get(id).hasUnexportedState()) {
                handles.remove(id).getStatement().close();
                idsBeyondLimit.remove(id);
                unloadedIds.add(id);
            }
        }
    }

    public int getLastId() {
        return lastId;
    }

    public void setLastId(int id) {
        lastId = id;
    }

    /** Returns the handle that COM_STMT_EXECUTE names, or throws error 1243. */
    public StatementHandle startExecution(int id) {
        executedId = id;
        return getHandle(id, "mysqld_stmt_execute");
    }

    /** Returns the handle that the current request executes, if any. */
    public @Nullable StatementHandle findExecutedHandle() {
        return executedId == 0 ? null : handles.get(executedId);
    }

    public void forgetExecutedHandle() {
        markParameterTypeChange();
        executedId = 0;
    }

    /** Handles COM_STMT_SEND_LONG_DATA, which ignores an unknown {@code id}. */
    public void appendLongData(int id, PayloadReader reader, int maxValueBytes) {
        StatementHandle handle = handles.get(id);
        if (handle != null) {
            mayHaveUnexportedState = true;
            handle.appendLongData(reader, maxValueBytes);
        }
    }

    /** Gives {@code cursor} to the handle that the current request executes. */
    public void addCursor(ResultCursor cursor) {
        mayHaveUnexportedState = true;
        requireNonNull(findExecutedHandle()).setCursor(cursor);
    }

    /** Returns whether a handle has long data or an open cursor, which exist only on this node. */
    public boolean hasUnexportedState() {
        mayHaveUnexportedState =
                mayHaveUnexportedState && handles.values().stream().anyMatch(StatementHandle::hasUnexportedState);
        return mayHaveUnexportedState;
    }

    public void startTrackingChanges() {
        tracksChanges = true;
    }

    public boolean hasChanges() {
        markParameterTypeChange();
        return changedIds != null && !changedIds.isEmpty();
    }

    /** Returns the handles that were added, closed or given other parameter types since {@link #clearChanges}. */
    public Set<Integer> listChangedIds() {
        markParameterTypeChange();
        return changedIds == null ? Set.of() : changedIds;
    }

    public void clearChanges() {
        if (changedIds != null) {
            changedIds = null;
        }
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
        if (unloadedIds.remove(id)) {
            markChange(id);
        }
        idsBeyondLimit.remove(id);
        StatementHandle handle = handles.remove(id);
        if (handle != null) {
            // A handle that was never exported must not stay listed, or an immovable session would grow without bound.
            if (changedIds == null || !changedIds.remove(id) || handle.wasExported()) {
                markChange(id);
            }
            handle.reset();
            handle.getStatement().close();
        }
    }

    public void closeAll() {
        List.copyOf(handles.keySet()).forEach(this::closeHandle);
        List.copyOf(unloadedIds).forEach(this::closeHandle);
    }

    /** Returns false if the statement does not fit in the memory, or throws error 1461 if there is no {@link #stateLoader}. */
    private boolean tryRestoreHandle(int id, byte[] state, Session session) {
        closeHandle(id);
        try {
            putRestoredHandle(id, state, session, false);
            return true;
        } catch (SqlException error) {
            if (stateLoader == null || error.getCode() != ErrorCode.MAX_PREPARED_STMT_COUNT_REACHED) {
                throw error;
            }
            return false;
        }
    }

    private void putRestoredHandle(int id, byte[] state, Session session, boolean ignoresLimits) {
        ByteBuf source = Unpooled.wrappedBuffer(state);
        putHandle(id, session.restorePreparedStatement(Fields.readArray(source), ignoresLimits))
                .restoreState(Fields.readArray(source), state);
    }

    @CanIgnoreReturnValue
    private StatementHandle putHandle(int id, PreparedStatement statement) {
        StatementHandle handle = new StatementHandle(statement, new InputBudget());
        handles.put(id, handle);
        markChange(id);
        return handle;
    }

    private void markParameterTypeChange() {
        StatementHandle executed = tracksChanges ? findExecutedHandle() : null;
        if (executed != null && !executed.isExportCurrent()) {
            markChange(executedId);
        }
    }

    private void markChange(int id) {
        if (tracksChanges) {
            if (changedIds == null) {
                changedIds = new LinkedHashSet<>();
            }
            changedIds.add(id);
        }
    }
}
