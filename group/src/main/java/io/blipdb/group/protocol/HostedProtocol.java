package io.blipdb.group.protocol;

import io.blipdb.group.transport.TransportListener;

/** A single-threaded state machine, as the event loop that also performs its network I/O drives it. */
public interface HostedProtocol extends TransportListener {
    /** Advances timers, about every 5 ms. {@code nowNanos} is monotonic. */
    void onTick(long nowNanos);

    /**
     * Ends an iteration of the event loop, after all available frames, tasks and log callbacks were handled. Sending
     * and syncing here batches by what is queued. The sockets are flushed when it returns.
     */
    void flushOutput();

    /** Returns the least time between two iterations of the event loop, during which input accumulates. */
    default long getBatchingIntervalNanos() {
        return 0;
    }
}
