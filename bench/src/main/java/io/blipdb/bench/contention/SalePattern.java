package io.blipdb.bench.contention;

import io.blipdb.bench.client.Queries;
import java.sql.SQLException;
import java.sql.Statement;

/** The ways in which ticketing applications sell one hot event. Each sale takes one unit of the stock. */
public enum SalePattern {
    /** A guarded decrement of one counter, and an insert. */
    GENERAL_ADMISSION(2_000_000) {
        @Override
        Outcome attemptSale(Statement statement, long buyerId, int stock) throws SQLException {
            statement.execute("BEGIN");
            int updatedCount = statement.executeUpdate(
                    "UPDATE hot_events SET remaining = remaining - 1 WHERE id = 1 AND remaining >= 1");
            return finishOrder(statement, buyerId, updatedCount == 1);
        }
    },
    /** The lowest free seat that nobody has locked. */
    BEST_AVAILABLE(300_000) {
        @Override
        Outcome attemptSale(Statement statement, long buyerId, int stock) throws SQLException {
            statement.execute("BEGIN");
            long seat = Queries.queryNumber(
                    statement,
                    "SELECT id FROM hot_seats WHERE event_id = 1 AND status = 'free' ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED");
            if (seat != 0) {
                statement.execute(
                        "UPDATE hot_seats SET status = 'sold', buyer_id = " + buyerId + " WHERE id = " + seat);
            }
            statement.execute("COMMIT");
            return seat == 0 ? Outcome.SOLD_OUT : Outcome.SOLD;
        }
    },
    /** Lock the event, count its orders, insert one. */
    LOCK_AND_COUNT(100_000) {
        @Override
        Outcome attemptSale(Statement statement, long buyerId, int stock) throws SQLException {
            statement.execute("BEGIN");
            long capacity = Queries.queryNumber(statement, "SELECT capacity FROM hot_events WHERE id = 1 FOR UPDATE");
            long orderCount = Queries.queryNumber(statement, "SELECT COUNT(*) FROM hot_orders WHERE event_id = 1");
            return finishOrder(statement, buyerId, orderCount < capacity);
        }
    },
    /** Fifty buyers send a conditional autocommit update for each seat. */
    CHOSEN_SEAT(100_000) {
        @Override
        Outcome attemptSale(Statement statement, long buyerId, int stock) throws SQLException {
            long seat = 1 + buyerId / BUYERS_PER_SEAT;
            if (seat > stock) {
                return Outcome.SOLD_OUT;
            }
            int updatedCount = statement.executeUpdate("UPDATE hot_seats SET status = 'sold', buyer_id = " + buyerId
                    + " WHERE id = " + seat + " AND status = 'free'");
            return updatedCount == 1 ? Outcome.SOLD : Outcome.SEAT_TAKEN;
        }
    },
    /** Inserts whose foreign key names one event. */
    FOREIGN_KEY(2_000_000) {
        @Override
        Outcome attemptSale(Statement statement, long buyerId, int stock) throws SQLException {
            statement.execute("BEGIN");
            return finishOrder(statement, buyerId, buyerId < stock);
        }
    };

    enum Outcome {
        SOLD,
        SEAT_TAKEN,
        SOLD_OUT
    }

    private static final int BUYERS_PER_SEAT = 50;

    private final int defaultStock;

    SalePattern(int defaultStock) {
        this.defaultStock = defaultStock;
    }

    public int getDefaultStock() {
        return defaultStock;
    }

    boolean hasSeatRows() {
        return this == BEST_AVAILABLE || this == CHOSEN_SEAT;
    }

    /** Runs one buyer's transaction. Buyer ids count up from 0. */
    abstract Outcome attemptSale(Statement statement, long buyerId, int stock) throws SQLException;

    private static Outcome finishOrder(Statement statement, long buyerId, boolean available) throws SQLException {
        if (available) {
            statement.execute("INSERT INTO hot_orders (buyer_id, event_id) VALUES (" + buyerId + ", 1)");
        }
        statement.execute("COMMIT");
        return available ? Outcome.SOLD : Outcome.SOLD_OUT;
    }
}
