package io.blipdb.testkit.history.client;

import java.sql.SQLException;
import java.util.List;

/** A connection to one node. Tests wrap it to emulate a defective server. */
public interface SqlConnection extends AutoCloseable {
    /**
     * The server's answer to one statement.
     *
     * @param rowCount the rows that a query returned or that a write matched
     */
    record Reply(List<List<String>> rows, int rowCount) {
        /** Returns the first column of the first row, or 0 if there is no row. */
        public long getNumber() {
            return rows.isEmpty() ? 0 : Long.parseLong(rows.getFirst().getFirst());
        }

        @Override
        public String toString() {
            return rows.isEmpty() ? rowCount + " rows" : rows.toString();
        }
    }

    @FunctionalInterface
    interface Factory {
        SqlConnection openConnection(int nodeIndex) throws SQLException;
    }

    Reply executeSql(String sql, Object... parameters) throws SQLException;

    @Override
    void close() throws SQLException;
}
