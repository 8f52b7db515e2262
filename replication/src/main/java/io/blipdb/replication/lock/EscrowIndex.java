package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.blipdb.replication.RowKey;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The granted locks with an {@link Escrow}, by counter and in the order of their grants. It also counts equal amounts, so that
 * the work of a sale depends on the number of distinct amounts, and not on the number of buyers.
 */
final class EscrowIndex {
    record Reservation(LockHolder holder, Lock lock) {}

    private record Counter(Set<Reservation> reservations, Multiset<RowKey> amounts) {}

    private final Map<RowKey, Counter> countersByKey = new HashMap<>();

    boolean isEmpty() {
        return countersByKey.isEmpty();
    }

    boolean hasReservations(byte[] counterKey) {
        return !isEmpty() && countersByKey.containsKey(new RowKey(counterKey));
    }

    int countReservations(byte[] counterKey) {
        Counter counter = countersByKey.get(new RowKey(counterKey));
        return counter == null ? 0 : counter.reservations().size();
    }

    Multiset<RowKey> copyAmounts(byte[] counterKey) {
        Counter counter = countersByKey.get(new RowKey(counterKey));
        return counter == null ? HashMultiset.create() : HashMultiset.create(counter.amounts());
    }

    Stream<Reservation> streamReservations(byte[] counterKey) {
        Counter counter = countersByKey.get(new RowKey(counterKey));
        return counter == null ? Stream.empty() : counter.reservations().stream();
    }

    List<Reservation> listReservations() {
        return countersByKey.values().stream()
                .flatMap(counter -> counter.reservations().stream())
                .toList();
    }

    /** Ignores a lock without an escrow. */
    void addLock(LockHolder holder, Lock lock) {
        Escrow escrow = lock.escrow();
        if (escrow != null) {
            Counter counter = countersByKey.computeIfAbsent(
                    new RowKey(lock.key()), _ -> new Counter(new LinkedHashSet<>(), HashMultiset.create()));
            counter.reservations().add(new Reservation(holder, lock));
            counter.amounts().add(escrow.amount());
        }
    }

    void removeLock(LockHolder holder, Lock lock) {
        Escrow escrow = lock.escrow();
        if (escrow != null) {
            var key = new RowKey(lock.key());
            Counter counter = requireNonNull(countersByKey.get(key));
            counter.reservations().remove(new Reservation(holder, lock));
            counter.amounts().remove(escrow.amount());
            if (counter.amounts().isEmpty()) {
                countersByKey.remove(key);
            }
        }
    }
}
