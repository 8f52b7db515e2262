package io.blipdb.testkit.history.client;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import java.util.List;
import java.util.stream.Collectors;

/**
 * One transaction or autocommit statement as its client saw it. All times come from one process's monotonic clock.
 *
 * @param errorCode the server's error, {@link #NO_ERROR} or {@link #CONNECTION_LOST}
 */
public record Operation(
        long id,
        int nodeIndex,
        long startNanos,
        long endNanos,
        Outcome outcome,
        int errorCode,
        List<Exchange> exchanges,
        List<Event> events) {
    public static final int NO_ERROR = 0;
    public static final int CONNECTION_LOST = -1;
    public static final int NOT_PRIMARY = 1047;
    public static final int DUPLICATE_KEY = 1062;
    public static final int CONFLICT = 1213;

    /** Also a lock wait timeout, a schema newer than the snapshot, and a lock that NOWAIT found. */
    private static final ImmutableSet<Integer> CONTENTION_ERRORS = ImmutableSet.of(CONFLICT, 1205, 1412, 3572);

    public enum Outcome {
        COMMITTED,
        /** The server returned an error, or the client never sent COMMIT. */
        ABORTED,
        UNKNOWN
    }

    /** A statement, and its reply or error message. */
    public record Exchange(String sql, List<Object> parameters, Object response) {}

    /** Returns whether the operation failed for a reason other than concurrent transactions. */
    public boolean hasNodeError() {
        return errorCode != NO_ERROR && !CONTENTION_ERRORS.contains(errorCode);
    }

    public <T extends Event> List<T> getEvents(Class<T> type) {
        return events.stream().filter(type::isInstance).map(type::cast).toList();
    }

    @Override
    public String toString() {
        return "operation %d on node%d, %s to %s, %s"
                        .formatted(
                                id,
                                nodeIndex + 1,
                                HistoryClock.formatTime(startNanos),
                                HistoryClock.formatTime(endNanos),
                                outcome)
                + exchanges.stream()
                        .map(exchange -> "\n    " + exchange.sql
                                + (exchange.parameters.isEmpty() ? "" : " " + exchange.parameters) + " -> "
                                + Ascii.truncate(exchange.response.toString(), 1000, "..."))
                        .collect(Collectors.joining());
    }
}
