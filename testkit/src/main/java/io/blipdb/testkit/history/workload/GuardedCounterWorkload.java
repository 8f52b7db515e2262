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
 * General admission: all buyers decrement one event's stock under a guard and insert a ticket that references it, until
 * it is sold out. Some also read the counter before or after their decrement, and no two of those may see the same
 * value.
 */
final class GuardedCounterWorkload implements Workload {
    private static final int EVENT_COUNT = 1000;
    private static final int STOCK = 40;
    private static final String[] DECREMENTS = {
        "UPDATE events SET remaining = remaining - ? WHERE id = ? AND remaining >= ?",
        "UPDATE events SET remaining = COALESCE(remaining, 0) - ? WHERE id = ? AND remaining >= ? LIMIT 1",
        "UPDATE events SET remaining = GREATEST(remaining - ?, 0) WHERE id = ? AND remaining - ? >= 0"
    };
    private static final String READ_REMAINING = "SELECT remaining FROM events WHERE id = ?";

    private final AtomicInteger currentEvent = new AtomicInteger();

    @Override
    public List<String> getSchema() {
        return List.of(
                "CREATE TABLE events (id INT PRIMARY KEY, stock INT NOT NULL, remaining BIGINT NOT NULL DEFAULT 0)",
                "CREATE TABLE tickets (id BIGINT PRIMARY KEY, event_id INT NOT NULL, quantity INT NOT NULL, observed INT NOT NULL,"
                        + " FOREIGN KEY (event_id) REFERENCES events (id))",
                Workload.formatInsert("events", EVENT_COUNT, id -> id + ", " + STOCK + ", " + STOCK),
                """
                CREATE PROCEDURE sell_tickets(ticket BIGINT, event INT, quantity INT, variant INT) BEGIN
                  DECLARE sold_count, observed INT DEFAULT -1;
                  DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN ROLLBACK; RESIGNAL; END;
                  IF variant = 0 THEN
                    START TRANSACTION;
                    UPDATE events SET remaining = remaining - 1 WHERE id = event AND remaining >= 1;
                    ROLLBACK;
                  END IF;
                  START TRANSACTION;
                  UPDATE events SET remaining = remaining - quantity WHERE id = event AND remaining >= quantity;
                  SET sold_count = ROW_COUNT();
                  IF sold_count = 1 THEN
                    IF variant = 1 THEN SELECT remaining INTO observed FROM events WHERE id = event; END IF;
                    INSERT INTO tickets VALUES (ticket, event, quantity, observed);
                  END IF;
                  COMMIT;
                  SELECT sold_count;
                END""");
    }

    @Override
    public List<String> getInvariantQueries() {
        return List.of(
                "SELECT id, remaining FROM events WHERE remaining < 0 OR stock - remaining <>"
                        + " (SELECT COALESCE(SUM(quantity), 0) FROM tickets WHERE event_id = events.id)",
                "SELECT event_id, observed, MIN(id), MAX(id) FROM tickets WHERE observed >= 0 GROUP BY event_id, observed HAVING COUNT(*) > 1");
    }

    @Override
    public List<Column> getAlterableColumns() {
        return List.of(new Column("events", "remaining"));
    }

    @Override
    public void runOperation(Session session, RandomGenerator random) throws SQLException {
        int event = currentEvent.get();
        int quantity = random.nextInt(1, 4);
        if (random.nextInt(4) == 0) {
            callProcedure(session, event, quantity, random.nextInt(4));
            return;
        }
        Isolation isolation = Isolation.chooseLevel(random);
        session.beginTransaction(isolation);
        if (random.nextInt(4) == 0) {
            session.executeSql("SELECT stock FROM events WHERE id = ?", event);
        }
        // Only READ COMMITTED lets the counter change between this read and the decrement.
        boolean readsFirst = random.nextInt(4) == 0 && isolation != Isolation.READ_COMMITTED;
        long initialRemaining =
                readsFirst ? session.executeSql(READ_REMAINING, event).getNumber() : 0;
        if (random.nextInt(8) == 0) {
            session.executeSql("SAVEPOINT attempt");
            decrementStock(session, event, 1, random);
            session.executeSql("ROLLBACK TO SAVEPOINT attempt");
        }
        if (decrementStock(session, event, quantity, random)) {
            long observed = random.nextInt(4) == 0
                    ? session.executeSql(READ_REMAINING, event).getNumber()
                    : initialRemaining - quantity;
            session.executeSql(
                    "INSERT INTO tickets VALUES (?, ?, ?, ?)", session.getOperationId(), event, quantity, observed);
            session.expectRow(session.getOperationId());
        } else {
            long remaining = session.executeSql(READ_REMAINING, event).getNumber();
            session.checkAnswer(remaining < quantity, "the guard failed although stock remains");
            if (remaining <= 0) {
                currentEvent.compareAndSet(event, (event + 1) % EVENT_COUNT);
            }
        }
        session.commitTransaction();
    }

    @Override
    public void checkHistory(List<Operation> history, SqlConnection connection, Violations violations)
            throws SQLException {
        OutcomeChecker.checkRows(
                history, connection.executeSql("SELECT id FROM tickets").rows(), violations);
    }

    /** Of the values of {@code variant}, 0 first undoes a decrement, and 1 reads the counter. */
    private static void callProcedure(Session session, int event, int quantity, int variant) throws SQLException {
        long ticket = session.getOperationId();
        // If the outcome stays unknown, the row may exist.
        session.expectRow(ticket);
        if (session.executeSql("CALL sell_tickets(?, ?, ?, ?)", ticket, event, quantity, variant)
                        .getNumber()
                == 0) {
            session.clearExpectedRows();
            session.checkAnswer(
                    session.executeSql(READ_REMAINING, event).getNumber() < quantity,
                    "the guard of a call failed although stock remains");
        }
    }

    /** Returns whether the guard held. Some drivers send every parameter as a string. */
    private static boolean decrementStock(Session session, int event, int quantity, RandomGenerator random)
            throws SQLException {
        Object amount = random.nextInt(4) == 0 ? String.valueOf(quantity) : quantity;
        return session.executeSql(Workload.chooseOption(random, DECREMENTS), amount, event, amount)
                        .rowCount()
                == 1;
    }
}
