package io.blipdb.testkit.interleaving;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Runnables;
import io.blipdb.testkit.interleaving.Scenario.Program;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Runs programs once, in one order of their steps. A blocked client sends its later steps as soon as it can. */
final class Execution {
    static final String EVICT = "EVICT";
    static final String REJOIN = "REJOIN";

    /** Several times the duration of a step that waits for no other client. */
    private static final Duration BLOCKED_TIMEOUT = Duration.ofMillis(15);

    private static final Duration APPLY_LAG = Duration.ofMillis(1);

    private final SqlCluster cluster;
    private final Placement placement;
    private final int runId;
    private final List<ProgramClient> clients = new ArrayList<>();
    private final List<ObservedTransaction> history = new ArrayList<>();
    private Runnable rejoin = Runnables.doNothing();
    private int time;

    /** {@code connections} has one element for each of {@code programs}. */
    Execution(
            SqlCluster cluster,
            Placement placement,
            int runId,
            List<Program> programs,
            List<SimulatedConnection> connections) {
        this.cluster = cluster;
        this.placement = placement;
        this.runId = runId;
        for (int index = 0; index < programs.size(); index++) {
            clients.add(new ProgramClient(index, programs.get(index), connections.get(index)));
        }
    }

    List<ObservedTransaction> runSchedule(List<Integer> schedule) {
        for (int clientIndex : schedule) {
            ProgramClient client = clients.get(clientIndex);
            List<String> step = client.remainingSteps.next();
            switch (step.getFirst()) {
                case EVICT -> {
                    waitUntilIdle();
                    rejoin = cluster.evictNode(placement.getNodeId(0));
                }
                case REJOIN -> {
                    waitUntilIdle();
                    rejoin.run();
                }
                default -> runStep(client, step);
            }
        }
        clients.forEach(ProgramClient::resumeApply);
        waitUntilIdle();
        for (ProgramClient client : clients) {
            if (client.isAborted) {
                // A client that retries sends no ROLLBACK, and its BEGIN commits whatever is still open.
                cluster.executeStatement(client.connection, "BEGIN");
                cluster.executeStatement(client.connection, "COMMIT");
            }
        }
        return history;
    }

    private void runStep(ProgramClient client, List<String> step) {
        if (placement == Placement.CONCURRENT_STEPS) {
            cluster.runUntil(client::isIdle, BLOCKED_TIMEOUT);
            client.submitStep(step);
            return;
        }
        if (placement == Placement.LAGGING_NODES) {
            clients.forEach(ProgramClient::stallApply);
        }
        client.submitStep(step);
        if (placement == Placement.LAGGING_NODES) {
            cluster.runUntil(client::isIdle, APPLY_LAG);
            client.resumeApply();
        }
        cluster.runUntil(client::isIdle, BLOCKED_TIMEOUT);
    }

    private void waitUntilIdle() {
        checkState(
                cluster.waitUntil(() -> clients.stream().allMatch(ProgramClient::isIdle)),
                "A statement gets no response after %s",
                history);
    }

    private final class ProgramClient {
        private final int index;
        private final Iterator<List<String>> remainingSteps;
        private final SimulatedConnection connection;
        private final Queue<String> queuedStatements = new ArrayDeque<>();
        private @Nullable ObservedTransaction transaction;
        private @Nullable Runnable applyResumption;
        private String previousKey = "0";
        private boolean isWaiting;
        private boolean isAborted;

        ProgramClient(int index, Program program, SimulatedConnection connection) {
            this.index = index;
            this.remainingSteps = program.steps().iterator();
            this.connection = connection;
        }

        boolean isIdle() {
            return !isWaiting;
        }

        void submitStep(List<String> step) {
            queuedStatements.addAll(step);
            submitNextStatement();
        }

        void stallApply() {
            if (applyResumption == null) {
                applyResumption = cluster.stallApply(placement.getNodeId(index));
            }
        }

        void resumeApply() {
            if (applyResumption != null) {
                applyResumption.run();
                applyResumption = null;
            }
        }

        private void submitNextStatement() {
            if (isWaiting || isAborted || queuedStatements.isEmpty()) {
                return;
            }
            if (transaction == null || transaction.hasEnded()) {
                transaction = new ObservedTransaction(index, time++);
                history.add(transaction);
            }
            ObservedTransaction current = transaction;
            String sql = queuedStatements.remove().replace(":key", previousKey);
            isWaiting = true;
            connection.submitStatement(BookingSchema.bindRun(sql, runId)).thenAccept(response -> {
                current.addExchange(sql, response, time++);
                previousKey = Iterables.getFirst(response.listKeys(), "0");
                isAborted = response.endsTransaction();
                isWaiting = false;
                submitNextStatement();
            });
        }
    }
}
