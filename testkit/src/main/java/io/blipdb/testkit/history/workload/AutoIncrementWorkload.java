package io.blipdb.testkit.history.workload;

import com.google.common.collect.Maps;
import io.blipdb.testkit.history.checker.OutcomeChecker;
import io.blipdb.testkit.history.checker.Violations;
import io.blipdb.testkit.history.checker.Violations.Kind;
import io.blipdb.testkit.history.client.Isolation;
import io.blipdb.testkit.history.client.Operation;
import io.blipdb.testkit.history.client.Operation.Outcome;
import io.blipdb.testkit.history.client.Session;
import io.blipdb.testkit.history.client.SqlConnection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Inserts rows with generated keys. A key that is generated twice shows as error 1062 or as a lost write. */
final class AutoIncrementWorkload implements Workload {
    @Override
    public List<String> getSchema() {
        return List.of(
                "CREATE TABLE orders (id BIGINT AUTO_INCREMENT PRIMARY KEY, writer BIGINT NOT NULL DEFAULT 0, line INT NOT NULL)");
    }

    @Override
    public List<String> getInvariantQueries() {
        // Drivers derive the keys of a multi-row INSERT from the first, so they must be consecutive.
        return List.of("SELECT writer FROM orders GROUP BY writer HAVING MIN(id - line) <> MAX(id - line)");
    }

    @Override
    public List<Column> getAlterableColumns() {
        return List.of(new Column("orders", "writer"));
    }

    @Override
    public void runOperation(Session session, RandomGenerator random) throws SQLException {
        long writer = session.getOperationId();
        int lineCount = random.nextInt(1, 4);
        IntStream.range(0, lineCount).forEach(line -> session.expectRow(writer, line));
        String insert = Workload.formatInsert("orders (writer, line)", lineCount, line -> writer + ", " + line);
        if (random.nextBoolean()) {
            session.executeSql(insert);
            return;
        }
        session.beginTransaction(Isolation.chooseLevel(random));
        session.executeSql(insert);
        long id = session.executeSql("SELECT LAST_INSERT_ID()").getNumber();
        session.checkAnswer(
                session.executeSql("SELECT writer FROM orders WHERE id = ? AND line = 0", id)
                                .getNumber()
                        == writer,
                "LAST_INSERT_ID() is not the first inserted row");
        session.commitTransaction();
    }

    @Override
    public void checkHistory(List<Operation> history, SqlConnection connection, Violations violations)
            throws SQLException {
        OutcomeChecker.checkRows(
                history,
                connection.executeSql("SELECT writer, line FROM orders").rows(),
                violations);
        checkIdOrder(history, connection, violations);
    }

    /** Checks that a transaction has greater ids than every transaction that was acknowledged before it started. */
    private static void checkIdOrder(List<Operation> history, SqlConnection connection, Violations violations)
            throws SQLException {
        Map<Long, Operation> operationsById = Maps.uniqueIndex(history, Operation::id);
        Operation latestStart = null;
        for (List<String> row :
                connection.executeSql("SELECT writer FROM orders ORDER BY id").rows()) {
            Operation writer = operationsById.get(Long.valueOf(row.getFirst()));
            if (writer == null) {
                continue;
            }
            if (latestStart != null
                    && writer.outcome() == Outcome.COMMITTED
                    && writer.endNanos() < latestStart.startNanos()) {
                violations.add(Kind.WRONG_ANSWER, latestStart + "\ngot a lower id than the earlier " + writer);
            }
            if (latestStart == null || writer.startNanos() > latestStart.startNanos()) {
                latestStart = writer;
            }
        }
    }
}
