package io.blipdb.bench.onsale;

import io.blipdb.bench.client.AsyncConnection;
import io.blipdb.bench.client.QueryResult;
import io.blipdb.bench.load.Operation.Outcome;
import java.util.List;
import java.util.function.Consumer;

/** One attempt at the transaction that takes a booking to its next status: 6 or 7 statements, or one CALL. */
final class BookingTransaction {
    private static final int NOT_PRIMARY = 1047;

    /** The errors that the procedures signal after their rollback. */
    private static final int SEAT_TAKEN = 50_001;

    private static final int EARLIER_VERSION = 50_002;
    private static final int LATER_VERSION = 50_003;

    private final RunState run;
    private final Booking booking;
    private final BookingStatus status;
    private final RowGenerator rows;
    private final AsyncConnection connection;
    private final Consumer<Outcome> onOutcome;

    BookingTransaction(
            RunState run,
            Booking booking,
            BookingStatus status,
            RowGenerator rows,
            AsyncConnection connection,
            Consumer<Outcome> onOutcome) {
        this.run = run;
        this.booking = booking;
        this.status = status;
        this.rows = rows;
        this.connection = connection;
        this.onOutcome = onOutcome;
    }

    void begin() {
        executeStatement("BEGIN", _ -> {
            if (status == BookingStatus.HELD) {
                executeStatement(
                        "SELECT seat_number, price FROM seats WHERE " + booking.seats.formatPredicate()
                                + " AND status = 'free' FOR UPDATE",
                        this::checkSeatsAreFree);
            } else {
                executeStatement(
                        "SELECT version, status, total FROM bookings WHERE id = " + booking.id + " FOR UPDATE",
                        this::checkBookingVersion);
            }
        });
    }

    void callProcedure() {
        booking.unconfirmedStatus = status;
        connection.execute(rows.formatCall(booking, status), this::handleCallResult);
    }

    private void handleCallResult(QueryResult result) {
        int code = result.getErrorCode();
        if (code == SEAT_TAKEN || result.isConflict()) {
            booking.unconfirmedStatus = null;
            onOutcome.accept(Outcome.CONFLICT);
        } else if (code == EARLIER_VERSION || code == LATER_VERSION) {
            booking.unconfirmedStatus = null;
            run.findings()
                    .add(
                            code == EARLIER_VERSION ? Findings.Kind.STALE_READ : Findings.Kind.FAILED_WRITE_VISIBLE,
                            "booking " + booking.id + ": " + result.describeError());
            onOutcome.accept(Outcome.ABANDONED);
        } else {
            handleCommitResult(result);
        }
    }

    private void checkSeatsAreFree(QueryResult result) {
        if (result.getRowCount() == booking.seats.seatCount()) {
            executeWrites(buildWrites(), 0);
        } else {
            rollBack();
        }
    }

    private void checkBookingVersion(QueryResult result) {
        long version = result.getRowCount() == 0 ? 0 : result.getFirstColumn(0);
        int expectedVersion = status.version - 1;
        if (version == expectedVersion) {
            executeWrites(buildWrites(), 0);
        } else {
            run.findings()
                    .add(
                            version < expectedVersion ? Findings.Kind.STALE_READ : Findings.Kind.FAILED_WRITE_VISIBLE,
                            "locking read of booking " + booking.id + " returned version " + version + ", expected "
                                    + expectedVersion);
            onOutcome.accept(Outcome.ABANDONED);
        }
    }

    /** No statement has a guard or a unique key on the seat: isolation alone must prevent a double sale. */
    private List<String> buildWrites() {
        String updateSeats = "UPDATE seats SET status = '" + status.seatStatus + "', booking_id = "
                + (status.ownsSeats() ? booking.id : "NULL") + ", version = version + 1 WHERE "
                + booking.seats.formatPredicate();
        String writeBooking = status == BookingStatus.HELD
                ? RowGenerator.INSERT_BOOKING + rows.formatHeldBooking(booking)
                : "UPDATE bookings SET status = '" + status.sqlName + "', version = " + status.version
                        + ", updated_at = NOW(3) WHERE id = " + booking.id;
        String insertLedger = rows.formatLedgerInsert(booking, status);
        return switch (status) {
            case HELD, EXPIRED -> List.of(updateSeats, writeBooking, insertLedger);
            case PURCHASED -> List.of(updateSeats, writeBooking, rows.formatTicketInsert(booking), insertLedger);
            case REFUNDED ->
                List.of(
                        updateSeats,
                        writeBooking,
                        "DELETE FROM tickets WHERE booking_id = " + booking.id,
                        insertLedger);
        };
    }

    private void executeWrites(List<String> statements, int index) {
        if (index < statements.size()) {
            executeStatement(statements.get(index), _ -> executeWrites(statements, index + 1));
        } else {
            booking.unconfirmedStatus = status;
            connection.execute("COMMIT", this::handleCommitResult);
        }
    }

    private void handleCommitResult(QueryResult result) {
        if (!result.isError()) {
            booking.unconfirmedStatus = null;
            booking.acknowledgedStatus = status;
            run.inventory().recordCommit(booking.seats, status);
            onOutcome.accept(Outcome.SUCCEEDED);
        } else if (result.isConflict() || result.getErrorCode() == NOT_PRIMARY) {
            booking.unconfirmedStatus = null;
            handleError("COMMIT", result);
        } else {
            run.findings()
                    .add(
                            Findings.Kind.UNKNOWN_OUTCOME,
                            "COMMIT of booking " + booking.id + ": " + result.describeError());
            onOutcome.accept(Outcome.ABANDONED);
        }
    }

    private void executeStatement(String sql, Consumer<QueryResult> onSuccess) {
        connection.execute(sql, result -> {
            if (result.isError()) {
                handleError(sql, result);
            } else {
                onSuccess.accept(result);
            }
        });
    }

    private void handleError(String sql, QueryResult result) {
        if (result.isConflict()) {
            rollBack();
        } else {
            run.recordError(sql, result);
            onOutcome.accept(Outcome.FAILED);
        }
    }

    private void rollBack() {
        executeStatement("ROLLBACK", _ -> onOutcome.accept(Outcome.CONFLICT));
    }
}
