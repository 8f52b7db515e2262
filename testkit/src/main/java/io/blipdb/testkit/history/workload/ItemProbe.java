package io.blipdb.testkit.history.workload;

import io.blipdb.testkit.history.client.Isolation;
import io.blipdb.testkit.history.client.Operation;
import io.blipdb.testkit.history.client.Session;
import io.blipdb.testkit.history.client.SqlConnection.Reply;
import java.sql.SQLException;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/**
 * The ways to observe a row of {@link FreshReadWorkload} with one autocommit statement. A write reveals what it has
 * read by its row count, its error or the value that it stores. Each probe returns which versions of the row agree with
 * the answer. Version 0 is an absent row.
 */
record ItemProbe(Session session, long id, int probedVersion, RandomGenerator random) {
    private static final int NO_REFERENCED_ROW = 1452;

    /** Probes increment the row's counter, but never as far as the initial value of the next version. */
    static long getInitialCounter(int version) {
        return version * 1_000_000_000L;
    }

    IntPredicate probeItem() throws SQLException {
        session.setIsolation(Isolation.chooseLevel(random));
        return switch (random.nextInt(10)) {
            case 0 -> probeByDuplicateKey();
            case 1 ->
                probeByRowCount("UPDATE items SET version = version WHERE id = ? AND version = ?", id, probedVersion);
            case 2 ->
                probeByRowCount(
                        "UPDATE items SET counter = counter + 1 WHERE id = ? AND counter >= ? AND counter < ?",
                        id,
                        getInitialCounter(probedVersion),
                        getInitialCounter(probedVersion + 1));
            case 3 ->
                probeByRowCount(
                        "INSERT INTO item_copies SELECT ?, version FROM items WHERE code = ? AND version = ?",
                        session.getOperationId(),
                        id,
                        probedVersion);
            case 4 -> probeByCopy();
            case 5 -> probeByForeignKey();
            case 6 -> {
                Reply reply = session.executeSql(
                        "SELECT id FROM items WHERE version = ? AND id >= ? ORDER BY id LIMIT 1", probedVersion, id);
                yield version -> (reply.getNumber() == id) == (version == probedVersion);
            }
            default -> {
                String sql = Workload.chooseOption(
                        random,
                        "SELECT version FROM items WHERE id = ?",
                        "SELECT version FROM items WHERE code = ?",
                        "SELECT b.version FROM items a JOIN items b ON b.id = a.version + ? WHERE a.id = 0");
                yield queryVersion(sql, id);
            }
        };
    }

    private IntPredicate queryVersion(String sql, long key) throws SQLException {
        long observedVersion = session.executeSql(sql, key).getNumber();
        return version -> version == observedVersion;
    }

    private IntPredicate probeByRowCount(String sql, Object... parameters) throws SQLException {
        int rowCount = session.executeSql(sql, parameters).rowCount();
        return version -> rowCount == (version == probedVersion ? 1 : 0);
    }

    private IntPredicate probeByCopy() throws SQLException {
        session.executeSql(
                "INSERT INTO item_copies VALUES (?, COALESCE((SELECT version FROM items WHERE id = ?), 0))",
                session.getOperationId(),
                id);
        return queryVersion("SELECT version FROM item_copies WHERE id = ?", session.getOperationId());
    }

    private IntPredicate probeByForeignKey() throws SQLException {
        String message = attemptWrite(
                NO_REFERENCED_ROW, "INSERT INTO item_references VALUES (?, ?)", session.getOperationId(), id);
        return version -> (version != 0) == message.isEmpty();
    }

    /** Row 0 always exists, so the INSERT always fails, and its message names the first row that was a duplicate. */
    private IntPredicate probeByDuplicateKey() throws SQLException {
        String message =
                attemptWrite(Operation.DUPLICATE_KEY, "INSERT INTO items (id, code) VALUES (?, ?), (0, 0)", id, id);
        session.checkAnswer(!message.isEmpty(), "a duplicate of row 0 was accepted");
        return version -> (version != 0) == message.contains("'" + id + "'");
    }

    /** Returns the message if {@code sql} fails with {@code errorCode}, and an empty string if it succeeds. */
    private String attemptWrite(int errorCode, String sql, Object... parameters) throws SQLException {
        try {
            session.executeSql(sql, parameters);
            return "";
        } catch (SQLException failure) {
            if (failure.getErrorCode() != errorCode) {
                throw failure;
            }
            return String.valueOf(failure.getMessage());
        }
    }
}
