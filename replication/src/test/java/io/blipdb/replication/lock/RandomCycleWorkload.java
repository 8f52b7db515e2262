package io.blipdb.replication.lock;

import io.blipdb.replication.testing.StepCounting;
import java.util.function.BiFunction;

/** Returns the steps of the last request of the {@link RandomWaitGraph} with the given seed and size. */
public final class RandomCycleWorkload implements BiFunction<Integer, Integer, Long> {
    @Override
    public Long apply(Integer seed, Integer size) {
        var table = new LockTable(Integer.highestOneBit(8 * size), (_, _) -> {});
        var graph = new RandomWaitGraph(seed, size);
        graph.getSetupCommands().forEach(command -> RandomWaitGraph.applyCommand(table, command));
        return StepCounting.Counter.countSteps(() -> RandomWaitGraph.applyCommand(table, graph.getClosingCommand()));
    }
}
