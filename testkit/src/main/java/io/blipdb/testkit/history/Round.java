package io.blipdb.testkit.history;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Table;
import io.blipdb.testkit.history.checker.ErrorPolicy;
import io.blipdb.testkit.history.checker.ReplyChecker;
import io.blipdb.testkit.history.checker.Violations;
import io.blipdb.testkit.history.client.Operation;
import io.blipdb.testkit.history.client.Operation.Outcome;
import io.blipdb.testkit.history.client.Session;
import io.blipdb.testkit.history.client.SqlConnection;
import io.blipdb.testkit.history.workload.Workload;
import io.blipdb.testkit.history.workload.WorkloadType;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;

/** The clients and the history of some workloads in one empty database. Rounds bound the memory of a long run. */
final class Round implements AutoCloseable {
    private static final Duration BUSY_THINK_TIME = Duration.ofMillis(2);

    /** Sends requests during a lag that is too short for its node to notice. */
    private static final Duration MODERATE_THINK_TIME = Duration.ofMillis(100);

    /** A busy client blocks as soon as a fault starts. These send requests to a node that is already behind. */
    private static final ImmutableList<Duration> IDLE_THINK_TIMES =
            ImmutableList.of(Duration.ofSeconds(4), Duration.ofSeconds(15));

    private final Map<WorkloadType, Workload> workloads;
    private final SqlConnection.Factory connections;
    private final ListMultimap<WorkloadType, Operation> histories =
            Multimaps.synchronizedListMultimap(ArrayListMultimap.create());
    private final AtomicLong lastOperationId = new AtomicLong();
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private final List<CompletableFuture<Void>> clients = new ArrayList<>();

    /** Creates the tables. */
    Round(Collection<WorkloadType> types, SqlConnection.Factory connections) throws SQLException {
        this.workloads = WorkloadType.createWorkloads(types);
        this.connections = connections;
        try (SqlConnection connection = connections.openConnection(0)) {
            for (Workload workload : workloads.values()) {
                for (String statement : workload.getSchema()) {
                    connection.executeSql(statement);
                }
            }
        }
    }

    /** Starts, for each workload and node, the idle clients and {@code busyClientCount} busy ones. */
    void startClients(int nodeCount, int busyClientCount, SplittableRandom random) {
        workloads.forEach((type, workload) -> {
            Iterable<Duration> busyThinkTimes = type == WorkloadType.SCHEMA_CHANGE
                    ? List.of()
                    : Iterables.concat(
                            Collections.nCopies(busyClientCount, BUSY_THINK_TIME), List.of(MODERATE_THINK_TIME));
            for (Duration thinkTime : Iterables.concat(busyThinkTimes, IDLE_THINK_TIMES)) {
                for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
                    Client client = new Client(workload, connections, nodeIndex, thinkTime, random.split());
                    clients.add(CompletableFuture.runAsync(
                            () -> client.runUntilStopped(
                                    stopSignal,
                                    lastOperationId::incrementAndGet,
                                    operation -> histories.put(type, operation)),
                            Thread::startVirtualThread));
                }
            }
        });
    }

    int getOperationCount() {
        return histories.size();
    }

    /** Stops the clients, checks each workload, and returns all operations in the order of their start. */
    List<Operation> checkHistory(ErrorPolicy policy, Violations violations) throws SQLException {
        close();
        clients.forEach(CompletableFuture::join);
        try (SqlConnection connection = connections.openConnection(0)) {
            for (Map.Entry<WorkloadType, Workload> entry : workloads.entrySet()) {
                List<Operation> history = histories.get(entry.getKey());
                Session session = new Session(lastOperationId.incrementAndGet(), connection);
                Client.checkInvariants(entry.getValue(), session);
                history.add(session.finishOperation(0, null));
                ReplyChecker.checkReplies(
                        history, entry.getKey().isMovable() ? policy : policy.forImmovableSessions(), violations);
                entry.getValue().checkHistory(history, connection, violations);
            }
        }
        return ImmutableList.sortedCopyOf(Comparator.comparingLong(Operation::startNanos), histories.values());
    }

    /** Adds this round's outcomes to {@code counts}. The clients must have stopped. */
    void countOutcomes(Table<WorkloadType, Outcome, Long> counts) {
        histories.forEach((type, operation) -> counts.row(type).merge(operation.outcome(), 1L, Long::sum));
    }

    /** Tells the clients to stop after their current operations. */
    @Override
    public void close() {
        stopSignal.countDown();
    }
}
