package io.blipdb.testkit.history.checker;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.graph.MutableValueGraph;
import com.google.common.graph.ValueGraphBuilder;
import io.blipdb.testkit.history.client.Operation;
import io.blipdb.testkit.history.client.Operation.Outcome;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;

/**
 * The "must precede" relation among transactions, real time included. It is acyclic if and only if the history is
 * strictly serializable. For snapshot isolation a transaction has two vertices, its snapshot and its commit, which
 * permits exactly the cycles with two adjacent anti-dependencies.
 */
final class DependencyGraph {
    private enum Phase {
        SNAPSHOT,
        COMMIT,
        /** The time of the reply. A chain of these represents real-time order with a linear number of edges. */
        REPLY
    }

    private record Vertex(long operationId, Phase phase) {}

    private final MutableValueGraph<Vertex, String> graph =
            ValueGraphBuilder.directed().build();
    private final ImmutableMap<Long, Operation> operations;
    private final Phase readPhase;

    DependencyGraph(List<Operation> transactions, boolean serializable) {
        operations = Maps.uniqueIndex(transactions, Operation::id);
        readPhase = serializable ? Phase.COMMIT : Phase.SNAPSHOT;
        NavigableMap<Long, Operation> replies = new TreeMap<>();
        transactions.stream()
                .filter(operation -> operation.outcome() == Outcome.COMMITTED)
                .sorted(Comparator.comparingLong(Operation::endNanos))
                .forEachOrdered(operation -> {
                    addEdge(operation, Phase.COMMIT, operation, Phase.REPLY, "ended before the start of");
                    if (!replies.isEmpty()) {
                        addEdge(replies.lastEntry().getValue(), Phase.REPLY, operation, Phase.REPLY, "");
                    }
                    replies.put(operation.endNanos(), operation);
                });
        for (Operation operation : transactions) {
            if (!serializable) {
                addEdge(operation, Phase.SNAPSHOT, operation, Phase.COMMIT, "took its snapshot before the commit of");
            }
            Map.Entry<Long, Operation> previous = replies.lowerEntry(operation.startNanos());
            if (previous != null) {
                addEdge(previous.getValue(), Phase.REPLY, operation, readPhase, "");
            }
        }
    }

    /** Records that {@code successor} read or extended the version of {@code key} that {@code writer} wrote. */
    void addDependency(Operation writer, Operation successor, int key) {
        if (writer.id() != successor.id()) {
            addEdge(writer, Phase.COMMIT, successor, readPhase, "wrote key " + key + " before its use by");
        }
    }

    /** Records that {@code writer} replaced the version of {@code key} that {@code reader} read. */
    void addAntiDependency(Operation reader, Operation writer, int key) {
        if (reader.id() != writer.id()) {
            addEdge(reader, readPhase, writer, Phase.COMMIT, "read key " + key + " without the append of");
        }
    }

    /** Describes one short cycle, if there is any cycle. */
    Optional<String> findCycle() {
        removeAcyclicPrefix();
        if (graph.nodes().isEmpty()) {
            return Optional.empty();
        }
        // Every remaining vertex has a predecessor, so a backward walk ends on a cycle.
        Set<Vertex> visited = new HashSet<>();
        Vertex vertex = graph.nodes().iterator().next();
        while (visited.add(vertex)) {
            vertex = graph.predecessors(vertex).iterator().next();
        }
        return Optional.of(describeShortestCycle(vertex));
    }

    private void removeAcyclicPrefix() {
        Queue<Vertex> candidates = new ArrayDeque<>(graph.nodes());
        while (!candidates.isEmpty()) {
            Vertex vertex = candidates.remove();
            if (graph.nodes().contains(vertex) && graph.inDegree(vertex) == 0) {
                candidates.addAll(graph.successors(vertex));
                graph.removeNode(vertex);
            }
        }
    }

    private String describeShortestCycle(Vertex start) {
        Map<Vertex, Vertex> successors = new HashMap<>();
        Queue<Vertex> queue = new ArrayDeque<>(List.of(start));
        while (!successors.containsKey(start)) {
            Vertex vertex = queue.remove();
            for (Vertex predecessor : graph.predecessors(vertex)) {
                if (successors.putIfAbsent(predecessor, vertex) == null) {
                    queue.add(predecessor);
                }
            }
        }
        StringBuilder description = new StringBuilder();
        Vertex vertex = start;
        do {
            Vertex next = requireNonNull(successors.get(vertex));
            if (vertex.phase != Phase.REPLY) {
                description.append("\n  %s\n  ...%s"
                        .formatted(
                                operations.get(vertex.operationId),
                                graph.edgeValue(vertex, next).orElseThrow()));
            }
            vertex = next;
        } while (!vertex.equals(start));
        return description + " the first operation";
    }

    private void addEdge(Operation source, Phase sourcePhase, Operation target, Phase targetPhase, String label) {
        graph.putEdgeValue(new Vertex(source.id(), sourcePhase), new Vertex(target.id(), targetPhase), label);
    }
}
