package io.blipdb.sql.session;

import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.PrivilegeScope;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.util.concurrent.CompletableFuture;

/** Executes KILL and KILL QUERY for {@code session}, on whichever node has the target. */
record ConnectionKill(Session session, ExecutionContext context, ExecutionControl control) {
    void killConnection(long connectionId, boolean queryOnly) {
        if (queryOnly && connectionId == session.getId()) {
            throw new SqlException(ErrorCode.QUERY_INTERRUPTED);
        }
        SqlEngine engine = session.getEngine();
        Session localTarget = engine.getSessions().findSession(connectionId);
        // A driver cancels a statement from a new connection, which must also work during a blip.
        if (!queryOnly
                || session.getLogins().mayBeOutdated()
                || localTarget == null
                || !localTarget.getUserName().equals(session.getUserName())) {
            context.refreshAccount();
        }
        if (connectionId != session.getId() && context.isAccountDropped()) {
            throw new SqlException(ErrorCode.KILL_DENIED_ERROR, connectionId);
        }
        if (localTarget != null && localTarget.getMigration().isRouted()) {
            // The outcome awaits the router. A restart on a worker for that wait would send a second request.
            control.requireWorkerThread();
        }
        switch (awaitKill(new SessionRegistry.KillRequest(
                connectionId,
                queryOnly,
                session.getUserName(),
                context.getAccount().hasPrivilege(Privilege.SUPER, PrivilegeScope.GLOBAL)))) {
            case NOT_FOUND -> throw createMissingConnectionError(connectionId);
            case DEPARTED -> {
                // The connection has either ended or awaits its router. After the notice, no node resumes it.
                var _ = awaitKill(SessionRegistry.KillRequest.createNotice(connectionId));
                throw createMissingConnectionError(connectionId);
            }
            case DENIED -> throw new SqlException(ErrorCode.KILL_DENIED_ERROR, connectionId);
            case KILLED -> {}
        }
    }

    private SessionRegistry.KillOutcome awaitKill(SessionRegistry.KillRequest request) {
        CompletableFuture<SessionRegistry.KillOutcome> outcome =
                session.getEngine().getPeerSessions().killSession(request);
        try {
            if (!outcome.isDone()) {
                control.awaitCompletion(outcome);
            }
        } finally {
            outcome.cancel(false);
        }
        return outcome.join();
    }

    private SqlException createMissingConnectionError(long connectionId) {
        return session.getEngine().getTransactionManager().isViewComplete()
                ? new SqlException(ErrorCode.NO_SUCH_THREAD, connectionId)
                : new SqlException(
                        ErrorCode.UNKNOWN_COM_ERROR,
                        "No node of the view has connection %d, but a member outside the view may have it"
                                .formatted(connectionId));
    }
}
