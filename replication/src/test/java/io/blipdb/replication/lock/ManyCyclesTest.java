package io.blipdb.replication.lock;

import static io.blipdb.replication.lock.RandomWaitGraph.applyCommand;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The decisions for a request that closes many cycles at once. {@link LockTableCostTest} counts its steps. */
class ManyCyclesTest {
    private static final int SEED_COUNT = 600;
    private static final int SIZE = 60;

    private final List<LockEvent> events = new ArrayList<>();
    private LockTable table;
    private int seed;

    /** The second table has other buckets and trees, since it is restored before the request. */
    @Test
    void allNodesBreakAllCyclesAlikeAndFailOnlyRequestsThatNoReorderingSaves() {
        int maxVictimCount = 0;
        for (seed = 0; seed < SEED_COUNT; seed++) {
            var graph = new RandomWaitGraph(seed, SIZE);
            table = new LockTable(2, (_, event) -> recordEvent(event));
            graph.getSetupCommands().forEach(command -> applyCommand(table, command));
            List<LockEvent> restoredEvents = new ArrayList<>();
            var restored = new LockTable(1024, (_, event) -> restoredEvents.add(event));
            LockTableFormat.restoreTable(
                    restored, LockTableFormat.captureTable(table).get());
            events.clear();

            applyCommand(table, graph.getClosingCommand());
            applyCommand(restored, graph.getClosingCommand());

            assertThat(restoredEvents).as("seed %s", seed).isEqualTo(events);
            assertThat(LockTableFormat.captureTable(restored).get())
                    .as("seed %s", seed)
                    .isEqualTo(LockTableFormat.captureTable(table).get());
            assertThat(LockModelTest.canAllHoldersEnd(table))
                    .as("cycle or lost grant with seed %s", seed)
                    .isTrue();
            assertThat(LockModelTest.hasConflictingGrants(table))
                    .as("conflict with seed %s", seed)
                    .isFalse();
            maxVictimCount = Math.max(maxVictimCount, (int) events.stream()
                    .filter(LockEvent.Deadlocked.class::isInstance)
                    .count());
        }

        assertThat(maxVictimCount).isGreaterThan(SIZE / 3);
    }

    private void recordEvent(LockEvent event) {
        events.add(event);
        if (event instanceof LockEvent.Deadlocked deadlock) {
            LockHolder victim = requireNonNull(table.findHolder(deadlock.transactionId()));
            // The event follows the removal of the request.
            victim.queuedRequest =
                    new QueuedRequest(table.getRules().version(), victim, List.of(deadlock.lock()), List.of(), 0, 0);
            assertThat(hasUnavoidablePath(victim, victim, deadlock.isAmongStatements(), new HashSet<>()))
                    .as("the cycle of %s with seed %s", deadlock, seed)
                    .isTrue();
            victim.queuedRequest = null;
        }
    }

    /** Compares all pairs, and omits the requests that should have failed in place of {@code victim}. */
    private boolean hasUnavoidablePath(
            LockHolder holder, LockHolder victim, boolean isAmongStatements, Set<LockHolder> visited) {
        QueuedRequest request = holder.queuedRequest;
        if (request == null
                || !visited.add(holder)
                || VictimClass.of(request).compareTo(VictimClass.of(requireNonNull(victim.queuedRequest))) < 0
                || (isAmongStatements && !holder.identity.isSingleStatement())) {
            return false;
        }
        var passing = new QueuedRequest(table.getRules().version(), holder, request.awaitedLocks, List.of(), 0, 0);
        passing.passesWaiters = true;
        return table.getHolders().stream()
                .filter(other ->
                        other.findLock(lock -> passing.conflictsWith(lock) && passing.waitsForGrant(other, lock))
                                != null)
                .anyMatch(
                        other -> other.equals(victim) || hasUnavoidablePath(other, victim, isAmongStatements, visited));
    }
}
