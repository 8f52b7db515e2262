package io.blipdb.mysql;

import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The pending checks of whether a router has left a stream before it had a certain response, and may therefore repeat
 * that request elsewhere. Responses count from 1. Only the event loop uses it.
 */
final class DepartureChecks {
    /** Each request asks for it, so sessions without a check share one that stays in the CPU's cache. */
    private NavigableMap<Integer, CompletableFuture<Boolean>> checkByResponseNumber = Collections.emptyNavigableMap();

    CompletableFuture<Boolean> addCheck(int responseNumber) {
        if (isEmpty()) {
            checkByResponseNumber = new TreeMap<>();
        }
        return checkByResponseNumber.computeIfAbsent(responseNumber, _ -> new CompletableFuture<>());
    }

    boolean isEmpty() {
        return checkByResponseNumber.isEmpty();
    }

    /** Completes the checks up to and including {@code maxResponseNumber} with {@code hasLeft}. */
    void completeChecks(int maxResponseNumber, boolean hasLeft) {
        Map.Entry<Integer, CompletableFuture<Boolean>> first;
        while (!isEmpty()
                && (first = checkByResponseNumber.firstEntry()) != null
                && first.getKey() <= maxResponseNumber) {
            checkByResponseNumber.remove(first.getKey());
            first.getValue().complete(hasLeft);
        }
    }
}
