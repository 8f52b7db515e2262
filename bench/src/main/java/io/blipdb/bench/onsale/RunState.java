package io.blipdb.bench.onsale;

import com.google.common.base.Ascii;
import io.blipdb.bench.client.QueryResult;

/**
 * The state that the threads of one run share.
 *
 * @param pastBookingCount bookings 1 to this number were loaded as history
 */
record RunState(SeatInventory inventory, long pastBookingCount, Findings findings) {
    /** Past bookings have ids below this; each run has its own range of this size above them. */
    static final long BOOKING_ID_RANGE = 1L << 32;

    long getFirstBookingId() {
        return inventory.getFirstEventId() * BOOKING_ID_RANGE;
    }

    void recordError(String sql, QueryResult result) {
        findings.add(Findings.Kind.REQUEST_ERROR, Ascii.truncate(sql, 60, "...") + ": " + result.describeError());
    }
}
