package io.blipdb.testkit.history.workload;

import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.testkit.history.checker.OutcomeChecker;
import io.blipdb.testkit.history.checker.Violations;
import io.blipdb.testkit.history.client.Isolation;
import io.blipdb.testkit.history.client.Operation;
import io.blipdb.testkit.history.client.Session;
import io.blipdb.testkit.history.client.SqlConnection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Writes a debit and a credit. After an error that ends the transaction it sends no ROLLBACK, but waits for its node
 * and sends a statement that commits implicitly, which must find nothing to commit.
 */
final class InterruptedTransactionWorkload implements Workload {
    private static final Duration PAUSE = Duration.ofMillis(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    @Override
    public List<String> getSchema() {
        return List.of("CREATE TABLE ledger_lines (transfer BIGINT, amount INT, PRIMARY KEY (transfer, amount))");
    }

    @Override
    public void runOperation(Session session, RandomGenerator random) throws SQLException {
        // At this level the second statement waits for a barrier, so a loss of the quorum meets it.
        session.beginTransaction(Isolation.READ_COMMITTED);
        insertEntry(session, -1);
        Uninterruptibles.sleepUninterruptibly(PAUSE);
        try {
            insertEntry(session, 1);
        } catch (SQLException failure) {
            if (failure.getErrorCode() == Operation.NOT_PRIMARY || failure.getErrorCode() == Operation.CONFLICT) {
                waitUntilReady(session);
                session.executeSql(Workload.chooseOption(random, "BEGIN", "START TRANSACTION READ ONLY", "COMMIT"));
            }
            throw failure;
        }
        session.commitTransaction();
    }

    @Override
    public void checkHistory(List<Operation> history, SqlConnection connection, Violations violations)
            throws SQLException {
        OutcomeChecker.checkRows(
                history,
                connection
                        .executeSql("SELECT transfer, amount FROM ledger_lines")
                        .rows(),
                violations);
    }

    private static void insertEntry(Session session, int amount) throws SQLException {
        session.expectRow(session.getOperationId(), amount);
        session.executeSql("INSERT INTO ledger_lines VALUES (?, ?)", session.getOperationId(), amount);
    }

    private static void waitUntilReady(Session session) throws SQLException {
        while (session.executeSql("SHOW STATUS LIKE 'wsrep_ready'")
                .rows()
                .getFirst()
                .contains("OFF")) {
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
    }
}
