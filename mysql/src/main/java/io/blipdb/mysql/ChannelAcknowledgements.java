package io.blipdb.mysql;

import io.blipdb.router.protocol.Ping;
import java.util.ArrayDeque;
import java.util.Queue;

/** Derives from a router's pings which frames of its channel it has processed. Only the event loop uses it. */
final class ChannelAcknowledgements {
    /** {@code heartbeatNumber} counts from 1, and names the first heartbeat that follows the awaited frames. */
    private record Waiter(long heartbeatNumber, Runnable callback) {}

    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private long heartbeatCount;

    /** Runs {@code callback} once the router has processed every frame that has been sent so far. */
    void addCallback(Runnable callback) {
        waiters.add(new Waiter(heartbeatCount + 1, callback));
    }

    /** Must follow the sending of the heartbeat that answers {@code ping}. */
    void recordPing(Ping ping) {
        long acknowledgedCount = ++heartbeatCount - ping.pendingCount();
        while (!waiters.isEmpty() && waiters.element().heartbeatNumber() <= acknowledgedCount) {
            waiters.remove().callback().run();
        }
    }
}
