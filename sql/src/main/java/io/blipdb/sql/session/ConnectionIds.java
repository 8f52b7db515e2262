package io.blipdb.sql.session;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;

/**
 * Allocates connection ids that are unique in the cluster, without waiting for any other node. An id is the member id
 * followed by a counter. A session keeps its id when it moves, and may outlive a wrap of that counter or a restart of
 * its first node, so its current node keeps reserving the id there. Thread-safe.
 */
final class ConnectionIds {
    /** With 6 bits of member id this leaves the sign bit clear, since some drivers read the id as a signed number. */
    private static final int COUNTER_BITS = 25;

    private static final Duration RESERVATION_DURATION = Duration.ofMinutes(1);

    private final long prefix;
    private final AtomicInteger counter;
    private final Cache<Long, Boolean> reservedIds =
            Caffeine.newBuilder().expireAfterWrite(RESERVATION_DURATION).build();

    ConnectionIds(int memberId, int initialCounter) {
        prefix = (long) memberId << COUNTER_BITS;
        counter = new AtomicInteger(initialCounter);
    }

    static int getOriginMemberId(long id) {
        return (int) (id >>> COUNTER_BITS);
    }

    /** Returns an id that is not zero, not reserved, and for which {@code isOpen} is false. */
    long allocateId(LongPredicate isOpen) {
        long id;
        do {
            id = prefix | (counter.incrementAndGet() & ((1 << COUNTER_BITS) - 1));
        } while (id == 0 || isOpen.test(id) || reservedIds.getIfPresent(id) != null);
        return id;
    }

    /** Keeps {@code id} from being allocated during the next minute. */
    void reserveId(long id) {
        reservedIds.put(id, true);
    }
}
