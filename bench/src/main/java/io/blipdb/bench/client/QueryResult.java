package io.blipdb.bench.client;

import java.util.Arrays;

/**
 * The response to one statement. Only the first column of each row is decoded, as an unsigned integer. A connection
 * reuses its instance, so the values are valid until the next statement is sent.
 */
public final class QueryResult {
    /** MySQL's client-side code for a connection that closed before the response. */
    public static final int CONNECTION_LOST = 2013;

    private static final int RECORD_CHANGED = 1020;
    private static final int LOCK_WAIT_TIMEOUT = 1205;
    private static final int DEADLOCK = 1213;
    private static final int GROUP_REPLICATION_ROLLBACK = 3101;

    private int errorCode;
    private String errorMessage = "";
    private int rowCount;
    private long[] firstColumn = new long[32];

    public boolean isError() {
        return errorCode != 0;
    }

    /** Returns whether the transaction lost a conflict and certainly did not commit. */
    public boolean isConflict() {
        return errorCode == DEADLOCK
                || errorCode == LOCK_WAIT_TIMEOUT
                || errorCode == RECORD_CHANGED
                || errorCode == GROUP_REPLICATION_ROLLBACK;
    }

    public int getErrorCode() {
        return errorCode;
    }

    public String describeError() {
        return "error " + errorCode + ": " + errorMessage;
    }

    /** Returns the number of rows returned by a query, or affected by any other statement. */
    public int getRowCount() {
        return rowCount;
    }

    public long getFirstColumn(int rowIndex) {
        return firstColumn[rowIndex];
    }

    void reset() {
        errorCode = 0;
        rowCount = 0;
    }

    void setError(int code, String message) {
        errorCode = code;
        errorMessage = message;
    }

    void setAffectedRows(int count) {
        rowCount = count;
    }

    void addRow(long firstColumnValue) {
        if (rowCount == firstColumn.length) {
            firstColumn = Arrays.copyOf(firstColumn, 2 * rowCount);
        }
        firstColumn[rowCount++] = firstColumnValue;
    }
}
