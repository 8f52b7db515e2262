package io.blipdb.router.core;

import io.blipdb.router.protocol.NodeAddress;
import io.blipdb.router.protocol.NodeDirectory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Keeps a fixed number of channels to each member and to each replica of one pool, and follows changes of them. In any pool but
 * the default one, the members get no sessions: they only report those changes and order fences. */
final class ChannelPool {
    private static final long REDIAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long DIAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** After a cut, TCP's backoff would keep an old connection silent for seconds more, so a new one is dialed. */
    private static final long REPLACEMENT_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Sessions that cannot move wait this long for a silent node. */
    private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(120);

    private record Slot(NodeAddress node, int index) {}

    private final Map<String, NodeAddress> configuredByName = new LinkedHashMap<>();
    private final int channelsPerNode;

    /** Takes a node, and whether it is a replica. */
    private final BiFunction<NodeAddress, Boolean, NodeChannel> channelFactory;

    private final Map<Slot, NodeChannel> channelBySlot = new LinkedHashMap<>();
    private final List<NodeChannel> channels = new ArrayList<>();
    private final String poolName;
    private List<NodeAddress> members;
    private List<NodeAddress> replicas = List.of();
    private boolean isDirectoryKnown;

    ChannelPool(
            String poolName,
            List<NodeAddress> configuredNodes,
            int channelsPerNode,
            BiFunction<NodeAddress, Boolean, NodeChannel> channelFactory) {
        configuredNodes.forEach(node -> configuredByName.put(node.name(), node));
        members = configuredNodes;
        this.poolName = poolName;
        this.channelsPerNode = channelsPerNode;
        this.channelFactory = channelFactory;
    }

    /** Returns every channel that is not finished, including retired and closed ones. */
    List<NodeChannel> getChannels() {
        return channels;
    }

    /** Returns the channels of {@link #getChannels} that may carry sessions. */
    List<NodeChannel> listPooledChannels() {
        return isDefault() ? channels : channels.stream().filter(this::isPooled).toList();
    }

    /** Returns the other channels. */
    List<NodeChannel> listControlChannels() {
        return isDefault()
                ? List.of()
                : channels.stream().filter(channel -> !isPooled(channel)).toList();
    }

    /** Returns whether the cluster has reported that the pool has no node. */
    boolean isEmpty() {
        return isDirectoryKnown && replicas.isEmpty() && !isDefault();
    }

    boolean hasSeveralZones() {
        return Stream.concat(isDefault() ? members.stream() : Stream.empty(), replicas.stream())
                        .map(NodeAddress::zone)
                        .distinct()
                        .count()
                > 1;
    }

    /** Adopts the nodes that a node has reported. A configured address wins, since the router may need another route. */
    void setDirectory(NodeDirectory directory) {
        isDirectoryKnown = true;
        replicas = directory.listReplicas(poolName);
        members = directory.members().stream()
                .map(node -> configuredByName.getOrDefault(node.name(), node))
                .filter(node -> node.port() != 0)
                .toList();
    }

    void maintainChannels(long nowNanos) {
        channels.removeIf(NodeChannel::isFinished);
        channels.forEach(channel -> checkTimeouts(channel, nowNanos));
        Set<NodeAddress> nodes = new LinkedHashSet<>(members);
        nodes.addAll(configuredByName.values());
        nodes.addAll(replicas);
        channelBySlot.forEach((slot, channel) -> {
            if (!nodes.contains(slot.node())) {
                channel.retire();
            }
        });
        channelBySlot.keySet().removeIf(slot -> !nodes.contains(slot.node()));
        for (NodeAddress node : nodes) {
            for (int index = 0; index < channelsPerNode; index++) {
                fillSlot(new Slot(node, index), nowNanos);
            }
        }
    }

    private boolean isDefault() {
        return poolName.equals(NodeDirectory.DEFAULT_POOL);
    }

    private boolean isPooled(NodeChannel channel) {
        return replicas.contains(channel.getNode());
    }

    private void fillSlot(Slot slot, long nowNanos) {
        NodeChannel current = channelBySlot.get(slot);
        // A configured node that is no member is probably gone, but the list may come from a node that is out of date.
        long delayNanos = members.contains(slot.node()) || replicas.contains(slot.node())
                ? REDIAL_DELAY_NANOS
                : DIAL_TIMEOUT_NANOS;
        if (current == null || (current.isRetired() && nowNanos - current.getDialNanos() >= delayNanos)) {
            NodeChannel dialed = channelFactory.apply(slot.node(), replicas.contains(slot.node()));
            channelBySlot.put(slot, dialed);
            channels.add(dialed);
        }
    }

    private static void checkTimeouts(NodeChannel channel, long nowNanos) {
        long silenceNanos = channel.getHealth().getPingWaitNanos(nowNanos);
        if (silenceNanos > REPLACEMENT_SILENCE_NANOS) {
            channel.retire();
        }
        boolean isTimedOut = channel.isDialing()
                ? nowNanos - channel.getDialNanos() > DIAL_TIMEOUT_NANOS
                : silenceNanos > MAX_SILENCE_NANOS;
        if (isTimedOut || (channel.isRetired() && channel.getStreamCount() == 0)) {
            channel.close();
        }
    }
}
