package io.blipdb.bench.onsale;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the clients know about this run's seats from acknowledged commits. A buyer picks seats that look free, as on
 * a seat map, so concurrent buyers collide and only the database keeps a seat from selling twice. Thread-safe.
 *
 * <p>Up to 100 events are on sale at once, with Zipf-distributed demand. When one is mostly taken, the next loaded
 * event inherits its popularity rank, which keeps the skew constant through a long run.
 */
final class SeatInventory {
    static final int SEATS_PER_EVENT = 10_000;

    private static final int MAXIMUM_EVENTS_ON_SALE = 100;
    private static final int REPLACEMENT_TAKEN_COUNT = SEATS_PER_EVENT * 7 / 10;
    private static final double NET_SEATS_PER_WRITE = 0.6;
    private static final int DRAWS_PER_EVENT = 64;
    private static final int MAXIMUM_EVENT_DRAWS = 256;

    private final int firstEventId;
    private final int eventCount;
    private final double[] cumulativeDemand;
    private final AtomicIntegerArray eventIndexByRank;
    private final AtomicIntegerArray takenCountByEvent;
    private final AtomicIntegerArray versionBySeat;
    private int nextEventIndex;

    SeatInventory(int firstEventId, long expectedWriteCount) {
        int consumedEventCount = (int) (expectedWriteCount * NET_SEATS_PER_WRITE / REPLACEMENT_TAKEN_COUNT);
        int rankCount = Math.clamp(consumedEventCount, 5, MAXIMUM_EVENTS_ON_SALE);
        this.firstEventId = firstEventId;
        this.eventCount = rankCount + consumedEventCount;
        this.cumulativeDemand = IntStream.rangeClosed(1, rankCount)
                .mapToDouble(rank -> 1.0 / rank)
                .toArray();
        Arrays.parallelPrefix(cumulativeDemand, Double::sum);
        this.eventIndexByRank =
                new AtomicIntegerArray(IntStream.range(0, rankCount).toArray());
        this.takenCountByEvent = new AtomicIntegerArray(eventCount);
        this.versionBySeat = new AtomicIntegerArray(eventCount * SEATS_PER_EVENT);
        this.nextEventIndex = rankCount;
    }

    int getFirstEventId() {
        return firstEventId;
    }

    int getEventCount() {
        return eventCount;
    }

    /** Returns the position of a seat among all seats of this run. */
    int getSeatIndex(int eventId, int seatNumber) {
        return (eventId - firstEventId) * SEATS_PER_EVENT + seatNumber;
    }

    /** Picks popular seats of a popular event, whatever their state. */
    SeatRange pickSeats(RandomGenerator random, int seatCount) {
        return pickSeatsOfEvent(random, pickEventIndex(random), seatCount);
    }

    /** Picks popular seats that look free, or returns null if the run has sold out. */
    @Nullable
    SeatRange pickFreeSeats(RandomGenerator random) {
        for (int eventDraw = 0; eventDraw < MAXIMUM_EVENT_DRAWS; eventDraw++) {
            int eventIndex = pickEventIndex(random);
            int seatCount = random.nextBoolean() ? 2 : random.nextInt(1, 5);
            for (int draw = 0; draw < DRAWS_PER_EVENT; draw++) {
                SeatRange seats = pickSeatsOfEvent(random, eventIndex, seatCount);
                if (isFree(seats)) {
                    return seats;
                }
            }
        }
        return null;
    }

    /** Records an acknowledged commit, which incremented the version of each seat. */
    void recordCommit(SeatRange seats, BookingStatus status) {
        int takenChange = switch (status) {
            case HELD -> 1;
            case PURCHASED -> 0;
            case EXPIRED, REFUNDED -> -1;
        };
        takenCountByEvent.addAndGet(seats.eventId() - firstEventId, takenChange * seats.seatCount());
        int firstIndex = getSeatIndex(seats.eventId(), seats.firstSeat());
        for (int offset = 0; offset < seats.seatCount(); offset++) {
            // Bit 0 means taken. It is toggled, not set, since acknowledgements reach the threads in any order.
            versionBySeat.accumulateAndGet(
                    firstIndex + offset, takenChange & 1, (state, toggle) -> (state + 2) ^ toggle);
        }
    }

    /** Returns the lowest version of each seat that a read starting now may see. */
    int[] getAcknowledgedVersions(SeatRange seats) {
        int firstIndex = getSeatIndex(seats.eventId(), seats.firstSeat());
        int[] versions = new int[seats.seatCount()];
        Arrays.setAll(versions, offset -> versionBySeat.get(firstIndex + offset) >> 1);
        return versions;
    }

    private boolean isFree(SeatRange seats) {
        int firstIndex = getSeatIndex(seats.eventId(), seats.firstSeat());
        for (int offset = 0; offset < seats.seatCount(); offset++) {
            if ((versionBySeat.get(firstIndex + offset) & 1) != 0) {
                return false;
            }
        }
        return true;
    }

    /** Squaring the uniform variate sends half of the demand to the front quarter of the seats. */
    private SeatRange pickSeatsOfEvent(RandomGenerator random, int eventIndex, int seatCount) {
        double uniform = random.nextDouble();
        return new SeatRange(
                firstEventId + eventIndex, (int) (uniform * uniform * (SEATS_PER_EVENT - seatCount + 1)), seatCount);
    }

    private int pickEventIndex(RandomGenerator random) {
        int position =
                Arrays.binarySearch(cumulativeDemand, random.nextDouble(cumulativeDemand[cumulativeDemand.length - 1]));
        int rank = position < 0 ? -position - 1 : position;
        if (isMostlyTaken(rank)) {
            replaceEvent(rank);
        }
        return eventIndexByRank.get(rank);
    }

    private boolean isMostlyTaken(int rank) {
        return takenCountByEvent.get(eventIndexByRank.get(rank)) >= REPLACEMENT_TAKEN_COUNT;
    }

    private synchronized void replaceEvent(int rank) {
        if (isMostlyTaken(rank) && nextEventIndex < eventCount) {
            eventIndexByRank.set(rank, nextEventIndex++);
        }
    }
}
