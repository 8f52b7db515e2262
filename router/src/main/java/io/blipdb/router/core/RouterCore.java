package io.blipdb.router.core;

import com.google.common.base.Ticker;
import io.blipdb.router.protocol.FenceReply;
import io.blipdb.router.protocol.FrameType;
import io.blipdb.router.protocol.NodeAddress;
import io.blipdb.router.protocol.NodeDirectory;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The sessions and channels of one router thread. Threads share nothing, so each is a router of its own. */
public final class RouterCore {
    /** How often the owner calls {@link #onTick}. */
    public static final Duration TICK_INTERVAL = Duration.ofMillis(5);

    private static final int TICKS_PER_PING = 2;

    /** Each ping costs its node a barrier, which only an idle router's pings do not share with requests. */
    private static final int IDLE_TICKS_PER_PING = 10;

    private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

    /** The most that one pause of this process advances its clock, so that it times nothing out. */
    private static final long MAX_CLOCK_STEP_NANOS = Duration.ofMillis(30).toNanos();

    /**
     * The settings of a core.
     *
     * @param nodes the members to start with
     * @param poolName the pool whose nodes get the sessions
     * @param memoryLimitBytes for the state, records and buffers of all its sessions
     */
    public record Options(
            String zone,
            List<NodeAddress> nodes,
            int channelsPerNode,
            int maxConnections,
            long memoryLimitBytes,
            String poolName) {}

    private final int maxConnections;
    private final String poolName;
    private final Ticker ticker;
    private final ChannelPool pool;
    private final Balancer balancer;
    /** Chooses the member that orders a fence while the pool has no healthy node. */
    private final Balancer controlBalancer;

    private final SessionMemory memory;
    private final PollInterval pollInterval = new PollInterval();
    private final Set<RoutedSession> waitingSessions = new LinkedHashSet<>();
    private final Map<NodeAddress, NodeProcess> processByNode = new HashMap<>();
    private final long[] counters = new long[RouterCounter.values().length];
    private long lastReadingNanos;
    private long nowNanos;
    private long lastInputNanos;
    private long tickCount;

    public RouterCore(Options options, Dialer dialer, Ticker ticker, RandomGenerator random) {
        maxConnections = options.maxConnections();
        poolName = options.poolName();
        this.ticker = ticker;
        lastReadingNanos = ticker.read();
        pool = new ChannelPool(
                poolName,
                options.nodes(),
                options.channelsPerNode(),
                (node, isReplica) -> new NodeChannel(this, node, isReplica, dialer));
        balancer = new Balancer(options.zone(), random);
        controlBalancer = new Balancer(options.zone(), random);
        memory = new SessionMemory(options.memoryLimitBytes());
    }

    /** Starts a session for {@code client}, whose events the caller passes to the result. */
    public RoutedSession acceptClient(ClientLink client) {
        countEvent(RouterCounter.CONNECTIONS);
        memory.changeSessionCount(1);
        RoutedSession session = new RoutedSession(this, client);
        if (memory.getSessionCount() > maxConnections) {
            session.closeWithError(RouterError.TOO_MANY_CONNECTIONS);
        } else if (pool.isEmpty()) {
            session.closeWithError(RouterError.EMPTY_POOL);
        } else {
            session.attachOrWait();
        }
        return session;
    }

    public void onTick() {
        readClock();
        pool.maintainChannels(nowNanos);
        List<NodeChannel> channels = pool.getChannels();
        assessChannels(pool.listPooledChannels(), balancer);
        assessChannels(pool.listControlChannels(), controlBalancer);
        if (hasHealthyChannel()) {
            channels.forEach(ChannelEvacuation::evacuateChannel);
        }
        channels.forEach(NodeChannel::forwardInputIfRecovered);
        channels.forEach(this::sendFenceIfDue);
        List.copyOf(waitingSessions).forEach(RoutedSession::continueWaiting);
        if (++tickCount % (nowNanos - lastInputNanos < IDLE_TIMEOUT_NANOS ? TICKS_PER_PING : IDLE_TICKS_PER_PING)
                == 0) {
            channels.forEach(NodeChannel::sendPing);
        }
        pollInterval.updateInterval(nowNanos, counters[RouterCounter.REQUESTS.ordinal()], findLowestLatencyNanos());
    }

    /** Returns the least time that the owner should leave between two polls of its sockets. */
    public long getPollIntervalNanos() {
        return pollInterval.getIntervalNanos();
    }

    /** Closes all sessions, and returns whether the nodes know that of every session. The owner repeats it until then. */
    public boolean tryCloseSessions() {
        List.copyOf(waitingSessions).forEach(RoutedSession::onClientClosed);
        for (NodeChannel channel : pool.getChannels()) {
            channel.listStreams().forEach(stream -> stream.session().onClientClosed());
        }
        return waitingSessions.isEmpty() && pool.getChannels().stream().noneMatch(NodeChannel::hasUnconfirmedStreams);
    }

