package io.blipdb.mysql;

import com.google.common.base.Suppliers;
import io.blipdb.replication.channel.ChannelService;
import io.blipdb.router.protocol.Heartbeat;
import io.netty.channel.EventLoop;
import java.util.function.Supplier;

/** Measures for a router how long a read would wait on this event loop. */
final class BarrierProbe {
    /** When the first channel of this process opened. A replica may take a full copy for hours before that. */
    private static final Supplier<Long> START_NANOS = Suppliers.memoize(System::nanoTime);

    private final ChannelService channels;
    private final EventLoop eventLoop;
    private long startNanos;
    private long lastDurationNanos;
    private boolean isPending;
    private boolean isPrimary = true;

    BarrierProbe(ChannelService channels, EventLoop eventLoop) {
        this.channels = channels;
        this.eventLoop = eventLoop;
    }

    /** Starts a barrier unless one is pending. Under load it shares its round with the sessions. */
    Heartbeat createHeartbeat(boolean isDraining) {
        long nowNanos = eventLoop.ticker().nanoTime();
        if (!isPending) {
            isPending = true;
            startNanos = nowNanos;
            channels.awaitBarrier(eventLoop).whenComplete((_, failure) -> {
                isPending = false;
                isPrimary = failure == null;
                lastDurationNanos = eventLoop.ticker().nanoTime() - startNanos;
            });
        }
        // Routers compare the latency of primary nodes, and a node without clients would make the others seem to lag.
        boolean isAwaitingUpgrade = channels.isAwaitingUpgrade();
        long servingStartNanos = START_NANOS.get();
        return new Heartbeat(
                isPrimary && !isAwaitingUpgrade,
                isDraining || isAwaitingUpgrade,
                lastDurationNanos,
                nowNanos - startNanos,
                System.nanoTime() - servingStartNanos);
    }
}
