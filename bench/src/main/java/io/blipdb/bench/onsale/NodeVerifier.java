package io.blipdb.bench.onsale;

import com.google.common.collect.Lists;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Compares the rows that one node returns after a run with what the clients were told. */
final class NodeVerifier {
    private static final int BOOKINGS_PER_QUERY = 10_000;

    private final RunState run;
    private final String nodeName;
    private final Statement statement;

    /** The booking that owns each seat according to this node's bookings table, or 0. */
    private final long[] ownerBySeat;

    private final int[] versionBySeat;
    private final BitSet soldSeats = new BitSet();
    private final Set<Long> unconfirmedBookingIds = new HashSet<>();

    NodeVerifier(RunState run, String nodeName, Statement statement) {
        this.run = run;
        this.nodeName = nodeName;
        this.statement = statement;
        this.ownerBySeat = new long[run.inventory().getEventCount() * SeatInventory.SEATS_PER_EVENT];
        this.versionBySeat = new int[ownerBySeat.length];
    }

    /** Checks {@code bookings}, whose ids are consecutive, with their tickets and ledger rows. */
    void verifyBookings(List<Booking> bookings) throws SQLException {
        for (List<Booking> page : Lists.partition(bookings, BOOKINGS_PER_QUERY)) {
            @Nullable BookingStatus[] statuses = new BookingStatus[page.size()];
            try (ResultSet rows =
                    statement.executeQuery("SELECT id, status FROM bookings WHERE id" + formatRange(page))) {
                while (rows.next()) {
                    statuses[(int) (rows.getLong(1) - page.getFirst().id)] =
                            BookingStatus.valueOf(rows.getString(2).toUpperCase(Locale.ROOT));
                }
            }
            int[] ticketCounts = countRows("tickets", page);
            int[] ledgerCounts = countRows("ledger", page);
            for (int index = 0; index < page.size(); index++) {
                verifyStatus(page.get(index), statuses[index]);
                verifyChildRows(page.get(index), statuses[index], ticketCounts[index], ledgerCounts[index]);
                assignSeats(page.get(index), statuses[index]);
            }
        }
    }

    /** Checks every seat against the bookings verified so far, and returns a checksum of the seats' versions. */
    int verifySeats() throws SQLException {
        SeatInventory inventory = run.inventory();
        for (int eventId = inventory.getFirstEventId();
                eventId < inventory.getFirstEventId() + inventory.getEventCount();
                eventId++) {
            int rowCount = 0;
            try (ResultSet rows = statement.executeQuery(
                    "SELECT seat_number, booking_id, status, version FROM seats WHERE event_id = " + eventId)) {
                for (; rows.next(); rowCount++) {
                    verifySeat(eventId, rows);
                }
            }
            if (rowCount != SeatInventory.SEATS_PER_EVENT) {
                addFinding(Findings.Kind.LOST_WRITE, "event " + eventId + " has " + rowCount + " seats");
            }
        }
        return Arrays.hashCode(versionBySeat);
    }

    /** Returns the bookings verified so far whose COMMIT has no verdict and is visible on this node. */
    Set<Long> getUnconfirmedBookingIds() {
        return Set.copyOf(unconfirmedBookingIds);
    }

    private void verifySeat(int eventId, ResultSet row) throws SQLException {
        int index = run.inventory().getSeatIndex(eventId, row.getInt(1));
        String takenStatus = soldSeats.get(index) ? "sold" : "held";
        List<Object> expected =
                List.of(ownerBySeat[index], ownerBySeat[index] == 0 ? "free" : takenStatus, versionBySeat[index]);
        List<Object> actual = List.of(row.getLong(2), row.getString(3), row.getInt(4));
        if (!actual.equals(expected)) {
            addFinding(
                    Findings.Kind.INCONSISTENT_ROWS,
                    "seat " + row.getInt(1) + " of event " + eventId + " has booking, status and version " + actual
                            + ", expected " + expected);
        }
    }

    private void verifyStatus(Booking booking, @Nullable BookingStatus stored) {
        if (stored != null && stored == booking.unconfirmedStatus) {
            unconfirmedBookingIds.add(booking.id);
        } else if (stored != booking.acknowledgedStatus) {
            addFinding(
                    getVersion(stored) < getVersion(booking.acknowledgedStatus)
                            ? Findings.Kind.LOST_WRITE
                            : Findings.Kind.FAILED_WRITE_VISIBLE,
                    "booking " + booking.id + " is " + stored + ", but the acknowledged status is "
                            + booking.acknowledgedStatus);
        }
    }

    private void verifyChildRows(Booking booking, @Nullable BookingStatus stored, int ticketCount, int ledgerCount) {
        if (ticketCount != (stored == BookingStatus.PURCHASED ? booking.seats.seatCount() : 0)
                || ledgerCount != getVersion(stored)) {
            addFinding(
                    Findings.Kind.INCONSISTENT_ROWS,
                    "booking " + booking.id + " is " + stored + " with " + ticketCount + " tickets and " + ledgerCount
                            + " ledger rows");
        }
    }

    private void assignSeats(Booking booking, @Nullable BookingStatus stored) {
        int firstIndex = run.inventory().getSeatIndex(booking.seats.eventId(), booking.seats.firstSeat());
        for (int index = firstIndex; index < firstIndex + booking.seats.seatCount(); index++) {
            versionBySeat[index] += getVersion(stored);
            if (stored != null && stored.ownsSeats()) {
                if (ownerBySeat[index] != 0) {
                    addFinding(
                            Findings.Kind.DOUBLE_SALE,
                            "bookings " + ownerBySeat[index] + " and " + booking.id + " share a seat in "
                                    + booking.seats);
                }
                ownerBySeat[index] = booking.id;
                soldSeats.set(index, stored == BookingStatus.PURCHASED);
            }
        }
    }

    private int[] countRows(String table, List<Booking> page) throws SQLException {
        int[] counts = new int[page.size()];
        try (ResultSet rows =
                statement.executeQuery("SELECT booking_id FROM " + table + " WHERE booking_id" + formatRange(page))) {
            while (rows.next()) {
                counts[(int) (rows.getLong(1) - page.getFirst().id)]++;
            }
        }
        return counts;
    }

    private void addFinding(Findings.Kind kind, String description) {
        run.findings().add(kind, "on " + nodeName + ", " + description);
    }

    private static String formatRange(List<Booking> page) {
        return " BETWEEN " + page.getFirst().id + " AND " + page.getLast().id;
    }

    private static int getVersion(@Nullable BookingStatus status) {
        return status == null ? 0 : status.version;
    }
}