    public RouterStatus getStatus() {
        Map<RouterCounter, Long> counts = new EnumMap<>(RouterCounter.class);
        for (RouterCounter counter : RouterCounter.values()) {
            counts.put(counter, counters[counter.ordinal()]);
        }
        return new RouterStatus(
                poolName,
                memory.getSessionCount(),
                memory.getUsedBytes(),
                counts,
                pool.listPooledChannels().stream()
                        .map(channel -> new RouterStatus.ChannelStatus(
                                channel.getNode().name(),
                                channel.isHealthy(),
                                channel.getStreamCount(),
                                channel.getHealth().getLatencyNanos(),
                                channel.getHealth().getRoundTripNanos()))
                        .toList());
    }

    /** Returns the running time of this core as of the latest tick or heartbeat. */
    long getNowNanos() {
        return nowNanos;
    }

    long readClock() {
        long readingNanos = ticker.read();
        nowNanos += Math.min(readingNanos - lastReadingNanos, MAX_CLOCK_STEP_NANOS);
        lastReadingNanos = readingNanos;
        return nowNanos;
    }

    void recordInput() {
        lastInputNanos = nowNanos;
    }

    Balancer getBalancer() {
        return balancer;
    }

    SessionMemory getMemory() {
        return memory;
    }

    void countEvent(RouterCounter counter) {
        counters[counter.ordinal()]++;
    }

    /** Returns the process of {@code node} that has not crashed, which may have yet to start. */
    NodeProcess getProcess(NodeAddress node) {
        return processByNode.compute(
                node, (_, known) -> known == null || known.hasCrashed() ? new NodeProcess() : known);
    }

    /** Returns whether the nodes that get the sessions are in more than one zone. */
    boolean hasSeveralZones() {
        return pool.hasSeveralZones();
    }

    boolean hasHealthyChannel() {
        return balancer.chooseChannel() != null;
    }

    /** With {@code isNewClient}, a node without a quorum is better than none: it lets a monitor read its status. */
    @Nullable
    NodeChannel chooseChannel(boolean isNewClient) {
        NodeChannel healthy = balancer.chooseChannel();
        if (healthy != null || !isNewClient) {
            return healthy;
        }
        return pool.listPooledChannels().stream()
                .filter(channel -> channel.isOpen() && !channel.isRetired())
                .filter(channel -> !channel.getHealth().isDraining())
                .findFirst()
                .orElse(null);
    }

    void setWaiting(RoutedSession session, boolean isWaiting) {
        if (isWaiting) {
            waitingSessions.add(session);
        } else {
            waitingSessions.remove(session);
        }
    }

    void removeSession(RoutedSession session) {
        waitingSessions.remove(session);
        memory.changeSessionCount(-1);
    }

    void onDirectory(NodeDirectory directory) {
        pool.setDirectory(directory);
    }

    void onNodeConnected(NodeAddress node) {
        for (NodeChannel channel : pool.getChannels()) {
            if (channel.getNode().equals(node)) {
                channel.getHealth().recordReconnection();
            }
        }
    }

    void onFenceReply(FenceReply reply) {
        for (NodeChannel channel : pool.getChannels()) {
            if (channel.getId() == reply.channelId()) {
                channel.onFenceReply(reply);
            }
        }
    }

    /** Chooses a channel for a fence, or for the release of a closed session's locks. */
    @Nullable
    NodeChannel chooseControlChannel() {
        NodeChannel pooled = balancer.chooseChannel();
        return pooled == null ? controlBalancer.chooseChannel() : pooled;
    }

    /** Each channel is judged only against the others of {@code channels}, so a busy pool is not taken for a failed one. */
    private void assessChannels(List<NodeChannel> channels, Balancer target) {
        FailureDetector.markLaggingChannels(channels, nowNanos);
        target.updateWeights(channels, nowNanos);
    }

    /** Returns 0 without a healthy channel. */
    private long findLowestLatencyNanos() {
        return pool.listPooledChannels().stream()
                .filter(NodeChannel::isHealthy)
                .mapToLong(channel -> channel.getHealth().getLatencyNanos())
                .min()
                .orElse(0);
    }

    private void sendFenceIfDue(NodeChannel channel) {
        NodeChannel carrier = channel.isFenceDue() ? chooseControlChannel() : null;
        if (carrier != null) {
            countEvent(RouterCounter.FENCES);
            carrier.getSink().sendFrame(FrameType.FENCE, 0, channel.createFence()::writeTo);
        }
    }
}
