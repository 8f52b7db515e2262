package io.blipdb.group.transport;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Transport} that probes its {@link Links}, gossips their states and relays frames around those that fail. It
 * has no clock, thread or I/O of its own.
 */
public final class RoutingTransport implements Transport, LinkListener {
    /** Just under three ticks of the event loop. */
    private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(14);

    /** A longer gap between ticks is a pause of this process, which says nothing about the links. */
    private static final long MAX_TICK_NANOS = MILLISECONDS.toNanos(15);

    private static final byte[] PROBE_HEADER = PacketHeader.encodePath();
    private static final byte[] NO_REPORTS = {};

    private record Route(int neighborId, byte[] header) {}

    private final int localId;
    private final Links links;
    private final LinkStateDatabase database;
    private final LinkMonitor[] monitors = new LinkMonitor[MAX_MEMBER_COUNT];
    private final Route[] routes = new Route[MAX_MEMBER_COUNT];
    private @Nullable TransportListener listener;
    private volatile Topology topology;
    private byte[] encodedReports = NO_REPORTS;
    private long neighborMask;
    private long bulkSentMask;
    private long changedPathMask;
    private long lastTickNanos;
    private long nanosUntilProbe;

    public RoutingTransport(int localId, Links links) {
        this.localId = localId;
        this.links = links;
        database = new LinkStateDatabase(localId);
        topology = database.computeTopology();
        Arrays.setAll(monitors, _ -> new LinkMonitor());
        Arrays.setAll(routes, this::computeRoute);
    }

    /** Sets the listener, which needs this transport for its own construction. Call it before the first event. */
    public void setListener(TransportListener listener) {
        this.listener = listener;
    }

    /** Returns the current link states. Any thread may call it. */
    public Topology getTopology() {
        return topology;
    }

    /** Updates link states and routes, and sends the probes that are due. Call it about every 5 ms. */
    public void onTick(long nowNanos) {
        long elapsedNanos = Math.clamp(nowNanos - lastTickNanos, 0, MAX_TICK_NANOS);
        lastTickNanos = nowNanos;
        nanosUntilProbe -= elapsedNanos;
        updateLocalReport(elapsedNanos);
        if (database.pollChange()) {
            encodedReports = database.encodeReports();
            updateRoutes();
            nanosUntilProbe = 0;
        }
        if (nanosUntilProbe <= 0) {
            sendProbes();
        }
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
    public void send(int memberId, TrafficClass trafficClass, byte[] frame) {
        checkArgument(frame.length <= MAX_FRAME_BYTES, "frame of %s bytes exceeds %s", frame.length, MAX_FRAME_BYTES);
        sendPacket(routes[memberId].neighborId(), trafficClass, routes[memberId].header(), frame);
    }

    @Override
    public boolean isWritable(int memberId) {
        return links.isWritable(routes[memberId].neighborId());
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
        int pathLength = PacketHeader.readByteBelow(packet, MAX_MEMBER_COUNT + 1);
        switch (pathLength) {
            case PacketHeader.PROBE_PATH_LENGTH -> database.mergeReports(packet);
            case PacketHeader.DIRECT_PATH_LENGTH -> requireNonNull(listener).onFrame(neighborId, packet);
            default -> relayOrDeliverFrame(PacketHeader.readPath(packet, pathLength), trafficClass, packet);
        }
    }

    @Override
    public void onBytesReceived(int neighborId, TrafficClass trafficClass) {
        neighborMask |= 1L << neighborId;
        monitors[neighborId].recordReceipt(trafficClass);
    }

    @Override
    public void onConnectionChanged(int neighborId) {
        neighborMask |= 1L << neighborId;
        nanosUntilProbe = 0;
        bulkSentMask = 0;
        for (int memberId = 0; memberId < MAX_MEMBER_COUNT; memberId++) {
            // An unreachable member is reported once, when both of its connections work again.
            if (routes[memberId].neighborId() == neighborId && topology.isReachable(memberId)) {
                changedPathMask |= 1L << memberId;
            }
        }
    }

    @Override
    public boolean isStalled(int neighborId, TrafficClass trafficClass) {
        return monitors[neighborId].isSilent(trafficClass)
                || topology.getLinkState(localId, neighborId) == LinkState.SILENT;
    }

    private void relayOrDeliverFrame(int[] path, TrafficClass trafficClass, ByteBuffer frame) {
        int localIndex = Ints.indexOf(path, localId);
        if (localIndex < 1) {
            throw new MalformedPacketException("path " + Arrays.toString(path) + " does not lead to member " + localId);
        }
        if (localIndex == path.length - 1) {
            requireNonNull(listener).onFrame(path[0], frame);
        } else {
            byte[] body = new byte[frame.remaining()];
            frame.get(body);
            sendPacket(path[localIndex + 1], trafficClass, PacketHeader.encodePath(path), body);
        }
    }

    private void sendPacket(int neighborId, TrafficClass trafficClass, byte[] header, byte[] body) {
        if (trafficClass == TrafficClass.BULK) {
            bulkSentMask |= 1L << neighborId;
        }
        links.send(neighborId, trafficClass, header, body);
    }

    private void updateLocalReport(long elapsedNanos) {
        long heardMask = 0;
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
        topology = database.computeTopology();
        for (int memberId = 0; memberId < MAX_MEMBER_COUNT; memberId++) {
            if (previous.isReachable(memberId) || topology.isReachable(memberId)) {
                Route route = computeRoute(memberId);
                boolean isSameRoute =
                        previous.isReachable(memberId) && Arrays.equals(route.header(), routes[memberId].header());
                changedPathMask |= topology.isReachable(memberId) && !isSameRoute ? 1L << memberId : 0;
                routes[memberId] = route;
            }
        }
    }

    private Route computeRoute(int memberId) {
        int[] path = topology.getPath(memberId);
        return new Route(path[1], PacketHeader.encodePath(path));
    }

    private void sendProbes() {
        for (long remaining = neighborMask; remaining != 0; remaining &= remaining - 1) {
            int neighborId = Long.numberOfTrailingZeros(remaining);
            links.send(neighborId, TrafficClass.CONTROL, PROBE_HEADER, encodedReports);
            if ((bulkSentMask & (1L << neighborId)) == 0) {
                links.send(neighborId, TrafficClass.BULK, PROBE_HEADER, NO_REPORTS);
            }
        }
        bulkSentMask = 0;
        nanosUntilProbe = PROBE_INTERVAL_NANOS;
    }
}
