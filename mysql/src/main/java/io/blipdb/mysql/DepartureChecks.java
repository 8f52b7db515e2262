package io.blipdb.mysql;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The pending checks of whether a router has left a stream before it had a certain response, and may therefore repeat
 * that request elsewhere. Responses count from 1. Only the event loop uses it.
 */
final class DepartureChecks {
    private final NavigableMap<Integer, CompletableFuture<Boolean>> checkByResponseNumber = new TreeMap<>();

    CompletableFuture<Boolean> addCheck(int responseNumber) {
        return checkByResponseNumber.computeIfAbsent(responseNumber, _ -> new CompletableFuture<>());
    }

    boolean isEmpty() {
        return checkByResponseNumber.isEmpty();
    }

    /** Completes the checks up to and including {@code maxResponseNumber} with {@code hasLeft}. */
    void completeChecks(int maxResponseNumber, boolean hasLeft) {
        Map.Entry<Integer, CompletableFuture<Boolean>> first;
        while ((first = checkByResponseNumber.firstEntry()) != null && first.getKey() <= maxResponseNumber) {
            checkByResponseNumber.remove(first.getKey());
            first.getValue().complete(hasLeft);
        }
    }
}
