package io.blipdb.mysql;

import io.blipdb.sql.session.Session;
import io.blipdb.sql.session.variable.SystemVariable;
import io.netty.channel.Channel;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Closes a connection whose client does not log in, stays idle or stops reading. A request only sets a flag here: one
 * periodic check per connection is far cheaper than one timer per request.
 */
final class ConnectionTimeouts {
    private final Connection connection;
    private final Channel channel;
    private final Session session;
    private @Nullable Future<?> check;
    private long unauthenticatedSeconds;
    private long inactiveSeconds;

    ConnectionTimeouts(Connection connection, Channel channel, Session session) {
        this.connection = connection;
        this.channel = channel;
        this.session = session;
    }

    void scheduleCheck() {
        // With a fixed delay, the time for which the process itself is paused does not count against the client.
        check = channel.eventLoop().scheduleWithFixedDelay(this::checkTimeouts, 1, 1, TimeUnit.SECONDS);
    }

    void cancelCheck() {
        if (check != null) {
            check.cancel(false);
        }
    }

    void recordActivity() {
        inactiveSeconds = 0;
    }

    private void checkTimeouts() {
        inactiveSeconds++;
        unauthenticatedSeconds = connection.isAuthenticated() ? 0 : unauthenticatedSeconds + 1;
        if (isTimedOut()) {
            channel.close();
        }
    }

    private boolean isTimedOut() {
        if (!channel.isWritable()) {
            return inactiveSeconds > session.getVariables().getInteger(SystemVariable.NET_WRITE_TIMEOUT);
        }
        if (!connection.isWaitingForInput()) {
            return false;
        }
        if (!connection.isAuthenticated()) {
            return unauthenticatedSeconds > session.getVariables().getInteger(SystemVariable.CONNECT_TIMEOUT);
        }
        return inactiveSeconds
                > session.getVariables()
                        .getInteger(
                                connection.isIdle() ? SystemVariable.WAIT_TIMEOUT : SystemVariable.NET_READ_TIMEOUT);
    }
}
