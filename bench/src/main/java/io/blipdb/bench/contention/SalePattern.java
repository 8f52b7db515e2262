package io.blipdb.bench.contention;

import java.sql.SQLException;

/**
 * The ways in which ticketing applications sell one hot event. An order has a key that the client chose. A booking has a
 * generated key and a secondary index.
 */
public enum SalePattern {
    /** A guarded decrement of one counter, and an order. */
    GENERAL_ADMISSION(2_000_000) {
        @Override
        Outcome attemptSale(Buyer buyer) throws SQLException {
            buyer.beginTransaction();
            return finishOrder(buyer, buyer.decrementCounter());
        }
    },
    /** The lowest free seat that nobody has locked. */
    BEST_AVAILABLE(300_000) {
        @Override
        Outcome attemptSale(Buyer buyer) throws SQLException {
            buyer.beginTransaction();
            boolean isAvailable = buyer.lockFreeSeats(1);
            if (isAvailable) {
                buyer.sellLockedSeats();
            }
            return buyer.commitTransaction(isAvailable);
        }
    },
    /** Lock the event, count its orders, insert one. */
    LOCK_AND_COUNT(100_000) {
        @Override
        Outcome attemptSale(Buyer buyer) throws SQLException {
            buyer.beginTransaction();
            return finishOrder(buyer, buyer.lockEventAndCount(Buyer.ORDER_TABLE));
        }
    },
    /** Fifty buyers send a conditional autocommit update for each seat. */
    CHOSEN_SEAT(100_000) {
        @Override
        Outcome attemptSale(Buyer buyer) throws SQLException {
            return buyer.buyChosenSeat(1 + buyer.getId() / BUYERS_PER_SEAT);
        }
    },
    /** Orders whose foreign key names one event. */
    FOREIGN_KEY(2_000_000) {
        @Override
        Outcome attemptSale(Buyer buyer) throws SQLException {
            buyer.beginTransaction();
            return finishOrder(buyer, buyer.isIdWithinStock());
        }
    },
    /** Lock the event, count its bookings, insert one. */
    LOCK_COUNT_INSERT(100_000) {
        @Override
        Outcome attemptSale(Buyer buyer) throws SQLException {
            buyer.beginTransaction();
            return finishBooking(buyer, buyer.lockEventAndCount(Buyer.BOOKING_TABLE));
        }
    },
    /** Load all columns of the event, as an ORM does, decrement its counter, and insert a booking. */
    LOAD_THEN_COUNTER(100_000) {
        @Override
        Outcome attemptSale(Buyer buyer) throws SQLException {
            buyer.beginTransaction();
            return finishBooking(buyer, buyer.loadAndDecrementCounter());
        }
    },
    /** Decrement the counter, read it, and insert a booking. */
    COUNTER_THEN_RELOAD(100_000) {
        @Override
        Outcome attemptSale(Buyer buyer) throws SQLException {
            buyer.beginTransaction();
            return finishBooking(buyer, buyer.decrementAndReloadCounter());
        }
    },
    /** Decrement the counter, and insert a booking and its payment. */
    COUNTER_THEN_INSERT(2_000_000) {
        @Override
        Outcome attemptSale(Buyer buyer) throws SQLException {
            buyer.beginTransaction();
            boolean isAvailable = buyer.decrementCounter();
            if (isAvailable) {
                buyer.insertBooking();
                buyer.insertPayment();
            }
            return buyer.commitTransaction(isAvailable);
        }
    },
    /** Lock the two lowest free seats, insert a booking, and sell them. */
    SEATS_THEN_INSERT(300_000) {
        @Override
        Outcome attemptSale(Buyer buyer) throws SQLException {
            buyer.beginTransaction();
            boolean isAvailable = buyer.lockFreeSeats(MAX_UNITS_PER_SALE);
            if (isAvailable) {
                buyer.insertBooking();
                buyer.sellLockedSeats();
            }
            return buyer.commitTransaction(isAvailable);
        }
    },
    /** One CALL that locks the event, writes its counter, inserts an order and returns the unit's number. */
    LOCKING_CALL(2_000_000) {
        @Override
        Outcome attemptSale(Buyer buyer) throws SQLException {
            return buyer.callProcedure("hot_lock_and_sell", true);
        }
    },
    /** One CALL with a guarded decrement of the counter, and an order. */
    COUNTER_CALL(2_000_000) {
        @Override
        Outcome attemptSale(Buyer buyer) throws SQLException {
            return buyer.callProcedure("hot_decrement_and_sell", false);
        }
    };

    enum Outcome {
        SOLD,
        SEAT_TAKEN,
        SOLD_OUT
    }

    private static final int MAX_UNITS_PER_SALE = 2;
    private static final int BUYERS_PER_SEAT = 50;

    private final int defaultStock;

    SalePattern(int defaultStock) {
        this.defaultStock = defaultStock;
    }

    public int getDefaultStock() {
        return defaultStock;
    }

    boolean usesProcedures() {
        return this == LOCKING_CALL || this == COUNTER_CALL;
    }

    boolean hasSeatRows() {
        return this == BEST_AVAILABLE || this == CHOSEN_SEAT || this == SEATS_THEN_INSERT;
    }

    int getUnitsPerSale() {
        return this == SEATS_THEN_INSERT ? MAX_UNITS_PER_SALE : 1;
    }

    /** Runs one transaction of {@code buyer}. */
    abstract Outcome attemptSale(Buyer buyer) throws SQLException;

    private static Outcome finishOrder(Buyer buyer, boolean isAvailable) throws SQLException {
        if (isAvailable) {
            buyer.insertOrder();
        }
        return buyer.commitTransaction(isAvailable);
    }

    private static Outcome finishBooking(Buyer buyer, boolean isAvailable) throws SQLException {
        if (isAvailable) {
            buyer.insertBooking();
        }
        return buyer.commitTransaction(isAvailable);
    }
}
