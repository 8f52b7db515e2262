package io.blipdb.testkit.history;

import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.testkit.history.client.Operation;
import io.blipdb.testkit.history.client.Operation.Outcome;
import io.blipdb.testkit.history.client.Session;
import io.blipdb.testkit.history.client.SqlConnection;
import io.blipdb.testkit.history.workload.Workload;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** Runs one workload's operations on one node until the round ends, and reconnects whenever the node fails. */
record Client(
        Workload workload,
        SqlConnection.Factory connections,
        int nodeIndex,
        Duration maximumThinkTime,
        RandomGenerator random) {
    private static final Duration RECONNECT_INTERVAL = Duration.ofMillis(100);
    private static final int OPERATIONS_PER_INVARIANT_CHECK = 200;

    void runUntilStopped(CountDownLatch stopSignal, LongSupplier operationIds, Consumer<Operation> history) {
        do {
            try (SqlConnection connection = connections.openConnection(nodeIndex)) {
                while (!Uninterruptibles.awaitUninterruptibly(
                        stopSignal, Duration.ofNanos(random.nextLong(maximumThinkTime.toNanos())))) {
                    Operation operation = runOperation(new Session(operationIds.getAsLong(), connection));
                    history.accept(operation);
                    if (operation.hasNodeError()) {
                        Uninterruptibles.sleepUninterruptibly(RECONNECT_INTERVAL);
                    }
                    if (operation.outcome() != Outcome.COMMITTED) {
                        connection.executeSql("ROLLBACK");
                    }
                }
            } catch (SQLException _) {
                // The node is down. No operation was in progress, so there is nothing to record.
            }
        } while (!Uninterruptibles.awaitUninterruptibly(stopSignal, RECONNECT_INTERVAL));
    }

    private Operation runOperation(Session session) {
        try {
            if (random.nextInt(OPERATIONS_PER_INVARIANT_CHECK) == 0
                    && !workload.getInvariantQueries().isEmpty()) {
                checkInvariants(workload, session);
            } else {
                workload.runOperation(session, random);
            }
            return session.finishOperation(nodeIndex, null);
        } catch (SQLException failure) {
            return session.finishOperation(nodeIndex, failure);
        }
    }

    static void checkInvariants(Workload workload, Session session) throws SQLException {
        for (String query : workload.getInvariantQueries()) {
            session.checkAnswer(session.executeSql(query).rowCount() == 0, "rows violate an invariant");
        }
    }
}
