package io.blipdb.testkit.history.checker;

import io.blipdb.testkit.history.checker.Violations.Kind;
import io.blipdb.testkit.history.client.Operation;
import io.blipdb.testkit.history.client.Operation.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * A period during all of which one fault was in force.
 *
 * @param isolatedNodes the nodes that could exchange no messages with a quorum
 * @param hasQuorum whether a quorum kept running, with working disks and routes to each other
 */
public record FaultInterval(
        String description, long startNanos, long endNanos, Set<Integer> isolatedNodes, boolean hasQuorum) {
    /** A bound on liveness that holds on a loaded machine. {@code blipdb faults} measures the real commit gap. */
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(5);

    /** Returns the interval as clients of routers see it: they are isolated only if all {@code nodeCount} nodes are. */
    public FaultInterval forRoutedClients(int nodeCount) {
        return isolatedNodes.size() == nodeCount
                ? this
                : new FaultInterval(description, startNanos, endNanos, Set.of(), hasQuorum);
    }

    /** Checks that isolated nodes answered nothing, and that a quorum kept committing. */
    public void checkAvailability(List<Operation> history, Violations violations) {
        List<Operation> successes = history.stream()
                .filter(operation -> operation.outcome() == Outcome.COMMITTED
                        && operation.startNanos() > startNanos
                        && operation.endNanos() < endNanos)
                .toList();
        successes.stream()
                .filter(operation -> isolatedNodes.contains(operation.nodeIndex()))
                .forEach(operation ->
                        violations.add(Kind.ANSWER_WITHOUT_QUORUM, "during " + description + ": " + operation));
        if (hasQuorum
                && endNanos - startNanos > PROGRESS_TIMEOUT.toNanos()
                && successes.stream().noneMatch(ReplyChecker::isWriteTransaction)) {
            violations.add(Kind.UNAVAILABLE, "no transaction committed during " + description);
        }
    }
}
