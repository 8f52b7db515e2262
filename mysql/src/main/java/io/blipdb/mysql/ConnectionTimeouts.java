package io.blipdb.mysql;

import io.blipdb.sql.session.Session;
import io.blipdb.sql.session.variable.SystemVariable;

/**
 * Closes a connection whose client does not log in, stays idle or stops reading. A request only resets a counter: one
 * periodic sweep per event loop is far cheaper than one timer per request.
 */
final class ConnectionTimeouts {
    /** Each step of a login gets connect_timeout. This bounds the total, for a client that trickles bytes. */
    private static final int MAX_LOGIN_STEP_COUNT = 5;

    private final Connection connection;
    private final Transport transport;
    private final Session session;

    private long unauthenticatedSeconds;
    private long inactiveSeconds;

    ConnectionTimeouts(Connection connection, Transport transport, Session session) {
        this.connection = connection;
        this.transport = transport;
        this.session = session;
    }

    void recordActivity() {
        inactiveSeconds = 0;
    }

    void countSecond() {
        boolean isWaitingForClient = transport.isOutputStalled() || connection.isWaitingForInput();
        inactiveSeconds = isWaitingForClient ? inactiveSeconds + 1 : 0;
        unauthenticatedSeconds = connection.isAuthenticated() ? 0 : unauthenticatedSeconds + 1;
        if (isTimedOut()) {
            transport.close();
        }
    }

    private boolean isTimedOut() {
        if (transport.isOutputStalled()) {
            return inactiveSeconds > session.getVariables().getInteger(SystemVariable.NET_WRITE_TIMEOUT);
        }
        if (!connection.isWaitingForInput()) {
            return false;
        }
        if (!connection.isAuthenticated()) {
            long timeoutSeconds = session.getVariables().getInteger(SystemVariable.CONNECT_TIMEOUT);
            return inactiveSeconds > timeoutSeconds || unauthenticatedSeconds > MAX_LOGIN_STEP_COUNT * timeoutSeconds;
        }
        return inactiveSeconds
                > session.getVariables()
                        .getInteger(
                                connection.isIdle() ? SystemVariable.WAIT_TIMEOUT : SystemVariable.NET_READ_TIMEOUT);
    }
}
