package io.blipdb.bench.load;

import io.blipdb.bench.client.AsyncConnection;
import io.blipdb.bench.client.Connector;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The connections of one load thread to one node, and the FIFO queue of work that waits for them. */
final class ConnectionPool<T> {
    private static final int RECONNECT_DELAY_MILLIS = 250;

    private final Connector connector;
    private final int nodeIndex;
    private final BiConsumer<T, AsyncConnection> runner;
    private final Deque<AsyncConnection> idleConnections = new ArrayDeque<>();
    private final Queue<T> backlog = new ArrayDeque<>();
    private int openCount;

    ConnectionPool(Connector connector, int nodeIndex, BiConsumer<T, AsyncConnection> runner) {
        this.connector = connector;
        this.nodeIndex = nodeIndex;
        this.runner = runner;
    }

    /** Opens one more connection. Once open, it is replaced whenever it closes. */
    CompletableFuture<Void> addConnection() {
        return connector.openConnection(nodeIndex).thenAcceptAsync(this::registerConnection, connector.getEventLoop());
    }

    boolean isConnected() {
        return openCount > 0;
    }

    boolean hasBacklog() {
        return !backlog.isEmpty();
    }

    void submit(T work) {
        AsyncConnection connection = idleConnections.pollLast();
        if (connection == null) {
            backlog.add(work);
        } else {
            runner.accept(work, connection);
        }
    }

    void release(AsyncConnection connection) {
        if (!connection.isOpen()) {
            return;
        }
        T work = backlog.poll();
        if (work == null) {
            idleConnections.addLast(connection);
        } else {
            runner.accept(work, connection);
        }
    }

    /** Removes the waiting work and passes it to {@code consumer}, which may submit it again. */
    void drainBacklog(Consumer<T> consumer) {
        for (int remaining = backlog.size(); remaining > 0; remaining--) {
            consumer.accept(backlog.remove());
        }
    }

    private void registerConnection(AsyncConnection connection) {
        openCount++;
        connection.addCloseListener(() -> {
            openCount--;
            idleConnections.remove(connection);
            scheduleReconnect();
        });
        release(connection);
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
