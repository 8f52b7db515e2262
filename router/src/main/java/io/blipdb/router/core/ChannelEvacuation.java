package io.blipdb.router.core;

/** Makes the sessions leave a channel that fails or drains. */
final class ChannelEvacuation {
    /**
     * Dormant sessions leave at a rate that would empty the channel in this fraction of the eviction timeout, within which
     * they have to take over their named locks. At once, they would delay the requests that wait, also after a short stall.
     */
    private static final int EVICTION_TIMEOUT_DIVISOR = 20;

    private ChannelEvacuation() {}

    /** Called at each tick while some channel is healthy. */
    static void evacuateChannel(NodeChannel channel) {
        if (channel.isFailing()) {
            channel.fencePendingCloses();
            leaveFailingChannel(channel);
        } else if (!channel.isHealthy()) {
            channel.listStreams().forEach(stream -> stream.session().onChannelDraining(stream));
        }
    }

    private static void leaveFailingChannel(NodeChannel channel) {
        long tickCount =
                channel.getEvictionTimeoutNanos() / EVICTION_TIMEOUT_DIVISOR / RouterCore.TICK_INTERVAL.toNanos();
        long remainingDormantCount = Math.ceilDiv(channel.getStreamCount(), Math.max(1, tickCount));
        for (Stream stream : channel.listStreams()) {
            if (!stream.session().isDormant()) {
                stream.session().onChannelFailing(stream);
            } else if (remainingDormantCount > 0) {
                int previousCount = channel.getStreamCount();
                stream.session().onChannelFailing(stream);
                remainingDormantCount -= previousCount - channel.getStreamCount();
            }
        }
    }
}
