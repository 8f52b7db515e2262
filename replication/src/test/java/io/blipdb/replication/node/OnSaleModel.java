package io.blipdb.replication.node;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.group.Delivery;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.CommitTag;
import io.blipdb.replication.Keys;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.WritesetEncoder;
import io.blipdb.replication.channel.ChannelOperation;
import io.blipdb.replication.lock.LockEntries;
import io.blipdb.storage.CacheMissException;
import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.StoreSnapshot;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The log entries and store reads of the on-sale benchmark through routers, with its key encodings, sizes and skew, but
 * without SQL. Each transaction locks its seats in one entry and its ledger row in another, and commits in a later one.
 */
final class OnSaleModel {
    static final int PAST_BOOKING_BYTES = 1000;
    static final int ROWS_PER_LOAD = 500;
    static final int SEATS_PER_EVENT = 10_000;

    /** Each client machine has its own events, so the seats that are read far exceed those of one. */
    private static final int CLIENT_MACHINE_COUNT = 5;

    private static final int EVENTS_PER_MACHINE = 100;
    private static final int WRITESETS_PER_EVENT = 12_000;
    private static final int CLIENT_COUNT = 20;
    private static final int CHANNEL_COUNT = 150;
    private static final int SESSION_COUNT = 15_000;
    /** The writesets between the validation of a transaction and its certification. */
    private static final int IN_FLIGHT_COUNT = 600;

    private static final int LOCK_HOLDER_COUNT = 1500;
    private static final int LOCKS_PER_ENTRY = 6;
    private static final int OUTCOME_BYTES = 60;
    private static final int SEATS = 100;
    private static final int BOOKINGS = 101;
    private static final int BOOKINGS_BY_REFERENCE = 102;
    private static final int BOOKINGS_BY_CUSTOMER = 103;
    private static final int TICKETS = 104;
    private static final int LEDGER = 105;
    private static final int LEDGER_BY_BOOKING = 106;

    private record Sale(long transactionId, long seat) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final byte[] tokens;
    private final Queue<Sale> openSales = new ArrayDeque<>();
    /** The pairs of seats that are locked or were written recently, so that no transaction waits or fails. */
    private final Set<Long> busySeats = new HashSet<>();

    private final Queue<Long> soldSeats = new ArrayDeque<>();
    private long seqno;
    private long transactionCount;
    private long pastBookingCount;
    private long seatCount;
    private volatile long saleCount;

    OnSaleModel() {
        byte[] entropy = new byte[1 << 20];
        random.nextBytes(entropy);
        tokens = Base64.getEncoder().encode(entropy);
    }

    static long computeEventCount(long writesetCount) {
        return CLIENT_MACHINE_COUNT * EVENTS_PER_MACHINE + writesetCount / WRITESETS_PER_EVENT + 1;
    }

    List<Delivery> openChannels() {
        return LongStream.range(0, CHANNEL_COUNT)
                .mapToObj(id -> createDelivery(new ChannelOperation.Open(id, new byte[32]).encode()))
                .toList();
    }

    List<Delivery> createHistoryLoad() {
        var encoder = new WritesetEncoder(++transactionCount, 2 * ROWS_PER_LOAD * PAST_BOOKING_BYTES);
        for (int row = 0; row < ROWS_PER_LOAD; row++) {
            addBooking(encoder, pastBookingCount++, PAST_BOOKING_BYTES);
        }
        return List.of(createDelivery(encodeWriteset(encoder, 0)));
    }

    List<Delivery> createSeatLoad() {
        var encoder = new WritesetEncoder(++transactionCount, 100 * ROWS_PER_LOAD);
        for (int row = 0; row < ROWS_PER_LOAD; row++) {
            addWrite(encoder, createSeatKey(seatCount++), createValue(28));
        }
        return List.of(createDelivery(encodeWriteset(encoder, 0)));
    }

    /** Returns {@code writesetCount} writesets, and between them the lock entries of later ones. */
    List<Delivery> createSales(int writesetCount) {
        List<Delivery> deliveries = new ArrayList<>();
        for (int index = 0; index < writesetCount; index++) {
            while (openSales.size() < LOCK_HOLDER_COUNT) {
                deliveries.addAll(beginSales());
            }
            deliveries.add(commitSale(openSales.remove()));
        }
        return deliveries;
    }

