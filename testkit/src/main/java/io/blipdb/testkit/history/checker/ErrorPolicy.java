package io.blipdb.testkit.history.checker;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.blipdb.testkit.history.client.Operation;

/**
 * The errors that the faults of a round justify.
 *
 * @param onlyBlips whether no fault justified any error
 * @param outageNanos the periods in which the clients may have had no node of the primary component
 * @param killNanosByNode for each node index, the periods from a SIGKILL to the exit of the process
 */
public record ErrorPolicy(
        boolean onlyBlips,
        boolean isRouted,
        RangeSet<Long> outageNanos,
        Multimap<Integer, Range<Long>> killNanosByNode) {
    private static final String NODE_CRASHES_MESSAGE = "Two nodes crashed while they executed this statement";
    private static final RangeSet<Long> ALWAYS = ImmutableRangeSet.of(Range.all());

    public static ErrorPolicy forDirectConnections(boolean onlyBlips) {
        return new ErrorPolicy(onlyBlips, false, ALWAYS, ImmutableListMultimap.of());
    }

    /** Returns the policy for sessions that a router cannot move, which fail with their node. */
    public ErrorPolicy forImmovableSessions() {
        return new ErrorPolicy(onlyBlips, isRouted, ALWAYS, killNanosByNode);
    }

    /** Returns whether {@code operation} may end with error 1047 or a closed connection. */
    boolean allowsOutageError(Operation operation) {
        return !onlyBlips && outageNanos.intersects(Range.closed(operation.startNanos(), operation.endNanos()));
    }

    /** A read-only transaction gets error 1213 if its node is lost and its replay differs. */
    boolean allowsReadOnlyConflict(Operation operation) {
        return isRouted
                && !onlyBlips
                && operation.exchanges().stream()
                        .anyMatch(exchange -> exchange.sql().equals("BEGIN"));
    }

    /** A router fails a statement with error 1213 instead of sending it to a third node after two have crashed. */
    boolean allowsNodeCrashesError(Operation operation) {
        Range<Long> operationNanos = Range.closed(operation.startNanos(), operation.endNanos());
        return isRouted
                && operation.exchanges().stream()
                        .anyMatch(exchange ->
                                exchange.response() instanceof String error && error.contains(NODE_CRASHES_MESSAGE))
                && Multimaps.filterValues(killNanosByNode, operationNanos::isConnected)
                                .keySet()
                                .size()
                        >= 2;
    }
}
