package io.blipdb.replication.lock;

import static io.blipdb.replication.lock.QueuedRequest.QUEUE_ORDER;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The requests for one key, in their order. Thousands of buyers can queue for a counter, so no operation passes all of them. */
final class KeyQueue {
    private final Map<RowLockMode, NavigableSet<QueuedRequest>> requestsByMode = new EnumMap<>(RowLockMode.class);
    private final Map<Integer, NavigableSet<QueuedRequest>> requestsByMemberId = new HashMap<>();

    /** Those whose transactions hold a lock. */
    private final NavigableSet<QueuedRequest> holdingRequests = new TreeSet<>(QUEUE_ORDER);

    /** Those that are no upgrades. */
    private final NavigableSet<QueuedRequest> plainRequests = new TreeSet<>(QUEUE_ORDER);

    boolean isEmpty() {
        return requestsByMode.isEmpty();
    }

    void addRequest(QueuedRequest request) {
        requestsByMode
                .computeIfAbsent(getMode(request), _ -> new TreeSet<>(QUEUE_ORDER))
                .add(request);
        requestsByMemberId
                .computeIfAbsent(request.holder.memberId, _ -> new TreeSet<>(QUEUE_ORDER))
                .add(request);
        updateRequest(request);
    }

    /** Follows a change of the locks that the transaction of {@code request} holds. */
    void updateRequest(QueuedRequest request) {
        if (request.holder.hasLocks()) {
            holdingRequests.add(request);
        } else {
            holdingRequests.remove(request);
        }
        request.isUpgrade = request.holder.isUpgrade(request.awaitedLocks.getFirst());
        if (request.isUpgrade) {
            plainRequests.remove(request);
        } else {
            plainRequests.add(request);
        }
    }

    boolean followsOnlyUpgrades(QueuedRequest request) {
        return plainRequests.lower(request) == null;
    }

    void removeRequest(QueuedRequest request) {
        removeFromGroup(requestsByMode, getMode(request), request);
        removeFromGroup(requestsByMemberId, request.holder.memberId, request);
        holdingRequests.remove(request);
        plainRequests.remove(request);
    }

    /** Returns, in their order, the requests whose mode is incompatible with {@code mode}, and that follow {@code start} if it is not null. */
    Iterable<QueuedRequest> listIncompatible(RowLockMode mode, @Nullable QueuedRequest start) {
        List<Iterable<QueuedRequest>> groups = new ArrayList<>(2);
        requestsByMode.forEach((otherMode, requests) -> {
            if (!otherMode.isCompatibleWith(mode)) {
                groups.add(start == null ? requests : requests.tailSet(start, false));
            }
        });
        return groups.size() == 1 ? groups.getFirst() : Iterables.mergeSorted(groups, QUEUE_ORDER);
    }

    /** Visits the requests that wait for the escrow of {@code reservation}; see {@link Lock#toWaitOnly}. */
    void visitEscrowWaits(Lock reservation, Consumer<QueuedRequest> visitor) {
        for (QueuedRequest request : requestsByMode.getOrDefault(RowLockMode.SHARED, Collections.emptyNavigableSet())) {
            Lock awaited = request.awaitedLocks.getFirst();
            if (awaited.awaitsEscrow() && awaited.conflictsWith(reservation)) {
                visitor.accept(request);
            }
        }
    }

    /** Visits the last request of each member. */
    void visitTails(Consumer<QueuedRequest> visitor) {
        requestsByMemberId.values().forEach(requests -> visitor.accept(requests.last()));
    }

    /** Visits the requests that one of {@code memberId} may not pass: the first, its own last, and the last of a lock's holder. */
    void visitImpassable(int memberId, Consumer<QueuedRequest> visitor) {
        requestsByMode.values().stream()
                .map(NavigableSet::first)
                .min(QUEUE_ORDER)
                .ifPresent(visitor);
        NavigableSet<QueuedRequest> ownRequests = requestsByMemberId.get(memberId);
        if (ownRequests != null) {
            visitor.accept(ownRequests.last());
        }
        if (!holdingRequests.isEmpty()) {
            visitor.accept(holdingRequests.last());
        }
    }

    private static RowLockMode getMode(QueuedRequest request) {
        return request.awaitedLocks.getFirst().mode();
    }

    private static <K> void removeFromGroup(Map<K, NavigableSet<QueuedRequest>> groups, K key, QueuedRequest request) {
        NavigableSet<QueuedRequest> requests = requireNonNull(groups.get(key));
        requests.remove(request);
        if (requests.isEmpty()) {
            groups.remove(key);
        }
    }
}
