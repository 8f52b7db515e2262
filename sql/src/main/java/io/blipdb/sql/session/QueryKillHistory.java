package io.blipdb.sql.session;

import java.util.List;
import java.util.stream.Stream;

/**
 * The request ids of the latest KILL QUERY statements that have reached a routed session. Its router receives them with the
 * next response, so a KILL that follows the session to another node can tell whether it has had its effect. Thread-safe.
 */
public final class QueryKillHistory {
    private static final int MAX_ID_COUNT = 64;

    private volatile List<Long> requestIds = List.of();
    private volatile List<Long> acknowledgedIds = List.of();
    private volatile List<Long> idsBeforeStatement = List.of();

    /** Returns an immutable list, oldest first. */
    public List<Long> getRequestIds() {
        return requestIds;
    }

    /** Like {@link #getRequestIds}, without those that have arrived since the client's current statement started. */
    public List<Long> getIdsBeforeStatement() {
        return idsBeforeStatement;
    }

    void recordStatementStart() {
        if (!requestIds.isEmpty()) {
            idsBeforeStatement = requestIds;
        }
    }

    /** Starts from the {@code routerIds} of a resumption. It must precede the session's registration. */
    public void restoreRequestIds(List<Long> routerIds) {
        acknowledgedIds = List.copyOf(routerIds);
        requestIds = acknowledgedIds;
    }

    /** Must precede the interruption, so that its response carries {@code requestId}. */
    synchronized void addRequestId(long requestId) {
        requestIds = Stream.concat(requestIds.stream(), Stream.of(requestId))
                .skip(Math.max(0, requestIds.size() + 1 - MAX_ID_COUNT))
                .toList();
    }

    /** Returns whether the router had received a response after that KILL when it moved the session here. */
    boolean isAcknowledged(long requestId) {
        return acknowledgedIds.contains(requestId);
    }
}
