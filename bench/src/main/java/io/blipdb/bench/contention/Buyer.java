package io.blipdb.bench.contention;

import static java.util.stream.Collectors.joining;

import io.blipdb.bench.client.Queries;
import io.blipdb.bench.contention.SalePattern.Outcome;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** The statements of one attempt to buy. It reports their answers to the {@link SaleLedger}. */
final class Buyer {
    static final String ORDER_TABLE = "hot_orders";
    static final String BOOKING_TABLE = "hot_bookings";
    static final String PAYMENT_TABLE = "hot_payments";

    private final Statement statement;
    private final SaleLedger ledger;
    private final long id;
    private final boolean isSerializable;

    /** The seats of this sale, or its position in the sequence of sales, from 1. */
    private final List<Long> unitNumbers = new ArrayList<>();

    private final List<String> insertedTables = new ArrayList<>();
    private boolean hasDecremented;

    /** Buyer ids count up from 0. */
    Buyer(Statement statement, SaleLedger ledger, long id, boolean isSerializable) {
        this.statement = statement;
        this.ledger = ledger;
        this.id = id;
        this.isSerializable = isSerializable;
    }

    long getId() {
        return id;
    }

    boolean isIdWithinStock() {
        return id < ledger.getStock();
    }

    void beginTransaction() throws SQLException {
        statement.execute("BEGIN");
    }

    Outcome commitTransaction(boolean hasBought) throws SQLException {
        statement.execute("COMMIT");
        return recordOutcome(hasBought);
    }

    /** The procedure returns 0 if the event is sold out. */
    Outcome callProcedure(String name, boolean returnsUnitNumber) throws SQLException {
        long result = Queries.queryNumber(statement, "CALL " + name + "(" + id + ")");
        hasDecremented = true;
        insertedTables.add(ORDER_TABLE);
        if (returnsUnitNumber) {
            unitNumbers.add(result);
        }
        return recordOutcome(result > 0);
    }

    private Outcome recordOutcome(boolean hasBought) {
        if (!hasBought) {
            ledger.recordSoldOut();
            return Outcome.SOLD_OUT;
        }
        ledger.recordSale(id, unitNumbers, hasDecremented, insertedTables);
        return Outcome.SOLD;
    }

    boolean decrementCounter() throws SQLException {
        hasDecremented = statement.executeUpdate(
                        "UPDATE hot_events SET remaining = remaining - 1 WHERE id = 1 AND remaining >= 1")
                == 1;
        return hasDecremented;
    }

    /** Below SERIALIZABLE, InnoDB lets several buyers load the same value. */
    boolean loadAndDecrementCounter() throws SQLException {
        long maxRemaining = ledger.getStock() - ledger.getSoldCount();
        long remaining;
        try (ResultSet event = statement.executeQuery("SELECT * FROM hot_events WHERE id = 1")) {
            remaining = event.next() ? event.getLong("remaining") : -1;
        }
        if (remaining < 0 || remaining > maxRemaining) {
            ledger.recordViolation("remaining is %s, expected 0 to %s".formatted(remaining, maxRemaining));
        }
        if (isSerializable) {
            unitNumbers.add(ledger.getStock() - remaining + 1);
        }
        return decrementCounter();
    }

    boolean decrementAndReloadCounter() throws SQLException {
        boolean isAvailable = decrementCounter();
        unitNumbers.add(
                ledger.getStock() - Queries.queryNumber(statement, "SELECT remaining FROM hot_events WHERE id = 1"));
        return isAvailable;
    }

    /** Returns whether {@code table} has fewer rows than the event's capacity. */
    boolean lockEventAndCount(String table) throws SQLException {
        long capacity = Queries.queryNumber(statement, "SELECT capacity FROM hot_events WHERE id = 1 FOR UPDATE");
        long rowCount = Queries.queryNumber(statement, "SELECT COUNT(*) FROM " + table + " WHERE event_id = 1");
        unitNumbers.add(rowCount + 1);
        return rowCount < capacity;
    }

    /** Returns whether it has locked any seat. */
    boolean lockFreeSeats(int seatCount) throws SQLException {
        try (ResultSet seats = statement.executeQuery(
                "SELECT id FROM hot_seats WHERE event_id = 1 AND status = 'free' ORDER BY id LIMIT " + seatCount
                        + " FOR UPDATE SKIP LOCKED")) {
            while (seats.next()) {
                unitNumbers.add(seats.getLong(1));
            }
        }
        if (unitNumbers.size() < seatCount) {
            ledger.recordSoldOut();
        }
        return !unitNumbers.isEmpty();
    }

    void sellLockedSeats() throws SQLException {
        String condition = unitNumbers.size() == 1
                ? "id = " + unitNumbers.getFirst()
                : unitNumbers.stream().map(String::valueOf).collect(joining(",", "id IN (", ")"));
        int updatedCount = sellSeats(condition);
        if (updatedCount != unitNumbers.size()) {
            ledger.recordViolation("%s of the locked seats %s were updated".formatted(updatedCount, unitNumbers));
        }
    }

    Outcome buyChosenSeat(long seatId) throws SQLException {
        if (seatId > ledger.getStock()) {
            return Outcome.SOLD_OUT;
        }
        if (sellSeats("id = " + seatId + " AND status = 'free'") == 0) {
            return Outcome.SEAT_TAKEN;
        }
        ledger.recordSale(id, List.of(seatId), false, List.of());
        return Outcome.SOLD;
    }

    void insertOrder() throws SQLException {
        insertRow(ORDER_TABLE, "(buyer_id, event_id) VALUES (" + id + ", 1)");
    }

    void insertBooking() throws SQLException {
        insertRow(BOOKING_TABLE, "(buyer_id, event_id) VALUES (" + id + ", 1)");
    }

    void insertPayment() throws SQLException {
        insertRow(PAYMENT_TABLE, "(booking_id, amount) VALUES (LAST_INSERT_ID(), 10)");
    }

    private int sellSeats(String condition) throws SQLException {
        return statement.executeUpdate(
                "UPDATE hot_seats SET status = 'sold', buyer_id = " + id + " WHERE " + condition);
    }

    private void insertRow(String table, String columnsAndValues) throws SQLException {
        statement.execute("INSERT INTO " + table + " " + columnsAndValues);
        insertedTables.add(table);
    }
}
