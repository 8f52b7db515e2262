package io.blipdb.replication.node;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.blipdb.group.Delivery;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.WritesetEncoder;
import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.StoreSnapshot;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The writesets and store reads of the on-sale benchmark, with its key patterns, sizes and skew, but without SQL. */
final class OnSaleModel {
    static final int PAST_BOOKING_BYTES = 1000;
    static final int ROWS_PER_LOAD = 500;
    static final int SEATS_PER_EVENT = 10_000;

    private static final int EVENTS_ON_SALE = 100;
    private static final int WRITESETS_PER_EVENT = 12_000;
    private static final int CLIENT_COUNT = 5;
    private static final int IN_FLIGHT_COUNT = 300;
    private static final int SEATS = 100;
    private static final int BOOKINGS = 101;
    private static final int BOOKINGS_BY_REFERENCE = 102;
    private static final int BOOKINGS_BY_CUSTOMER = 103;
    private static final int TICKETS = 104;
    private static final int LEDGER = 105;
    private static final int LEDGER_BY_BOOKING = 106;

    private final SplittableRandom random = new SplittableRandom(1);
    private final byte[] tokens;
    private long seqno;
    private long pastBookingCount;
    private long seatCount;
    private volatile long saleCount;

    OnSaleModel() {
        byte[] entropy = new byte[1 << 20];
        random.nextBytes(entropy);
        tokens = Base64.getEncoder().encode(entropy);
    }

    static long computeEventCount(long writesetCount) {
        return EVENTS_ON_SALE + writesetCount / WRITESETS_PER_EVENT + 1;
    }

    Delivery createHistoryLoad() {
        var encoder = new WritesetEncoder(++seqno, 2 * ROWS_PER_LOAD * PAST_BOOKING_BYTES);
        for (int row = 0; row < ROWS_PER_LOAD; row++) {
            addBooking(encoder, pastBookingCount++, PAST_BOOKING_BYTES);
        }
        return createDelivery(encoder, 1);
    }

    Delivery createSeatLoad() {
        var encoder = new WritesetEncoder(++seqno, 100 * ROWS_PER_LOAD);
        for (int row = 0; row < ROWS_PER_LOAD; row++) {
            addWrite(encoder, SEATS, seatCount++, createValue(28));
        }
        return createDelivery(encoder, 1);
    }

    /** Alternates holds with transitions, a fifth of which refund an arbitrary earlier booking. */
    Delivery createSale() {
        var encoder = new WritesetEncoder(++seqno, 1400);
        long saleIndex = saleCount;
        saleCount = saleIndex + 1;
        long seat = chooseSeat(random);
        encoder.addRead(
                new Access(AccessKind.EXCLUSIVE, createKey(SEATS, seat), createKey(SEATS, seat + 2), ColumnMask.ALL));
        for (int table = 0; table < 3; table++) {
            encoder.addRead(Access.ofKey(AccessKind.READ, createKey(0, table), ColumnMask.ALL));
        }
        boolean hold = saleIndex % 2 == 0;
        boolean refund = !hold && random.nextInt(5) == 0;
        long bookingId = toClientId(
                refund
                        ? random.nextLong(saleIndex) / 2
                        : hold ? saleIndex / 2 : Math.max(0, saleIndex / 2 - IN_FLIGHT_COUNT));
        if (hold) {
            addBooking(encoder, bookingId, 370);
        } else {
            addWrite(encoder, BOOKINGS, bookingId, createValue(370));
        }
        for (int offset = 0; offset < 2; offset++) {
            addWrite(encoder, SEATS, seat + offset, createValue(32));
            if (!hold) {
                addWrite(encoder, TICKETS, 2 * bookingId + offset, refund ? null : createValue(52));
            }
        }
        addWrite(encoder, LEDGER, saleIndex, createValue(340));
        addWrite(encoder, LEDGER_BY_BOOKING, 4 * bookingId + saleIndex % 4, new byte[0]);
        return createDelivery(encoder, Math.min(IN_FLIGHT_COUNT, saleIndex + 1));
    }

    /** Makes the reads of one write transaction and of its share of queries: 3 scans and 9 gets, 3 of absent keys. */
    void executeReads(StoreSnapshot snapshot, RandomGenerator choices) {
        long saleIndex = saleCount;
        for (int round = 0; round < 3; round++) {
            long seat = chooseSeat(choices);
            byte[] end = createKey(SEATS, seat + (choices.nextInt(9) < 4 ? 20 : 2));
            try (StoreCursor cursor = snapshot.scan(createKey(SEATS, seat), end, false, false)) {
                while (cursor.next()) {
                    checkState(cursor.getKey().length < cursor.getValue().length);
                }
            }
            requireNonNull(snapshot.get(createKey(SEATS, chooseSeat(choices)), false));
            long bookingId = choices.nextInt(9) == 0
                    ? choices.nextLong(pastBookingCount)
                    : toClientId(Math.max(0, saleIndex / 2 - choices.nextInt(100, 700)));
            var _ = snapshot.get(createKey(BOOKINGS, bookingId), false);
            int keyspaceId = round == 0 ? LEDGER : round == 1 ? BOOKINGS : BOOKINGS_BY_REFERENCE;
            var _ = snapshot.get(createKey(keyspaceId, round == 0 ? saleIndex : toClientId(saleIndex / 2 + 1)), false);
        }
    }

    private Delivery createDelivery(WritesetEncoder encoder, long inFlightCount) {
        byte[] payload = encoder.toByteArray();
        WritesetEncoder.setLastSeenSeqno(payload, seqno - inFlightCount);
        return new Delivery.Message(seqno, 0, payload, null);
    }

    private void addBooking(WritesetEncoder encoder, long id, int valueBytes) {
        addWrite(encoder, BOOKINGS, id, createValue(valueBytes));
        addWrite(encoder, BOOKINGS_BY_REFERENCE, id, new byte[6]);
        addWrite(encoder, BOOKINGS_BY_CUSTOMER, random.nextLong(), new byte[0]);
    }

    /** The rank of the event is Zipf-distributed, and the front seats are the most popular. */
    private long chooseSeat(RandomGenerator choices) {
        long event = saleCount / WRITESETS_PER_EVENT + (long) Math.pow(EVENTS_ON_SALE, choices.nextDouble());
        double uniform = choices.nextDouble();
        return event * SEATS_PER_EVENT + (long) (uniform * uniform * (SEATS_PER_EVENT - 20));
    }

    /** Three quarters of a value are random Base64 text. */
    private byte[] createValue(int sizeBytes) {
        byte[] value = new byte[sizeBytes];
        System.arraycopy(tokens, random.nextInt(tokens.length - sizeBytes), value, 0, sizeBytes / 4 * 3);
        return value;
    }

    /** Each client numbers its bookings consecutively in a range of its own. */
    private static long toClientId(long bookingIndex) {
        return ((1 + bookingIndex % CLIENT_COUNT) << 40) + bookingIndex / CLIENT_COUNT;
    }

    private static void addWrite(WritesetEncoder encoder, int keyspaceId, long id, byte @Nullable [] value) {
        encoder.addWrite(Access.ofKey(AccessKind.WRITE, createKey(keyspaceId, id), ColumnMask.ALL), value);
    }

    private static byte[] createKey(int keyspaceId, long id) {
        return ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
                .putInt(keyspaceId)
                .putLong(id)
                .array();
    }
}
