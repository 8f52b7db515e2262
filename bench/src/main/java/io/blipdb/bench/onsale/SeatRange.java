package io.blipdb.bench.onsale;

/** Adjacent seats of one event. */
record SeatRange(int eventId, int firstSeat, int seatCount) {
    String formatPredicate() {
        return "event_id = " + eventId
                + (seatCount == 1
                        ? " AND seat_number = " + firstSeat
                        : " AND seat_number BETWEEN " + firstSeat + " AND " + (firstSeat + seatCount - 1));
    }
}
