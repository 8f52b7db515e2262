package io.blipdb.group.protocol;

import io.blipdb.group.transport.LearnerLinks;
import io.blipdb.group.transport.TransportListener;
import java.nio.ByteBuffer;

/** A single-threaded state machine, as the event loop that also performs its network I/O drives it. */
public interface HostedProtocol extends TransportListener, LearnerLinks.Listener {
    @Override
    default void onSourceFrame(int nodeId, ByteBuffer frame) {}

    @Override
    default void onLearnerFrame(LearnerLinks.Downlink link, ByteBuffer frame) {}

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
