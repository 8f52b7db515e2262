package io.blipdb.mysql;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.PeriodicTasks;
import io.blipdb.sql.error.SqlException;
import io.netty.util.concurrent.EventExecutor;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The connections of one event loop, and the queues that they share. Only that loop uses it. */
final class LoopConnections {
    private final ServerResources resources;
    private final LoginQueue loginQueue;
    private final RequestQueue requestQueue;
    /** Concurrent, because a connection may close during an iteration. */
    private final Set<Connection> connections = ConcurrentHashMap.newKeySet();

    private final Set<ChannelEndpoint> channels = ConcurrentHashMap.newKeySet();
    private final RequestMeter requestMeter = new RequestMeter();
    private final CompletableFuture<Boolean> drained = new CompletableFuture<>();
    private boolean isDraining;

    LoopConnections(EventExecutor eventLoop, ServerResources resources) {
        this.resources = resources;
        eventLoop.execute(resources.engine()::registerEventLoop);
        loginQueue = new LoginQueue(eventLoop);
        // Unlike a submitted task, a task that another task schedules does not run before the next poll.
        requestQueue = new RequestQueue(task -> eventLoop.schedule(task, 0, TimeUnit.NANOSECONDS));
        // With a fixed delay, the time for which the process itself is paused does not count against its clients.
        PeriodicTasks.scheduleTask(
                eventLoop,
                () -> connections.forEach(connection -> connection.runGuarded(connection::checkTimeouts)),
                1,
                1,
                TimeUnit.SECONDS);
    }

    ServerResources getResources() {
        return resources;
    }

    RequestQueue getRequestQueue() {
        return requestQueue;
    }

    RequestMeter getRequestMeter() {
        return requestMeter;
    }

    /** Returns the live set of routers' channels. Thread-safe. */
    Set<ChannelEndpoint> getChannels() {
        return channels;
    }

    /** Returns the age of the oldest request in progress, or 0. Any thread may call it. */
    long getLongestWaitNanos() {
        long nowNanos = System.nanoTime();
        return connections.stream()
                .mapToLong(connection -> connection.getWaitNanos(nowNanos))
                .max()
                .orElse(0);
    }

    /** Greets a new connection in its turn, or refuses it if the node has too many. */
    void admitConnection(Connection connection, boolean exceedsSocketLimit) {
        if (exceedsSocketLimit) {
            addConnection(connection);
            connection.refuseLogin(new SqlException(ErrorCode.CON_COUNT_ERROR));
        } else if (tryAddConnection(connection)) {
            startLogin(connection);
        }
    }

    /** Returns false, and refuses {@code connection}, if the node has too many. */
    boolean tryAddConnection(Connection connection) {
        addConnection(connection);
        if (resources.connectionCount().get() > resources.options().maxConnections()) {
            connection.refuseLogin(new SqlException(ErrorCode.CON_COUNT_ERROR));
            return false;
        }
        return true;
    }

    void startLogin(Connection connection) {
        loginQueue.addLogin(connection);
    }

    /** Adds a connection beyond any limit, since refusing a session that has moved here would end it. */
    void addConnection(Connection connection) {
        connections.add(connection);
        resources.connectionCount().incrementAndGet();
        resources.engine().registerSession(connection.getOutput().getSession());
    }

    void removeConnection(Connection connection) {
        if (connections.remove(connection)) {
            loginQueue.removeLogin(connection);
            resources.connectionCount().decrementAndGet();
            completeIfDrained();
        }
    }

    /** Closes each connection as soon as it has no request or transaction in progress. */
    void startDraining() {
        isDraining = true;
        connections.forEach(Connection::closeIfDrained);
        completeIfDrained();
    }

    boolean isDraining() {
        return isDraining;
    }

    /** Returns a future that completes once draining has closed every connection. Thread-safe. */
    CompletableFuture<?> getDrained() {
        return drained;
    }

    private void completeIfDrained() {
        if (isDraining && connections.isEmpty()) {
            drained.complete(true);
        }
    }
}
