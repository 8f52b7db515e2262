package io.blipdb.testkit.history.workload;

import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.testkit.history.client.Session;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Numbers invoices with separate autocommit statements, which only {@code LOCK TABLES} keeps from interleaving. */
final class TableLockWorkload implements Workload {
    private static final Duration HOLD_TIME = Duration.ofMillis(100);

    private interface TableLock extends AutoCloseable {
        @Override
        void close() throws SQLException;
    }

    @Override
    public List<String> getSchema() {
        return List.of("CREATE TABLE invoices (id BIGINT PRIMARY KEY, number BIGINT NOT NULL)");
    }

    @Override
    public List<String> getInvariantQueries() {
        return List.of("SELECT number, MIN(id), MAX(id) FROM invoices GROUP BY number HAVING COUNT(*) > 1");
    }

    @Override
    public void runOperation(Session session, RandomGenerator random) throws SQLException {
        session.executeSql("LOCK TABLES invoices WRITE");
        // Unlike finally, this keeps the first failure when the driver refuses to use a closed connection.
        try (TableLock _ = () -> session.executeSql("UNLOCK TABLES")) {
            long number = session.executeSql("SELECT COUNT(*) FROM invoices").getNumber();
            Uninterruptibles.sleepUninterruptibly(HOLD_TIME);
            session.executeSql("INSERT INTO invoices VALUES (?, ?)", session.getOperationId(), number);
        }
    }
}
