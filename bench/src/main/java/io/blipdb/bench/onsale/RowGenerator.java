package io.blipdb.bench.onsale;

import java.util.Base64;
import java.util.StringJoiner;
import java.util.random.RandomGenerator;

/** Generates SQL row literals. Tokens and signatures are random, so the rows compress about as real ones do. */
final class RowGenerator {
    static final String INSERT_BOOKING =
            "INSERT INTO bookings (id, reference, customer_id, event_id, status, version, total, email, details, updated_at) VALUES ";
    static final String INSERT_SEAT = "INSERT INTO seats (event_id, seat_number, section, price) VALUES ";
    static final String INSERT_EVENT = "INSERT INTO events (id, name, venue, starts_at) VALUES ";

    /** The approximate size of the values of one {@link #formatPastBooking} row. */
    static final int PAST_BOOKING_BYTES = 1000;

    private static final String CONSONANTS = "bcdfghklmnprstvz";
    private static final String VOWELS = "aeiou";
    private static final int CUSTOMER_COUNT = 50_000_000;

    private final RandomGenerator random;

    RowGenerator(RandomGenerator random) {
        this.random = random;
    }

    String formatEvent(long eventId) {
        return "(" + eventId + ", '" + generateName() + "', '" + generateWord() + " arena', '2030-06-01 20:00:00')";
    }

    static String formatSeat(long eventId, long seatNumber) {
        return "(" + eventId + ", " + seatNumber + ", 'Block " + (100 + seatNumber / 400) + "', "
                + (180 - seatNumber / 80) + ".50)";
    }

    String formatHeldBooking(Booking booking) {
        return formatBooking(booking.id, booking.seats.eventId(), BookingStatus.HELD, generateDetails());
    }

    String formatPastBooking(long id) {
        return formatBooking(
                id,
                0,
                BookingStatus.PURCHASED,
                "[" + generateDetails() + "," + generateReceipt() + "," + generateReceipt() + "]");
    }

    String formatTicketInsert(Booking booking) {
        StringJoiner sql = new StringJoiner(
                ", ", "INSERT INTO tickets (booking_id, seat_number, event_id, barcode, holder_name) VALUES ", "");
        for (int offset = 0; offset < booking.seats.seatCount(); offset++) {
            sql.add("(" + booking.id + ", " + (booking.seats.firstSeat() + offset) + ", " + booking.seats.eventId()
                    + ", '" + generateToken(32) + "', '" + generateName() + "')");
        }
        return sql.toString();
    }

    String formatLedgerInsert(Booking booking, BookingStatus status) {
        return "INSERT INTO ledger (booking_id, status, receipt, created_at) VALUES (" + booking.id + ", '"
                + status.sqlName + "', '" + generateReceipt() + "', NOW(3))";
    }

    /** Returns the CALL with the same values as the statements that take {@code booking} to {@code status}. */
    String formatCall(Booking booking, BookingStatus status) {
        SeatRange seats = booking.seats;
        String seatArguments = seats.firstSeat() + ", " + (seats.firstSeat() + seats.seatCount() - 1);
        if (status == BookingStatus.HELD) {
            String values = formatHeldBooking(booking);
            return "CALL hold_seats" + values.substring(0, values.length() - 1) + ", " + seatArguments + ", '"
                    + generateReceipt() + "')";
        }
        boolean hasTickets = status == BookingStatus.PURCHASED;
        return "CALL change_booking(" + booking.id + ", '" + status.sqlName + "', " + status.version + ", "
                + seats.eventId() + ", " + seatArguments + ", '"
                + (hasTickets ? generateToken(32 * seats.seatCount()) : "") + "', '"
                + (hasTickets ? generateName() : "") + "', '" + generateReceipt() + "')";
    }

    private String formatBooking(long id, int eventId, BookingStatus status, String details) {
        return "(" + id + ", 'B-" + Long.toString(id, Character.MAX_RADIX) + "', " + random.nextInt(CUSTOMER_COUNT)
                + ", " + eventId + ", '" + status.sqlName + "', " + status.version + ", " + random.nextInt(100, 700)
                + ".50, '" + generateWord() + "." + generateWord() + "@" + generateWord() + ".example', '" + details
                + "', NOW(3))";
    }

    private String generateDetails() {
        return "{\"name\":\"" + generateName() + "\",\"street\":\"" + random.nextInt(1, 400) + " " + generateName()
                + "\",\"city\":\"" + generateWord() + "\",\"phone\":\"+"
                + random.nextLong(10_000_000_000L, 99_999_999_999L) + "\",\"device\":\"" + generateToken(44)
                + "\",\"queue_token\":\"" + generateToken(128) + "\"}";
    }

    private String generateReceipt() {
        return "{\"request\":\"" + generateToken(32) + "\",\"payment_method\":\"" + generateToken(28)
                + "\",\"authorization\":" + random.nextInt(100_000, 999_999) + ",\"risk_score\":" + random.nextInt(100)
                + ",\"trace\":\"" + generateToken(32) + "\",\"signature\":\"" + generateToken(128) + "\"}";
    }

    private String generateName() {
        return generateWord() + " " + generateWord();
    }

    private String generateWord() {
        StringBuilder word = new StringBuilder();
        for (int remaining = random.nextInt(2, 5); remaining > 0; remaining--) {
            word.append(CONSONANTS.charAt(random.nextInt(CONSONANTS.length())))
                    .append(VOWELS.charAt(random.nextInt(VOWELS.length())));
        }
        return word.toString();
    }

    private String generateToken(int length) {
        byte[] bytes = new byte[length / 4 * 3];
        random.nextBytes(bytes);
        return Base64.getUrlEncoder().encodeToString(bytes);
    }
}
