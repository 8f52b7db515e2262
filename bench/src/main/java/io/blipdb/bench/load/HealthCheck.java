package io.blipdb.bench.load;

import io.blipdb.bench.client.AsyncConnection;
import io.blipdb.bench.client.Connector;
import java.util.concurrent.TimeUnit;

/** Polls a node from its first failure until it is ready again. All state belongs to the connector's event loop. */
final class HealthCheck {
    private static final int INTERVAL_MILLIS = 100;

    /** A server without this variable is ready as soon as it accepts a login. */
    private static final String NOT_READY_QUERY =
            "SHOW GLOBAL STATUS WHERE Variable_name = 'wsrep_ready' AND Value = 'OFF'";

    private final Connector connector;
    private final int nodeIndex;
    private final Runnable recoveryListener;
    private volatile boolean ready = true;

    HealthCheck(Connector connector, int nodeIndex, Runnable recoveryListener) {
        this.connector = connector;
        this.nodeIndex = nodeIndex;
        this.recoveryListener = recoveryListener;
    }

    boolean isReady() {
        return ready;
    }

    void reportFailure() {
        if (ready) {
            ready = false;
            scheduleCheck();
        }
    }

    private void scheduleCheck() {
        if (!connector.getEventLoop().isShuttingDown()) {
            connector.getEventLoop().schedule(this::runCheck, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void runCheck() {
        connector
                .openConnection(nodeIndex)
                .thenAcceptAsync(this::queryReadiness, connector.getEventLoop())
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        scheduleCheck();
                    }
                });
    }

    private void queryReadiness(AsyncConnection connection) {
        connection.execute(NOT_READY_QUERY, result -> {
            ready = !result.isError() && result.getRowCount() == 0;
            connection.abort();
            if (ready) {
                recoveryListener.run();
            } else {
                scheduleCheck();
            }
        });
    }
}
