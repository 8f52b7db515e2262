package io.blipdb.testkit.simulation.fault;

import com.google.common.util.concurrent.Runnables;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import java.util.function.Function;

/** A named way to disturb the cluster. {@code injector} takes the target and returns the action that ends the fault. */
record Fault(String name, Function<SimulatedNode, Runnable> injector) {
    static final Runnable NO_REPAIR = Runnables.doNothing();
}
