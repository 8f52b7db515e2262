package io.blipdb.testkit.interleaving;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.blipdb.testkit.interleaving.Scenario.Program;
import io.blipdb.testkit.interleaving.SerialOracle.Request;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Runs a scenario in every schedule on one cluster, and checks each history. */
final class InterleavingChecker implements AutoCloseable {
    private final SqlCluster cluster;
    private final Map<Placement, List<SimulatedConnection>> connectionsByPlacement = new EnumMap<>(Placement.class);
    private final List<SimulatedConnection> serialConnections;
    private final SimulatedConnection observer;
    private final SerialOracle oracle = new SerialOracle(this::executeSerially);
    private final Multiset<String> counts = TreeMultiset.create();
    private final boolean usesAllPlacements;
    private final SplittableRandom random;
    private int lastRunId;

    /** Without {@code usesAllPlacements}, each schedule runs in one placement that the seed chooses. */
    InterleavingChecker(long seed, String isolationLevel, boolean usesAllPlacements) {
        this.usesAllPlacements = usesAllPlacements;
        random = new SplittableRandom(seed);
        cluster = new SqlCluster(seed);
        observer = cluster.openConnection(1);
        cluster.executeStatement(observer, "CREATE DATABASE booking");
        cluster.executeStatement(observer, "USE booking");
        BookingSchema.DEFINITIONS.forEach(sql -> cluster.executeStatement(observer, sql));
        serialConnections = openConnections(Placement.ONE_NODE, "SERIALIZABLE");
        for (Placement placement : Placement.values()) {
            connectionsByPlacement.put(placement, openConnections(placement, isolationLevel));
        }
    }

    /** Returns how many executions ran, and how often each error occurred in them. */
    Multiset<String> getCounts() {
        return counts;
    }

    /** Returns the first violation with {@code forms} in the holes of {@code scenario}. */
    Optional<String> findViolation(Scenario scenario, List<String> forms) {
        List<Program> programs = scenario.createPrograms(forms);
        boolean hasFault = scenario == Scenario.QUORUM_LOSS;
        for (List<Integer> schedule : scenario.listSchedules()) {
            for (Placement placement : hasFault ? List.of(Placement.ONE_NODE) : choosePlacements()) {
                List<SimulatedConnection> connections = connectionsByPlacement.get(placement);
                int runId = insertInitialRows(connections);
                List<ObservedTransaction> history =
                        new Execution(cluster, placement, runId, programs, connections).runSchedule(schedule);
                List<Response> finalState = executeAll(BookingSchema.FINAL_QUERIES, runId);
                countOutcomes(history);
                Optional<String> violation = oracle.findViolation(history, finalState, hasFault);
                if (violation.isPresent()) {
                    return Optional.of("%s, %s, schedule %s: %s%s\n  final rows: %s"
                            .formatted(scenario, placement, schedule, violation.get(), history, finalState));
                }
            }
        }
        return Optional.empty();
    }

    @Override
    public void close() {
        cluster.close();
    }

    private List<Placement> choosePlacements() {
        List<Placement> placements = List.of(Placement.values());
        return usesAllPlacements ? placements : List.of(placements.get(random.nextInt(placements.size())));
    }

    private List<SimulatedConnection> openConnections(Placement placement, String isolationLevel) {
        List<SimulatedConnection> connections = IntStream.range(0, SqlCluster.MEMBER_COUNT)
                .mapToObj(clientIndex -> cluster.openConnection(placement.getNodeId(clientIndex)))
                .toList();
        for (SimulatedConnection connection : connections) {
            cluster.executeStatement(connection, "USE booking");
            cluster.executeStatement(connection, "SET SESSION TRANSACTION ISOLATION LEVEL " + isolationLevel);
        }
        return connections;
    }

    /** The first client commits the rows, since only a node with a recent commit lets a write skip the barrier. */
    private int insertInitialRows(List<SimulatedConnection> connections) {
        int runId = ++lastRunId;
        for (String sql : BookingSchema.INITIAL_ROWS) {
            cluster.executeStatement(connections.getFirst(), BookingSchema.bindRun(sql, runId));
        }
        return runId;
    }

    private List<Response> executeAll(List<String> statements, int runId) {
        return statements.stream()
                .map(sql -> cluster.executeStatement(observer, BookingSchema.bindRun(sql, runId)))
                .toList();
    }

    private List<Response> executeSerially(List<Request> requests) {
        int runId = insertInitialRows(serialConnections);
        List<Response> responses = new ArrayList<>();
        for (Request request : requests) {
            SimulatedConnection connection = serialConnections.get(request.clientIndex());
            responses.add(cluster.awaitResult(connection.submitStatement(BookingSchema.bindRun(request.sql(), runId))));
        }
        responses.addAll(executeAll(BookingSchema.FINAL_QUERIES, runId));
        return responses;
    }

    private void countOutcomes(List<ObservedTransaction> history) {
        counts.add("executions");
        history.stream()
                .flatMap(transaction -> transaction.getExchanges().stream())
                .map(ObservedTransaction.Exchange::response)
                .filter(response -> response.errorNumber() != 0)
                .forEach(response -> counts.add("error " + response.errorNumber()));
    }
}
