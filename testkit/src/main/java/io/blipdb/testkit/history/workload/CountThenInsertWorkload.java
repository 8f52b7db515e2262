package io.blipdb.testkit.history.workload;

import io.blipdb.testkit.history.checker.OutcomeChecker;
import io.blipdb.testkit.history.checker.Violations;
import io.blipdb.testkit.history.client.Isolation;
import io.blipdb.testkit.history.client.Operation;
import io.blipdb.testkit.history.client.Session;
import io.blipdb.testkit.history.client.SqlConnection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/**
 * Counts a venue's admissions and inserts one more if there is capacity. Buyers first lock the venue's row, at any
 * isolation level, except for every third venue, which relies on SERIALIZABLE alone, in a transaction or in one
 * statement. No two may see the same count.
 */
final class CountThenInsertWorkload implements Workload {
    private static final int VENUE_COUNT = 2000;
    private static final int SMALL_CAPACITY = 10;

    /** Large enough that a server gains by deriving a count from an earlier one. */
    private static final int LARGE_CAPACITY = 100;

    private final AtomicInteger currentVenue = new AtomicInteger();

    @Override
    public List<String> getSchema() {
        return List.of(
                "CREATE TABLE venues (id INT PRIMARY KEY)",
                "CREATE TABLE admissions (id BIGINT PRIMARY KEY, venue_id INT NOT NULL, observed BIGINT NOT NULL DEFAULT 0, KEY (venue_id))",
                Workload.formatInsert("venues", VENUE_COUNT, String::valueOf));
    }

    @Override
    public List<String> getInvariantQueries() {
        return List.of(
                "SELECT venue_id, observed, MIN(id), MAX(id) FROM admissions GROUP BY venue_id, observed HAVING COUNT(*) > 1");
    }

    @Override
    public List<Column> getAlterableColumns() {
        return List.of(new Column("admissions", "observed"));
    }

    @Override
    public void runOperation(Session session, RandomGenerator random) throws SQLException {
        int venue = currentVenue.get();
        int capacity = venue % 4 == 3 ? LARGE_CAPACITY : SMALL_CAPACITY;
        if (venue % 3 == 0) {
            if (random.nextInt(3) == 0) {
                admitInOneStatement(session, venue, capacity);
                return;
            }
            session.beginTransaction(Isolation.SERIALIZABLE);
        } else {
            session.beginTransaction(Isolation.chooseLevel(random));
            session.executeSql("SELECT id FROM venues WHERE id = ? FOR UPDATE", venue);
        }
        long admissionCount = session.executeSql("SELECT COUNT(*) FROM admissions WHERE venue_id = ?", venue)
                .getNumber();
        if (admissionCount < capacity) {
            session.executeSql(
                    "INSERT INTO admissions (id, venue_id, observed) VALUES (?, ?, ?)",
                    session.getOperationId(),
                    venue,
                    admissionCount);
            session.expectRow(session.getOperationId());
        } else {
            currentVenue.compareAndSet(venue, (venue + 1) % VENUE_COUNT);
        }
        session.commitTransaction();
    }

    @Override
    public void checkHistory(List<Operation> history, SqlConnection connection, Violations violations)
            throws SQLException {
        OutcomeChecker.checkRows(
                history, connection.executeSql("SELECT id FROM admissions").rows(), violations);
    }

    private static void admitInOneStatement(Session session, int venue, int capacity) throws SQLException {
        String sql = "INSERT INTO admissions (id, venue_id, observed)"
                + " SELECT ?, ?, COUNT(*) FROM admissions WHERE venue_id = ? HAVING COUNT(*) < ?";
        session.expectRow(session.getOperationId());
        if (session.executeSql(sql, session.getOperationId(), venue, venue, capacity)
                        .rowCount()
                == 0) {
            session.clearExpectedRows();
        }
    }
}
