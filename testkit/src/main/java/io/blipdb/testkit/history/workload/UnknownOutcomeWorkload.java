package io.blipdb.testkit.history.workload;

import io.blipdb.testkit.history.checker.OutcomeChecker;
import io.blipdb.testkit.history.checker.Violations;
import io.blipdb.testkit.history.checker.Violations.Kind;
import io.blipdb.testkit.history.client.Operation;
import io.blipdb.testkit.history.client.Session;
import io.blipdb.testkit.history.client.SqlConnection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;

/**
 * Looks up bookings whose INSERT failed. Right after the failure a booking may still be in flight, but one that is
 * absent after the eviction timeout must stay absent when its node returns, or a client that booked again has two.
 * The inserts conflict with nothing, so certification cannot hide a late delivery.
 */
final class UnknownOutcomeWorkload implements Workload {
    /** The default eviction timeout, and time for the view change. */
    static final Duration DECISION_TIMEOUT = Duration.ofSeconds(11);

    private final Duration decisionTimeout;
    private final Map<Long, Long> failedBookingSendNanos = new ConcurrentHashMap<>();
    private final Set<Long> absentBookings = ConcurrentHashMap.newKeySet();

    UnknownOutcomeWorkload(Duration decisionTimeout) {
        this.decisionTimeout = decisionTimeout;
    }

    @Override
    public List<String> getSchema() {
        return List.of("CREATE TABLE bookings (id BIGINT PRIMARY KEY)");
    }

    @Override
    public void runOperation(Session session, RandomGenerator random) throws SQLException {
        long startNanos = System.nanoTime();
        for (Map.Entry<Long, Long> booking : failedBookingSendNanos.entrySet()) {
            if (startNanos - booking.getValue() >= decisionTimeout.toNanos()) {
                if (session.executeSql("SELECT id FROM bookings WHERE id = ?", booking.getKey())
                                .rowCount()
                        == 0) {
                    absentBookings.add(booking.getKey());
                }
                failedBookingSendNanos.remove(booking.getKey());
                return;
            }
        }
        try {
            session.expectRow(session.getOperationId());
            session.executeSql("INSERT INTO bookings VALUES (?)", session.getOperationId());
        } catch (SQLException failure) {
            failedBookingSendNanos.put(session.getOperationId(), startNanos);
            throw failure;
        }
    }

    @Override
    public void checkHistory(List<Operation> history, SqlConnection connection, Violations violations)
            throws SQLException {
        List<List<String>> rows =
                connection.executeSql("SELECT id FROM bookings").rows();
        OutcomeChecker.checkRows(history, rows, violations);
        history.stream()
                .filter(operation -> absentBookings.contains(operation.id())
                        && rows.contains(List.of(Long.toString(operation.id()))))
                .forEach(operation -> violations.add(Kind.LATE_COMMIT, operation.toString()));
    }
}
