package io.blipdb.mysql;

import io.blipdb.mysql.statement.ResultCursor;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.SqlEngine;
import java.util.concurrent.CompletableFuture;

/** Answers one COM_STMT_FETCH. A worker reads each chunk, and the event loop sends it at the client's pace. */
record CursorFetch(Connection connection, SqlEngine engine, ResultCursor cursor) {
    void sendRows(long rowCount) {
        ConnectionOutput output = connection.getOutput();
        var _ = CompletableFuture.supplyAsync(() -> cursor.readRows(rowCount), engine::executeOnWorker)
                .whenCompleteAsync(
                        (rows, failure) -> connection.runGuarded(() -> {
                            if (!cursor.isOpen()) {
                                return;
                            }
                            if (failure == null) {
                                writeRows(rows, rowCount - rows.rowCount());
                            } else if (failure.getCause() instanceof SqlException error) {
                                cursor.close();
                                output.finishWithError(error);
                            } else {
                                connection.closeAfterInternalError(failure);
                            }
                        }),
                        output.getEventLoop());
    }

    private void writeRows(ResultCursor.Rows rows, long remainingCount) {
        ConnectionOutput output = connection.getOutput();
        output.getPackets().writePackets(rows.packets());
        if (rows.isLast()) {
            cursor.close();
        }
        if (rows.isLast() || remainingCount == 0) {
            output.getResponses().writeCursorStatus(cursor.isOpen());
            output.finishRequest();
        } else {
            output.flushOutput().thenRun(output.guardTask(() -> sendRows(remainingCount)));
        }
    }
}
