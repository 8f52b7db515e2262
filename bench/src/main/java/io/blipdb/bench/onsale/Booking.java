package io.blipdb.bench.onsale;

import org.jspecify.annotations.Nullable;

/** The client's record of one attempt to hold seats, and of the transactions that followed it. */
final class Booking {
    final long id;
    final SeatRange seats;

    /** The status of the last acknowledged commit, or null if the hold did not commit. */
    volatile @Nullable BookingStatus acknowledgedStatus;

    /** The status of a COMMIT that was sent and has no verdict. */
    @Nullable
    BookingStatus unconfirmedStatus;

    Booking(long id, SeatRange seats) {
        this.id = id;
        this.seats = seats;
    }
}
