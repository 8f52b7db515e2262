package io.blipdb.group.transport;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Transport} that probes its {@link Links}, gossips their states and relays frames around those that fail. It
 * has no clock, thread or I/O of its own.
 */
public final class RoutingTransport implements Transport, LinkListener {
    /** A longer gap between ticks is a pause of this process, which says nothing about the links. */
    private static final long MAX_TICK_NANOS = MILLISECONDS.toNanos(10);

    /** Longer than the pauses of a busy member. */
    private static final long SETTLE_NANOS = MILLISECONDS.toNanos(200);

    private static final byte[] DIRECT_HEADER = PacketType.DIRECT.createHeader();

    private final int localId;
    private final Links links;
    private final LinkStateDatabase database;
    private final ProbeSender probes;
    private final InboundRoute[] inboundRoutes = new InboundRoute[MAX_MEMBER_COUNT];
    private final LinkMonitor[] monitors = new LinkMonitor[MAX_MEMBER_COUNT];
    private @Nullable TransportListener listener;
    private volatile Topology topology;

    /**
     * The last topology that lasted. It routes to members that have just become unreachable: the cause is mostly a
     * short stall on their route, which delays frames, whereas a direct link that is cut would lose them.
     */
    private Topology settledTopology;

    private long topologyAgeNanos;
    private long neighborMask;
    private long heardMask;
    private long changedPathMask;
    private long lastTickNanos;

    public RoutingTransport(int localId, Links links) {
        this.localId = localId;
        this.links = links;
        database = new LinkStateDatabase(localId);
        probes = new ProbeSender(links);
        topology = database.computeTopology();
        settledTopology = topology;
        Arrays.setAll(inboundRoutes, _ -> new InboundRoute());
        Arrays.setAll(monitors, _ -> new LinkMonitor());
    }

    /** Sets the listener, which needs this transport for its own construction. Call it before the first event. */
    public void setListener(TransportListener listener) {
        this.listener = listener;
    }

    /** Returns the current link states. Any thread may call it. */
    public Topology getTopology() {
        return topology;
    }

    /** Updates the link states and then calls {@link #flushOutput}. Call it about every 5 ms. */
    public void onTick(long nowNanos) {
        if (nowNanos - lastTickNanos > MAX_TICK_NANOS) {
            probes.requestPauseNotice();
        }
        long elapsedNanos = Math.clamp(nowNanos - lastTickNanos, 0, MAX_TICK_NANOS);
        lastTickNanos = nowNanos;
        topologyAgeNanos += elapsedNanos;
        if (topologyAgeNanos >= SETTLE_NANOS) {
            settledTopology = topology;
        }
        probes.advanceTime(elapsedNanos);
        updateLocalReport(elapsedNanos);
        flushOutput();
    }

    /** Updates the routes, forwards new reports and reports changed paths. Call it after each batch of packets. */
    public void flushOutput() {
        if (database.pollChange()) {
            probes.setReports(database.encodeReports());
            updateRoutes();
        }
        probes.sendDueProbes(neighborMask, heardMask);
        for (; changedPathMask != 0; changedPathMask &= changedPathMask - 1) {
            requireNonNull(listener).onPathChanged(Long.numberOfTrailingZeros(changedPathMask));
        }
    }

    @Override
    public void setPeers(List<PeerAddress> peers) {
        neighborMask = 0;
        for (PeerAddress peer : peers) {
            neighborMask |= peer.memberId() == localId ? 0 : 1L << peer.memberId();
        }
        links.setPeers(peers);
    }

    @Override
    public void requireClusterVersion(int clusterVersion) {
        links.requireClusterVersion(clusterVersion);
    }

    @Override
    public void multicast(long memberMask, TrafficClass trafficClass, byte[] frame) {
        checkArgument(frame.length <= MAX_FRAME_BYTES, "frame of %s bytes exceeds %s", frame.length, MAX_FRAME_BYTES);
        long reachableMask = topology.getReachableMask();
        sendFrame(topology, memberMask & reachableMask, trafficClass, frame);
        sendFrame(settledTopology, memberMask & ~reachableMask, trafficClass, frame);
    }

    private void sendFrame(Topology routes, long memberMask, TrafficClass trafficClass, byte[] frame) {
        for (long remaining = memberMask; remaining != 0; ) {
            int neighborId = routes.getFirstHopId(Long.numberOfTrailingZeros(remaining));
            long branchMask = remaining & routes.getBranchMask(neighborId);
            byte[] header = branchMask == 1L << neighborId
                    ? DIRECT_HEADER
                    : new RelayTree(trafficClass, routes.listHops(branchMask), branchMask).encodeHeader();
            links.send(neighborId, trafficClass, header, frame);
            remaining &= ~branchMask;
        }
    }

    @Override
    public boolean isWritable(int memberId) {
        Topology routes = topology.isReachable(memberId) ? topology : settledTopology;
        return links.isWritable(routes.getFirstHopId(memberId));
    }

    @Override
    public boolean isReachable(int memberId) {
        return topology.isReachable(memberId);
    }

