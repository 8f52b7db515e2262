package io.blipdb.bench.onsale;

import static java.util.Objects.requireNonNull;

import io.blipdb.bench.client.AsyncConnection;
import io.blipdb.bench.load.Operation;
import io.blipdb.bench.load.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The buyers of one load thread. Writes are 45% holds, 33% purchases, 12% expiries and 10% refunds. Reads are 20%
 * seat maps of 20 seats, 50% single seats, 25% bookings that were just written and 5% past bookings.
 */
final class OnSaleWorkload implements Workload {
    private static final int SEAT_MAP_SIZE = 20;

    private final RunState run;
    private final long firstBookingId;
    private final RandomGenerator random;
    private final RowGenerator rows;
    private final List<Booking> bookings = new ArrayList<>();
    private final CommittedBookings committedBookings;
    private boolean usesProcedures;

    OnSaleWorkload(RunState run, CommittedBookings committedBookings, long firstBookingId, RandomGenerator random) {
        this.run = run;
        this.committedBookings = committedBookings;
        this.firstBookingId = firstBookingId;
        this.random = random;
        this.rows = new RowGenerator(random);
    }

    /** Must precede the load. */
    void useProcedures() {
        usesProcedures = true;
    }

    /** Returns every attempted booking, with consecutive ids. Valid once the load has stopped. */
    List<Booking> getBookings() {
        return bookings;
    }

    @Override
    public Operation createWrite() {
        int percentile = random.nextInt(100);
        Booking held = percentile < 45 ? committedBookings.takeOldestHeld() : null;
        if (held != null) {
            return createTransition(held, percentile < 33 ? BookingStatus.PURCHASED : BookingStatus.EXPIRED);
        }
        Booking purchased = percentile >= 90 ? committedBookings.takeRandomPurchased(random) : null;
        return purchased == null ? this::attemptHold : createTransition(purchased, BookingStatus.REFUNDED);
    }

    @Override
    public Operation createRead() {
        int percentile = random.nextInt(100);
        if (percentile < 5 && run.pastBookingCount() > 0) {
            return createBookingRead(1 + random.nextLong(run.pastBookingCount()), BookingStatus.PURCHASED);
        }
        Booking booking = percentile < 30 ? committedBookings.pickRecent(random) : null;
        if (booking != null) {
            return createBookingRead(booking.id, requireNonNull(booking.acknowledgedStatus));
        }
        SeatRange seats = run.inventory().pickSeats(random, percentile < 80 ? 1 : SEAT_MAP_SIZE);
        String sql = "SELECT version, seat_number, status, price FROM seats WHERE " + seats.formatPredicate()
                + (seats.seatCount() == 1 ? "" : " ORDER BY seat_number");
        return new VersionedRead(run, sql, run.inventory().getAcknowledgedVersions(seats));
    }

    private Operation createBookingRead(long bookingId, BookingStatus acknowledgedStatus) {
        return new VersionedRead(
                run,
                "SELECT version, reference, status, total, email FROM bookings WHERE id = " + bookingId,
                new int[] {acknowledgedStatus.version});
    }

    /** Each attempt has its own seats and booking id, so that a failed attempt that left rows is detected. */
    private void attemptHold(AsyncConnection connection, Consumer<Operation.Outcome> onOutcome) {
        SeatRange seats = run.inventory().pickFreeSeats(random);
        if (seats == null) {
            run.findings().add(Findings.Kind.SOLD_OUT, "no free seats are left; a higher --rate loads more");
            onOutcome.accept(Operation.Outcome.ABANDONED);
            return;
        }
        Booking booking = new Booking(firstBookingId + bookings.size(), seats);
        bookings.add(booking);
        createTransition(booking, BookingStatus.HELD).runAttempt(connection, onOutcome);
    }

    private Operation createTransition(Booking booking, BookingStatus status) {
        return (connection, onOutcome) -> {
            Consumer<Operation.Outcome> recordOutcome = outcome -> {
                if (outcome == Operation.Outcome.SUCCEEDED) {
                    committedBookings.recordCommit(booking, status);
                }
                onOutcome.accept(outcome);
            };
            var transaction = new BookingTransaction(run, booking, status, rows, connection, recordOutcome);
            if (usesProcedures) {
                transaction.callProcedure();
            } else {
                transaction.begin();
            }
        };
    }
}
