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
 * Sells numbered seats in three ways at once. All buyers compete for the first free seats. A second sale of a seat
 * overwrites the first buyer, so it shows as a lost write.
 */
final class SeatSaleWorkload implements Workload {
    private static final int SEAT_COUNT = 20_000;

    /** Two seats for each of 1,000 clients. */
    private static final int MAX_LOCKED_SEAT_COUNT = 2000;

    private final AtomicInteger firstFreeSeat = new AtomicInteger();

    @Override
    public List<String> getSchema() {
        return List.of(
                "CREATE TABLE seats (id INT PRIMARY KEY, buyer BIGINT NOT NULL DEFAULT 0, KEY (buyer))",
                Workload.formatInsert("seats", SEAT_COUNT, id -> id + ", 0"));
    }

    @Override
    public List<Column> getAlterableColumns() {
        return List.of(new Column("seats", "buyer"));
    }

    @Override
    public void runOperation(Session session, RandomGenerator random) throws SQLException {
        int seat = Math.min(firstFreeSeat.get() + random.nextInt(2), SEAT_COUNT - 1);
        switch (random.nextInt(4)) {
            case 0 -> buyBestAvailable(session, random);
            case 1 -> buyAfterCheck(session, seat, random);
            default -> buyConditionally(session, seat);
        }
    }

    @Override
    public void checkHistory(List<Operation> history, SqlConnection connection, Violations violations)
            throws SQLException {
        OutcomeChecker.checkRows(
                history,
                connection
                        .executeSql("SELECT id, buyer FROM seats WHERE buyer > 0")
                        .rows(),
                violations);
    }

    private void buyBestAvailable(Session session, RandomGenerator random) throws SQLException {
        session.beginTransaction(Isolation.chooseLevel(random));
        String sql = "SELECT id FROM seats WHERE buyer = 0 ORDER BY id LIMIT ? FOR UPDATE SKIP LOCKED";
        int seatCount = random.nextInt(1, 3);
        List<List<String>> rows = session.executeSql(sql, seatCount).rows();
        for (List<String> row : rows) {
            int seat = Integer.parseInt(row.getFirst());
            firstFreeSeat.set(seat);
            assignSeat(session, seat);
        }
        session.commitTransaction();
        if (rows.size() < seatCount) {
            long freeCount = session.executeSql("SELECT COUNT(*) FROM seats WHERE buyer = 0")
                    .getNumber();
            session.checkAnswer(freeCount <= MAX_LOCKED_SEAT_COUNT, "SKIP LOCKED omitted seats that nobody had locked");
        }
    }

    private static void buyAfterCheck(Session session, int seat, RandomGenerator random) throws SQLException {
        session.beginTransaction(Isolation.SERIALIZABLE);
        if (readBuyer(session, seat, Workload.chooseOption(random, "", " FOR UPDATE", " FOR UPDATE NOWAIT")) == 0) {
            assignSeat(session, seat);
        }
        session.commitTransaction();
    }

    private static void buyConditionally(Session session, int seat) throws SQLException {
        long buyer = session.getOperationId();
        session.expectRow(seat, buyer);
        if (session.executeSql("UPDATE seats SET buyer = ? WHERE id = ? AND buyer = 0", buyer, seat)
                        .rowCount()
                == 0) {
            session.clearExpectedRows();
            session.checkAnswer(readBuyer(session, seat, "") != 0, "zero rows matched a free seat");
        }
    }

    private static long readBuyer(Session session, int seat, String lock) throws SQLException {
        return session.executeSql("SELECT buyer FROM seats WHERE id = ?" + lock, seat)
                .getNumber();
    }

    private static void assignSeat(Session session, int seat) throws SQLException {
        session.executeSql("UPDATE seats SET buyer = ? WHERE id = ?", session.getOperationId(), seat);
        session.expectRow(seat, session.getOperationId());
    }
}
