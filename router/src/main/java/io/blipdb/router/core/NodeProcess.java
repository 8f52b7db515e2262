package io.blipdb.router.core;

import java.util.concurrent.TimeUnit;

/**
 * What its connections show about one process of a node. It has crashed if the node has closed a connection without a
 * graceful stop, and then refuses the next one. A pause, a cut and a reset connection each lack one of these.
 */
final class NodeProcess {
    /** The refusal takes one round trip, so a longer silence is a cut. */
    private static final long CONFIRMATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private boolean hasClosedConnection;
    private long closeNanos;
    private boolean isDraining;
    private boolean hasCrashed;

    /** The node or the network has closed an established connection. */
    void recordClose(long nowNanos) {
        if (!hasCrashed) {
            hasClosedConnection = true;
            closeNanos = nowNanos;
        }
    }

    void recordRefusal(long nowNanos) {
        hasCrashed |= isSuspected(nowNanos);
    }

    void recordNewChannel() {
        hasClosedConnection = false;
    }

    void setDraining(boolean draining) {
        isDraining = draining;
    }

    /** Returns whether a connection has closed, and the next one has yet to show why. */
    boolean isSuspected(long nowNanos) {
        return hasClosedConnection && !isDraining && nowNanos - closeNanos < CONFIRMATION_TIMEOUT_NANOS;
    }

    boolean hasCrashed() {
        return hasCrashed;
    }

    /** Returns when the latest connection closed. */
    long getCloseNanos() {
        return closeNanos;
    }
}