    @Override
    public long getStallToleranceNanos(int memberId) {
        // An idle link is silent between its probes.
        long stallNanos = Math.max(monitors[memberId].getJitterNanos(), findMedianJitterNanos())
                - ProbeSender.PROBE_INTERVAL_NANOS;
        return Math.max(0, stallNanos - monitors[memberId].getToleratedJitterNanos());
    }

    @Override
    public boolean isDirect(int memberId) {
        return topology.isReachable(memberId) && topology.getFirstHopId(memberId) == memberId;
    }

    @Override
    public boolean isCentral() {
        return topology.isCentral();
    }

    @Override
    public int countDirectLinks(int memberId) {
        Topology current = topology;
        int linkCount = 0;
        for (int otherId = 0; otherId < MAX_MEMBER_COUNT && current.isReachable(memberId); otherId++) {
            if (current.getLinkState(memberId, otherId) == LinkState.UP
                    && current.getLinkState(otherId, memberId) == LinkState.UP) {
                linkCount++;
            }
        }
        return linkCount;
    }

    @Override
    public void onPacket(int neighborId, TrafficClass trafficClass, ByteBuffer packet) {
        onBytesReceived(neighborId, trafficClass);
        switch (PacketType.readFrom(packet)) {
            case PROBE -> database.mergeReports(packet);
            case PAUSE_NOTICE -> monitors[neighborId].recordPauseNotice();
            case DIRECT -> deliverFrame(neighborId, 0, packet);
            case RELAYED -> relayFrame(RelayTree.readFrom(packet), packet);
        }
    }

    @Override
    public void onBytesReceived(int neighborId, TrafficClass trafficClass) {
        neighborMask |= 1L << neighborId;
        monitors[neighborId].recordReceipt(trafficClass);
    }

    @Override
    public void onPacketLoss(int neighborId) {
        monitors[neighborId].recordPacketLoss();
    }

    @Override
    public void onConnectionChanged(int neighborId) {
        neighborMask |= 1L << neighborId;
        probes.requestReports();
        for (int memberId = 0; memberId < MAX_MEMBER_COUNT; memberId++) {
            // An unreachable member is reported once, when both of its connections work again.
            if (topology.getFirstHopId(memberId) == neighborId && topology.isReachable(memberId)) {
                changedPathMask |= 1L << memberId;
            }
        }
    }

    @Override
    public boolean isStalled(int neighborId, TrafficClass trafficClass) {
        return monitors[neighborId].isSilent(trafficClass)
                || topology.getLinkState(localId, neighborId) == LinkState.SILENT;
    }

    /** The other links are further samples of how the machines stall, but one slow host says nothing about the rest. */
    private long findMedianJitterNanos() {
        long[] jitterNanos = IntStream.range(0, MAX_MEMBER_COUNT)
                .filter(memberId -> (neighborMask & (1L << memberId)) != 0)
                .mapToLong(memberId -> monitors[memberId].getJitterNanos())
                .sorted()
                .toArray();
        return jitterNanos.length == 0 ? 0 : jitterNanos[jitterNanos.length / 2];
    }

    private void relayFrame(RelayTree tree, ByteBuffer frame) {
        byte[] body = null;
        for (RelayTree.Hop hop : tree.hops()) {
            if (hop.senderId() == localId) {
                if (body == null) {
                    body = new byte[frame.remaining()];
                    frame.get(frame.position(), body);
                }
                links.send(hop.receiverId(), tree.trafficClass(), tree.encodeHeader(), body);
            }
        }
        if ((tree.destinationMask() & (1L << localId)) != 0) {
            deliverFrame(tree.getOriginId(), tree.computeRelayMask(localId), frame);
        }
    }

    private void deliverFrame(int originId, long relayMask, ByteBuffer frame) {
        if (inboundRoutes[originId].recordFrame(relayMask, lastTickNanos)) {
            changedPathMask |= 1L << originId;
        }
        requireNonNull(listener).onFrame(originId, frame);
    }

    private void updateLocalReport(long elapsedNanos) {
        heardMask = 0;
        long stableMask = 0;
        for (long remaining = neighborMask; remaining != 0; remaining &= remaining - 1) {
            int neighborId = Long.numberOfTrailingZeros(remaining);
            LinkMonitor monitor = monitors[neighborId];
            monitor.advanceTime(elapsedNanos);
            if (!topology.isReachable(neighborId)) {
                monitor.clearHoldDown();
            }
            heardMask |= monitor.getState() == LinkState.SILENT ? 0 : 1L << neighborId;
            stableMask |= monitor.getState() == LinkState.UP ? 1L << neighborId : 0;
        }
        database.setLocalReport(heardMask, stableMask);
    }

    private void updateRoutes() {
        Topology previous = topology;
        topologyAgeNanos = 0;
        topology = database.computeTopology();
        for (int memberId = 0; memberId < MAX_MEMBER_COUNT; memberId++) {
            long memberMask = 1L << memberId;
            if (topology.isReachable(memberId)
                    && !(previous.isReachable(memberId)
                            && previous.listHops(memberMask).equals(topology.listHops(memberMask)))) {
                changedPathMask |= memberMask;
            }
        }
    }
}