    /** Continues after a load of {@code bookingCount} past bookings that ended at {@code lastSeqno}. */
    void skipHistory(long bookingCount, long lastSeqno) {
        pastBookingCount = bookingCount;
        seqno = lastSeqno;
    }

    /**
     * Makes the reads of one write transaction and of its share of queries: 3 scans and 9 gets, 3 of absent keys. A
     * refund also reads an arbitrary earlier booking and its tickets.
     */
    void executeReads(StoreSnapshot snapshot, RandomGenerator choices) {
        long saleIndex = saleCount;
        if (choices.nextInt(10) == 0) {
            long refundedId = toClientId(choices.nextLong(saleIndex + 1) / 2);
            readRow(snapshot, createKey(BOOKINGS, refundedId));
            scanRows(snapshot, createKey(TICKETS, refundedId), createKey(TICKETS, refundedId + 1));
        }
        for (int round = 0; round < 3; round++) {
            long seat = chooseSeat(choices);
            byte[] end = createSeatKey(seat + (choices.nextInt(9) < 4 ? 20 : 2));
            scanRows(snapshot, createSeatKey(seat), end);
            requireNonNull(readRow(snapshot, createSeatKey(chooseSeat(choices))));
            long bookingId = choices.nextInt(9) == 0
                    ? choices.nextLong(pastBookingCount)
                    : toClientId(Math.max(0, saleIndex / 2 - choices.nextInt(100, 700)));
            readRow(snapshot, createKey(BOOKINGS, bookingId));
            long nextId = toClientId(saleIndex / 2 + 1);
            readRow(
                    snapshot,
                    switch (round) {
                        case 0 -> createKey(LEDGER, saleIndex);
                        case 1 -> createKey(BOOKINGS, nextId);
                        default -> createReferenceKey(nextId);
                    });
        }
    }

    /** As on a node, a read first tries only the caches. */
    @CanIgnoreReturnValue
    private static byte @Nullable [] readRow(StoreSnapshot snapshot, byte[] key) {
        try {
            return snapshot.get(key, true);
        } catch (CacheMissException _) {
            return snapshot.get(key, false);
        }
    }

    private static void scanRows(StoreSnapshot snapshot, byte[] from, byte[] to) {
        try {
            checkRows(snapshot.scan(from, to, false, true));
        } catch (CacheMissException _) {
            checkRows(snapshot.scan(from, to, false, false));
        }
    }

    private static void checkRows(StoreCursor cursor) {
        try (cursor) {
            while (cursor.next()) {
                checkState(cursor.getKey().length < cursor.getValue().length);
            }
        }
    }

    private List<Delivery> beginSales() {
        Map<Long, List<Access>> locks = new LinkedHashMap<>();
        Map<Long, List<Access>> ledgerLocks = new LinkedHashMap<>();
        while (locks.size() < LOCKS_PER_ENTRY) {
            long seat = chooseSeat(random) & ~1;
            if (busySeats.add(seat)) {
                byte[] ledgerKey = createKey(LEDGER, saleCount + openSales.size());
                openSales.add(new Sale(++transactionCount, seat));
                locks.put(
                        transactionCount,
                        List.of(createLock(createSeatKey(seat)), createLock(createSeatKey(seat + 1))));
                ledgerLocks.put(transactionCount, List.of(createLock(ledgerKey)));
            }
        }
        return List.of(
                createDelivery(LockEntries.encodeAcquisitions(locks, 1)),
                createDelivery(LockEntries.encodeAcquisitions(ledgerLocks, 2)));
    }

