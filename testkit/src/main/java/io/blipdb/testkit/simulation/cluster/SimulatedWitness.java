package io.blipdb.testkit.simulation.cluster;

import io.blipdb.group.state.Witness;
import org.jspecify.annotations.Nullable;

/** The witness of one boot of a node. */
public final class SimulatedWitness implements Witness {
    private @Nullable State state;

    @Override
    public @Nullable State readState() {
        return state;
    }

    @Override
    public void writeState(State newState) {
        state = newState;
    }
}
