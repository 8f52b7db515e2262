package io.blipdb.replication.lock;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.blipdb.replication.RowKey;
import java.util.HashMap;
import java.util.Map;

/**
 * Counts the equal {@link ReservationLocks} of each counter in a {@link LockTable}, so that the work of a sale depends on
 * the number of distinct amounts, and not on the number of buyers.
 */
final class ReservationIndex {
    private final Map<RowKey, Multiset<RowKey>> reservationsByCounter = new HashMap<>();

    void addLock(Lock lock) {
        if (ReservationLocks.isReservation(lock.access)) {
            reservationsByCounter
                    .computeIfAbsent(ReservationLocks.extractCounterKey(lock.access), _ -> HashMultiset.create())
                    .add(ReservationLocks.extractReservation(lock.access));
        }
    }

    void removeLock(Lock lock) {
        if (ReservationLocks.isReservation(lock.access)) {
            reservationsByCounter.computeIfPresent(
                    ReservationLocks.extractCounterKey(lock.access), (_, reservations) -> {
                        reservations.remove(ReservationLocks.extractReservation(lock.access));
                        return reservations.isEmpty() ? null : reservations;
                    });
        }
    }

    boolean hasReservations(byte[] counterKey) {
        return !reservationsByCounter.isEmpty() && reservationsByCounter.containsKey(new RowKey(counterKey));
    }

    Multiset<RowKey> copyReservations(byte[] counterKey) {
        Multiset<RowKey> reservations = reservationsByCounter.get(new RowKey(counterKey));
        return reservations == null ? HashMultiset.create() : HashMultiset.create(reservations);
    }
}
