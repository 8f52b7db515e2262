package io.blipdb.bench.onsale;

import java.util.Locale;

/** The life cycle of a booking: held, then expired or purchased, and a purchased one may be refunded. */
enum BookingStatus {
    HELD(1, "held"),
    PURCHASED(2, "sold"),
    EXPIRED(2, "free"),
    REFUNDED(3, "free");

    /** The number of transactions that lead to this status. */
    final int version;

    final String seatStatus;
    final String sqlName = name().toLowerCase(Locale.ROOT);

    BookingStatus(int version, String seatStatus) {
        this.version = version;
        this.seatStatus = seatStatus;
    }

    boolean ownsSeats() {
        return this == HELD || this == PURCHASED;
    }
}