    /** Alternates holds with transitions, a fifth of which refund an arbitrary earlier booking. */
    private Delivery commitSale(Sale sale) {
        int session = random.nextInt(SESSION_COUNT);
        var tag = new CommitTag(session % CHANNEL_COUNT, 1 + session / CHANNEL_COUNT, createValue(OUTCOME_BYTES));
        var encoder = new WritesetEncoder(sale.transactionId(), tag, 1400);
        long saleIndex = saleCount;
        saleCount = saleIndex + 1;
        boolean hold = saleIndex % 2 == 0;
        boolean refund = !hold && random.nextInt(5) == 0;
        long bookingId = toClientId(
                refund
                        ? random.nextLong(saleIndex) / 2
                        : hold ? saleIndex / 2 : Math.max(0, saleIndex / 2 - IN_FLIGHT_COUNT));
        for (int offset = 0; offset < 2; offset++) {
            addWrite(encoder, createSeatKey(sale.seat() + offset), createValue(32));
        }
        if (hold) {
            addBooking(encoder, bookingId, 370);
        } else {
            addWrite(encoder, createKey(BOOKINGS, bookingId), createValue(370));
            for (int offset = 0; offset < 2; offset++) {
                addWrite(encoder, createKey(TICKETS, bookingId, 1000 + offset), refund ? null : createValue(52));
            }
        }
        addWrite(encoder, createKey(LEDGER, saleIndex), createValue(340));
        addWrite(encoder, createKey(LEDGER_BY_BOOKING, bookingId, saleIndex), new byte[0]);
        encoder.addWrite(
                Access.ofKey(AccessKind.UNCERTIFIED_WRITE, createKey(Keys.MAXIMUM_KEYSPACE_ID, LEDGER), ColumnMask.ALL),
                Longs.toByteArray(saleIndex));
        for (int table = 0; table < 3; table++) {
            encoder.addRead(Access.ofKey(AccessKind.READ, createKey(0, table), ColumnMask.ALL));
        }
        soldSeats.add(sale.seat());
        if (soldSeats.size() > IN_FLIGHT_COUNT) {
            busySeats.remove(soldSeats.remove());
        }
        return createDelivery(encodeWriteset(encoder, Math.min(IN_FLIGHT_COUNT, saleIndex)));
    }

    private byte[] encodeWriteset(WritesetEncoder encoder, long unseenCount) {
        byte[] payload = encoder.toByteArray();
        WritesetEncoder.setLastSeenSeqno(payload, seqno - unseenCount);
        return payload;
    }

    private Delivery createDelivery(byte[] payload) {
        return new Delivery.Message(++seqno, 0, payload, null);
    }

    private void addBooking(WritesetEncoder encoder, long id, int valueBytes) {
        addWrite(encoder, createKey(BOOKINGS, id), createValue(valueBytes));
        addWrite(encoder, createReferenceKey(id), new byte[6]);
        addWrite(encoder, createKey(BOOKINGS_BY_CUSTOMER, random.nextInt(50_000_000), id), new byte[0]);
    }

    /** The rank of the event is Zipf-distributed, and the front seats are the most popular. */
    private long chooseSeat(RandomGenerator choices) {
        long rank = (long) Math.pow(EVENTS_PER_MACHINE, choices.nextDouble()) - 1;
        long event = (saleCount / WRITESETS_PER_EVENT / CLIENT_MACHINE_COUNT + rank) * CLIENT_MACHINE_COUNT
                + choices.nextInt(CLIENT_MACHINE_COUNT);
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
        return ((100 + bookingIndex % CLIENT_COUNT) << 32) + bookingIndex / CLIENT_COUNT;
    }

    private static Access createLock(byte[] key) {
        return Access.ofKey(AccessKind.EXCLUSIVE, key, ColumnMask.ALL);
    }

    private static void addWrite(WritesetEncoder encoder, byte[] key, byte @Nullable [] value) {
        encoder.addWrite(Access.ofKey(AccessKind.WRITE, key, ColumnMask.ALL), value);
    }

    private static byte[] createSeatKey(long seat) {
        return createKey(SEATS, seat / SEATS_PER_EVENT, seat % SEATS_PER_EVENT);
    }

    /** A collation key has two bytes for each character. */
    private static byte[] createReferenceKey(long bookingId) {
        String reference = "B-" + Long.toString(bookingId, Character.MAX_RADIX);
        ByteBuffer key = ByteBuffer.allocate(Integer.BYTES + 2 + Character.BYTES * reference.length());
        key.putInt(BOOKINGS_BY_REFERENCE).put((byte) 1);
        reference.chars().forEach(character -> key.putChar((char) (0x1C00 + character)));
        return key.array();
    }

    /** A number is its byte count followed by its bytes. */
    private static byte[] createKey(int keyspaceId, long... numbers) {
        ByteBuffer key = ByteBuffer.allocate(Integer.BYTES + numbers.length * (1 + Long.BYTES));
        key.putInt(keyspaceId);
        for (long number : numbers) {
            int byteCount = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(number), Byte.SIZE);
            key.put((byte) byteCount);
            for (int index = byteCount - 1; index >= 0; index--) {
                key.put((byte) (number >>> (Byte.SIZE * index)));
            }
        }
        return Arrays.copyOf(key.array(), key.position());
    }
}
