package io.blipdb.testkit.simulation.environment;

import java.util.ArrayDeque;
import java.util.Deque;

/** Holds actions back while a process is paused, a disk is stalled or a link is cut. Suspensions may overlap. */
public final class Gate {
    private final Deque<Runnable> heldActions = new ArrayDeque<>();
    private int suspensionCount;
    private boolean terminated;

    public boolean isOpen() {
        return suspensionCount == 0 && !terminated;
    }

    public void runWhenOpen(Runnable action) {
        if (isOpen()) {
            action.run();
        } else if (!terminated) {
            heldActions.add(action);
        }
    }

    public void suspend() {
        suspensionCount++;
    }

    public void resume() {
        suspensionCount--;
        while (isOpen() && !heldActions.isEmpty()) {
            heldActions.removeFirst().run();
        }
    }

    /** Drops all held and future actions. */
    public void terminate() {
        terminated = true;
        heldActions.clear();
    }
}
