package io.blipdb.sql.session;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Allocates connection ids that are unique in the cluster, without waiting for any other node. An id is the member id
 * followed by a counter. A session keeps its id when it moves, and may outlive a wrap of that counter or a restart of
 * its first node, so its current node keeps reserving the id there. Reservations expire only while this node can
 * receive their renewals, and a {@link ConnectionIdFile} keeps them over a restart. Thread-safe.
 */
final class ConnectionIds {
    /**
     * With 7 bits of node id this leaves the sign bit clear, since some drivers read the id as a signed number. Release 0.3.0 gave
     * a member twice this range, and its sessions outlast an upgrade, so a member keeps the lower half and a replica gets the upper.
     */
    private static final int COUNTER_BITS = 24;

    /** The ids of replicas follow those of members. */
    private static final int MEMBER_ID_LIMIT = 64;

    private static final Duration RESERVATION_DURATION = Duration.ofMinutes(1);

    private final long prefix;
    private final AtomicInteger counter;
    private final AtomicLong connectedNanos = new AtomicLong();
    private final Cache<Long, Boolean> reservedIds = Caffeine.newBuilder()
            .executor(Runnable::run)
            .ticker(connectedNanos::get)
            .expireAfterWrite(RESERVATION_DURATION)
            .build();

    ConnectionIds(int memberId, int initialCounter) {
        prefix = (2L * (memberId % MEMBER_ID_LIMIT) + memberId / MEMBER_ID_LIMIT) << COUNTER_BITS;
        counter = new AtomicInteger(initialCounter);
    }

    static int getOriginMemberId(long id) {
        int rangeIndex = (int) (id >>> COUNTER_BITS);
        return rangeIndex / 2 + rangeIndex % 2 * MEMBER_ID_LIMIT;
    }

    /** Returns an id that is not zero, not reserved, and for which {@code isOpen} is false. */
    long allocateId(LongPredicate isOpen) {
        long id;
        do {
            id = prefix | (counter.incrementAndGet() & ((1 << COUNTER_BITS) - 1));
        } while (id == 0 || isOpen.test(id) || reservedIds.getIfPresent(id) != null);
        return id;
    }

    /** Keeps {@code id} from being allocated during the next minute of {@link #addConnectedTime}. */
    void reserveId(long id) {
        reservedIds.put(id, true);
    }

    /** Records that the node has spent {@code duration} in the primary component. */
    void addConnectedTime(Duration duration) {
        connectedNanos.addAndGet(duration.toNanos());
    }

    int getCounter() {
        return counter.get();
    }

    void setCounter(int value) {
        counter.set(value);
    }

    /** Returns the ids of this node's range that are reserved or among {@code openIds}. */
    List<Long> listUsedIds(List<Long> openIds) {
        return Stream.concat(openIds.stream(), reservedIds.asMap().keySet().stream())
                .filter(id -> getOriginMemberId(id) == getOriginMemberId(prefix))
                .toList();
    }
}
