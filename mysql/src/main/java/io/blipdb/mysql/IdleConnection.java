package io.blipdb.mysql;

import io.blipdb.router.protocol.Fields;
import io.blipdb.router.protocol.Progress;
import io.blipdb.sql.session.IdleSession;
import java.util.List;

/** What the answer to a query of a {@link QueryBatch} needs of a routed connection. It is valid until the next request. */
record IdleConnection(IdleSession session, int capabilityFlags, int lastStatementId, ConnectionTimeouts timeouts) {
    /** Returns 0 if the status in the response to BEGIN would have a further flag. */
    int getEarlyBeginFlag() {
        return session.getPlanningSettings().parserOptions().noBackslashEscapes() ? 0 : Progress.ALLOWS_EARLY_BEGIN;
    }

    /** Returns what the router learns from such a query. */
    Progress createProgress() {
        return new Progress(
                Progress.MOVABLE | Progress.CLEARS_RECORD | getEarlyBeginFlag(),
                List.of(),
                RoutedStatus.encode(lastStatementId, 0, CommandDispatcher.NO_CONTINUATION, session::exportStatus),
                Fields.NO_BYTES);
    }
}
