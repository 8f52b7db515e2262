package io.blipdb.bench.load;

import io.blipdb.bench.client.AsyncConnection;
import io.blipdb.bench.client.Connector;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The connections of one load thread for the clients of one node, the home node, and the FIFO queue of requests that
 * wait for them. As behind a proxy, a connection that fails is replaced by one to another node, until a health check
 * finds the home node ready. Requests therefore never wait for the connections of another node's clients.
 */
final class ConnectionPool {
    private static final int RECONNECT_DELAY_MILLIS = 250;

    private final Connector connector;
    private final int homeIndex;
    private final int nodeCount;
    private final HealthCheck homeHealth;
    private final Deque<AsyncConnection> idleConnections = new ArrayDeque<>();
    private final Set<AsyncConnection> failoverConnections = new HashSet<>();
    private final Queue<Consumer<AsyncConnection>> backlog = new ArrayDeque<>();
    private int failoverCount;

    ConnectionPool(Connector connector, int homeIndex, int nodeCount) {
        this.connector = connector;
        this.homeIndex = homeIndex;
        this.nodeCount = nodeCount;
        this.homeHealth = new HealthCheck(connector, homeIndex, this::closeIdleFailoverConnections);
    }

    int getHomeIndex() {
        return homeIndex;
    }

    /** Opens one more connection. Once open, it is replaced whenever it closes. */
    CompletableFuture<Void> addConnection() {
        int offset = homeHealth.isReady() || nodeCount == 1 ? 0 : 1 + failoverCount++ % (nodeCount - 1);
        return connector
                .openConnection((homeIndex + offset) % nodeCount)
                .whenCompleteAsync(
                        (_, failure) -> {
                            if (failure != null && offset == 0) {
                                homeHealth.reportFailure();
                            }
                        },
                        connector.getEventLoop())
                .thenAcceptAsync(connection -> registerConnection(connection, offset != 0), connector.getEventLoop());
    }

    boolean hasBacklog() {
        return !backlog.isEmpty();
    }

    /** Passes the next free connection to {@code request}, which must release, discard or close it. */
    void acquireConnection(Consumer<AsyncConnection> request) {
        AsyncConnection connection = idleConnections.pollLast();
        if (connection == null) {
            backlog.add(request);
        } else {
            request.accept(connection);
        }
    }

    void releaseConnection(AsyncConnection connection) {
        if (!connection.isOpen()) {
            return;
        }
        if (!failoverConnections.isEmpty() && homeHealth.isReady() && failoverConnections.contains(connection)) {
            connection.close();
        } else if (backlog.isEmpty()) {
            idleConnections.addLast(connection);
        } else {
            backlog.remove().accept(connection);
        }
    }

    /** Closes a connection on which a request has failed. */
    void discardConnection(AsyncConnection connection) {
        if (!failoverConnections.contains(connection)) {
            homeHealth.reportFailure();
        }
        connection.abort();
    }

    private void registerConnection(AsyncConnection connection, boolean isFailover) {
        if (isFailover) {
            failoverConnections.add(connection);
        }
        connection.addCloseListener(() -> {
            failoverConnections.remove(connection);
            idleConnections.remove(connection);
            scheduleReconnect();
        });
        releaseConnection(connection);
    }

    private void closeIdleFailoverConnections() {
        List.copyOf(idleConnections).stream()
                .filter(failoverConnections::contains)
                .forEach(AsyncConnection::close);
    }

    private void scheduleReconnect() {
        if (!connector.getEventLoop().isShuttingDown()) {
            connector.getEventLoop().schedule(this::reconnect, RECONNECT_DELAY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void reconnect() {
        addConnection().whenComplete((_, failure) -> {
            if (failure != null) {
                scheduleReconnect();
            }
        });
    }
}
