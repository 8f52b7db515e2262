package io.blipdb.testkit.history.workload;

import com.google.common.collect.Lists;
import io.blipdb.sql.catalog.Column;
import io.blipdb.testkit.history.checker.OutcomeChecker;
import io.blipdb.testkit.history.checker.Violations;
import io.blipdb.testkit.history.client.Isolation;
import io.blipdb.testkit.history.client.Operation;
import io.blipdb.testkit.history.client.Session;
import io.blipdb.testkit.history.client.SqlConnection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/**
 * Sells the units of one show at a time through procedures, which contain their transaction or are part of the client's.
 * Triggers number each sale with a function, and write an audit row without a unique key, so a repeated effect is visible.
 * A handler records every error other than a lock error, and must never run.
 */
final class StoredProgramWorkload implements Workload {
    private static final int SHOW_COUNT = 2000;
    private static final int STOCK = 20;

    private final AtomicInteger currentShow = new AtomicInteger();
    private final Map<Long, Long> reportedUnits = new ConcurrentHashMap<>();

    @Override
    public List<String> getSchema() {
        return List.of(
                "CREATE TABLE call_shows (id INT PRIMARY KEY, stock INT NOT NULL, sold BIGINT NOT NULL DEFAULT 0)",
                "CREATE TABLE call_sales (id BIGINT PRIMARY KEY, show_id INT NOT NULL, unit INT NOT NULL, KEY (show_id))",
                "CREATE TABLE call_audit (id BIGINT AUTO_INCREMENT PRIMARY KEY, sale_id BIGINT NOT NULL, KEY (sale_id))",
                "CREATE TABLE call_errors (id BIGINT AUTO_INCREMENT PRIMARY KEY, message TEXT)",
                Workload.formatInsert("call_shows", SHOW_COUNT, id -> id + ", " + STOCK + ", 0"),
                """
                CREATE FUNCTION take_unit(show_number INT) RETURNS INT DETERMINISTIC BEGIN
                  DECLARE unit INT;
                  SELECT sold + 1 INTO unit FROM call_shows WHERE id = show_number FOR UPDATE;
                  UPDATE call_shows SET sold = unit WHERE id = show_number;
                  RETURN unit;
                END""",
                "CREATE TRIGGER number_sale BEFORE INSERT ON call_sales FOR EACH ROW SET NEW.unit = take_unit(NEW.show_id)",
                "CREATE TRIGGER audit_sale AFTER INSERT ON call_sales FOR EACH ROW INSERT INTO call_audit (sale_id) VALUES (NEW.id)",
                """
                CREATE PROCEDURE try_sale(sale BIGINT, show_number INT, OUT sold_unit INT) BEGIN
                  DECLARE is_available BOOL;
                  DECLARE EXIT HANDLER FOR 1205, 1213, 1412 RESIGNAL;
                  DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN
                    DECLARE error_text TEXT;
                    GET STACKED DIAGNOSTICS CONDITION 1 error_text = MESSAGE_TEXT;
                    INSERT INTO call_errors (message) VALUES (error_text);
                  END;
                  SET sold_unit = 0;
                  SELECT sold < stock INTO is_available FROM call_shows WHERE id = show_number FOR UPDATE;
                  IF is_available THEN
                    INSERT INTO call_sales (id, show_id) VALUES (sale, show_number);
                    SELECT unit INTO sold_unit FROM call_sales WHERE id = sale FOR UPDATE;
                  END IF;
                END""",
                """
                CREATE PROCEDURE sell_in_transaction(sale BIGINT, show_number INT) BEGIN
                  DECLARE unit INT;
                  CALL try_sale(sale, show_number, unit);
                  SELECT unit;
                END""",
                """
                CREATE PROCEDURE sell(sale BIGINT, show_number INT, sleeps BOOL) BEGIN
                  DECLARE unit INT;
                  DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN ROLLBACK; RESIGNAL; END;
                  IF sleeps THEN DO SLEEP(0.001); END IF;
                  START TRANSACTION;
                  INSERT INTO call_audit (sale_id) VALUES (-sale);
                  ROLLBACK;
                  START TRANSACTION;
                  CALL try_sale(sale, show_number, unit);
                  COMMIT;
                  SELECT unit;
                END""");
    }

    @Override
    public List<String> getInvariantQueries() {
        return List.of(
                "SELECT id, sold FROM call_shows WHERE sold > stock OR sold <> (SELECT COUNT(DISTINCT unit) FROM call_sales WHERE show_id = call_shows.id)",
                "SELECT show_id, unit FROM call_sales GROUP BY show_id, unit HAVING COUNT(*) > 1",
                "SELECT id FROM call_sales WHERE (SELECT COUNT(*) FROM call_audit WHERE sale_id = call_sales.id) <> 1",
                "SELECT sale_id FROM call_audit WHERE sale_id NOT IN (SELECT id FROM call_sales)",
                "SELECT message FROM call_errors");
    }

    @Override
    public List<Column> getAlterableColumns() {
        return List.of(new Column("call_shows", "sold"));
    }

    @Override
    public void runOperation(Session session, RandomGenerator random) throws SQLException {
        int show = currentShow.get();
        long sale = session.getOperationId();
        boolean isInTransaction = random.nextInt(3) == 0;
        long unit;
        if (isInTransaction) {
            session.beginTransaction(Isolation.SERIALIZABLE);
            unit = session.executeSql("CALL sell_in_transaction(?, ?)", sale, show)
                    .getNumber();
        } else {
            // If the outcome stays unknown, the row may exist with any unit.
            session.expectRow(sale);
            unit = session.executeSql("CALL sell(?, ?, ?)", sale, show, random.nextInt(4) == 0)
                    .getNumber();
            session.clearExpectedRows();
        }
        if (unit == 0) {
            currentShow.compareAndSet(show, (show + 1) % SHOW_COUNT);
        } else {
            session.expectRow(sale);
            reportedUnits.put(sale, unit);
        }
        if (isInTransaction) {
            session.commitTransaction();
        }
    }

    @Override
    public void checkHistory(List<Operation> history, SqlConnection connection, Violations violations)
            throws SQLException {
        checkSales("call_sales", reportedUnits, history, connection, violations);
    }

    /** Checks that {@code table} has a row for each sale, with the unit that its call has returned. */
    static void checkSales(
            String table,
            Map<Long, Long> reportedUnits,
            List<Operation> history,
            SqlConnection connection,
            Violations violations)
            throws SQLException {
        List<List<String>> sales =
                connection.executeSql("SELECT id, unit FROM " + table).rows();
        OutcomeChecker.checkRows(history, Lists.transform(sales, row -> row.subList(0, 1)), violations);
        for (List<String> sale : sales) {
            Long reportedUnit = reportedUnits.get(Long.valueOf(sale.getFirst()));
            if (reportedUnit != null && reportedUnit != Long.parseLong(sale.getLast())) {
                violations.add(
                        Violations.Kind.WRONG_ANSWER,
                        "the CALL of operation %s returned unit %d, but stored %s"
                                .formatted(sale.getFirst(), reportedUnit, sale.getLast()));
            }
        }
    }
}
