package io.blipdb.testkit.history.workload;

import io.blipdb.sql.catalog.Column;
import io.blipdb.testkit.history.checker.Violations;
import io.blipdb.testkit.history.client.Operation;
import io.blipdb.testkit.history.client.Session;
import io.blipdb.testkit.history.client.SqlConnection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * Sells numbered units of one show by calls that lock its row, so that calls execute on each other's uncommitted
 * writes. A call that finds no unit left returns the negated stock, and its client extends that.
 */
final class HotCallWorkload implements Workload {
    private static final int STOCK_INCREMENT = 50;

    private final Map<Long, Long> reportedUnits = new ConcurrentHashMap<>();

    /** The highest unit that an ended call has reported as sold. */
    private final AtomicLong highestSoldUnit = new AtomicLong();

    private final Queue<String> staleAnswers = new ConcurrentLinkedQueue<>();

    @Override
    public List<String> getSchema() {
        return List.of(
                "CREATE TABLE hot_show (id INT PRIMARY KEY, stock BIGINT NOT NULL, sold BIGINT NOT NULL)",
                "CREATE TABLE hot_sales (id BIGINT PRIMARY KEY, unit BIGINT NOT NULL)",
                "CREATE TABLE hot_audit (id BIGINT AUTO_INCREMENT PRIMARY KEY, sale_id BIGINT NOT NULL, show_id INT NOT NULL,"
                        + " KEY (sale_id), FOREIGN KEY (show_id) REFERENCES hot_show (id))",
                "INSERT INTO hot_show VALUES (1, " + STOCK_INCREMENT + ", 0)",
                """
                CREATE PROCEDURE sell_hot(sale BIGINT) BEGIN
                  DECLARE unit, last_unit BIGINT;
                  DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN ROLLBACK; RESIGNAL; END;
                  START TRANSACTION;
                  SELECT sold + 1, stock INTO unit, last_unit FROM hot_show WHERE id = 1 FOR UPDATE;
                  IF unit <= last_unit THEN
                    UPDATE hot_show SET sold = unit WHERE id = 1;
                    INSERT INTO hot_sales VALUES (sale, unit);
                    INSERT INTO hot_audit (sale_id, show_id) VALUES (sale, 1);
                  END IF;
                  COMMIT;
                  SELECT IF(unit <= last_unit, unit, -last_unit);
                END""");
    }

    @Override
    public List<String> getInvariantQueries() {
        return List.of(
                "SELECT sold FROM hot_show WHERE sold > stock OR (sold, sold, sold) <> (SELECT COUNT(*), COUNT(DISTINCT unit), IFNULL(MAX(unit), 0) FROM hot_sales)",
                "SELECT sold FROM hot_show WHERE (sold, sold) <> (SELECT COUNT(*), COUNT(DISTINCT sale_id) FROM hot_audit)");
    }

    @Override
    public List<Column> getAlterableColumns() {
        return List.of(new Column("hot_show", "sold"));
    }

    @Override
    public void runOperation(Session session, RandomGenerator random) throws SQLException {
        long sale = session.getOperationId();
        long earlierUnit = highestSoldUnit.get();
        // If the outcome stays unknown, the row may exist.
        session.expectRow(sale);
        long answer = session.executeSql("CALL sell_hot(?)", sale).getNumber();
        if (answer > 0 ? answer <= earlierUnit : -answer < earlierUnit) {
            staleAnswers.add(
                    "the CALL of operation %d returned %d after unit %d was sold".formatted(sale, answer, earlierUnit));
        }
        // "Sold out" promises that the last unit stays sold, so that no later call gets it.
        highestSoldUnit.accumulateAndGet(Math.abs(answer), Math::max);
        if (answer > 0) {
            reportedUnits.put(sale, answer);
        } else {
            session.clearExpectedRows();
            session.executeSql(
                    "UPDATE hot_show SET stock = stock + ? WHERE id = 1 AND stock = ?", STOCK_INCREMENT, -answer);
        }
    }

    @Override
    public void checkHistory(List<Operation> history, SqlConnection connection, Violations violations)
            throws SQLException {
        staleAnswers.forEach(answer -> violations.add(Violations.Kind.WRONG_ANSWER, answer));
        StoredProgramWorkload.checkSales("hot_sales", reportedUnits, history, connection, violations);
    }
}
