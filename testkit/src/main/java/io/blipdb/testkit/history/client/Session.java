package io.blipdb.testkit.history.client;

import io.blipdb.testkit.history.client.Operation.Exchange;
import io.blipdb.testkit.history.client.Operation.Outcome;
import io.blipdb.testkit.history.client.SqlConnection.Reply;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Executes and records the statements of one operation. Only the last statement may commit a recorded write. */
public final class Session {
    private final long operationId;
    private final SqlConnection connection;
    private final long startNanos = System.nanoTime();
    private final List<Exchange> exchanges = new ArrayList<>();
    private final List<Event> events = new ArrayList<>();
    private boolean inTransaction;

    public Session(long operationId, SqlConnection connection) {
        this.operationId = operationId;
        this.connection = connection;
    }

    /** Returns a positive number that is unique in the history. */
    public long getOperationId() {
        return operationId;
    }

    public Reply executeSql(String sql, Object... parameters) throws SQLException {
        try {
            Reply reply = connection.executeSql(sql, parameters);
            exchanges.add(new Exchange(sql, List.of(parameters), reply));
            return reply;
        } catch (SQLException failure) {
            exchanges.add(new Exchange(
                    sql, List.of(parameters), "error " + failure.getErrorCode() + " " + failure.getMessage()));
            throw failure;
        }
    }

    /** Applies to the next transaction. Does not request SERIALIZABLE, because that is promised to be the default. */
    public void setIsolation(Isolation isolation) throws SQLException {
        if (isolation != Isolation.SERIALIZABLE) {
            executeSql("SET TRANSACTION ISOLATION LEVEL " + isolation.toSql());
        }
    }

    public void beginTransaction(Isolation isolation) throws SQLException {
        inTransaction = true;
        setIsolation(isolation);
        executeSql("BEGIN");
    }

    public void commitTransaction() throws SQLException {
        inTransaction = false;
        executeSql("COMMIT");
    }

    public void recordEvent(Event event) {
        events.add(event);
    }

    /** Records an {@link Event.ExpectedRow}. Call it before the statement that commits the row. */
    public void expectRow(Object... values) {
        events.add(new Event.ExpectedRow(
                Arrays.stream(values).map(Object::toString).toList()));
    }

    public void clearExpectedRows() {
        events.removeIf(Event.ExpectedRow.class::isInstance);
    }

    /** Records an {@link Event.WrongAnswer} unless {@code correct}. */
    public void checkAnswer(boolean correct, String description) {
        if (!correct) {
            events.add(new Event.WrongAnswer(description));
        }
    }

    /** Returns the record of the operation, which ended now, with {@code failure} if it failed. */
    public Operation finishOperation(int nodeIndex, @Nullable SQLException failure) {
        int errorCode = Operation.NO_ERROR;
        Outcome outcome = Outcome.COMMITTED;
        if (failure != null) {
            errorCode = failure.getErrorCode() > 0 ? failure.getErrorCode() : Operation.CONNECTION_LOST;
            outcome = errorCode == Operation.CONNECTION_LOST && !inTransaction ? Outcome.UNKNOWN : Outcome.ABORTED;
        }
        return new Operation(
                operationId,
                nodeIndex,
                startNanos,
                System.nanoTime(),
                outcome,
                errorCode,
                List.copyOf(exchanges),
                List.copyOf(events));
    }
}
