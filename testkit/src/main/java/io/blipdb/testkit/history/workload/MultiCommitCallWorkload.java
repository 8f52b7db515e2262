package io.blipdb.testkit.history.workload;

import io.blipdb.testkit.history.checker.OutcomeChecker;
import io.blipdb.testkit.history.checker.Violations;
import io.blipdb.testkit.history.client.Operation;
import io.blipdb.testkit.history.client.Session;
import io.blipdb.testkit.history.client.SqlConnection;
import java.sql.SQLException;
import java.util.List;
import java.util.random.RandomGenerator;

/** Calls a procedure that commits, waits, and commits again. A failed call may keep its first step, but no step may happen twice. */
final class MultiCommitCallWorkload implements Workload {
    @Override
    public List<String> getSchema() {
        return List.of(
                "CREATE TABLE call_steps (id BIGINT AUTO_INCREMENT PRIMARY KEY, call_id BIGINT NOT NULL, step INT NOT NULL, KEY (call_id))",
                """
                CREATE PROCEDURE take_steps(operation BIGINT) BEGIN
                  INSERT INTO call_steps (call_id, step) VALUES (operation, 1);
                  DO SLEEP(0.002);
                  START TRANSACTION;
                  INSERT INTO call_steps (call_id, step) VALUES (operation, 2);
                  SAVEPOINT second_step;
                  INSERT INTO call_steps (call_id, step) VALUES (operation, 2);
                  ROLLBACK TO second_step;
                  COMMIT;
                END""");
    }

    @Override
    public List<String> getInvariantQueries() {
        return List.of(
                "SELECT call_id FROM call_steps GROUP BY call_id HAVING COUNT(*) <> MAX(step) OR MIN(step) <> 1");
    }

    @Override
    public void runOperation(Session session, RandomGenerator random) throws SQLException {
        session.expectRow(session.getOperationId());
        session.executeSql("CALL take_steps(?)", session.getOperationId());
    }

    @Override
    public void checkHistory(List<Operation> history, SqlConnection connection, Violations violations)
            throws SQLException {
        OutcomeChecker.checkRows(
                history,
                connection
                        .executeSql("SELECT call_id FROM call_steps WHERE step = 2")
                        .rows(),
                violations);
    }
}
