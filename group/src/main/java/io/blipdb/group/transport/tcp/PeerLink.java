package io.blipdb.group.transport.tcp;

import io.blipdb.group.VersionRange;
import io.blipdb.group.transport.PeerAddress;
import io.blipdb.group.transport.TrafficClass;
import io.blipdb.group.transport.repair.RepairHandler;
import io.blipdb.group.transport.repair.RepairSocket;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The connections of one traffic class to one neighbor. It sends on the newest and receives on all, so the two ends
 * need not agree on which of several overlapping dials won.
 */
final class PeerLink {
    /** Half a second. A silent connection is closed if it is superseded, and no longer excludes another process. */
    private static final int IDLE_TICK_COUNT = 100;

    /** 100 ms: shorter stalls are mostly scheduling delays, which TLS handshakes would make worse. */
    private static final int REDIAL_TICK_COUNT = 20;

    /** The lower member id dials. The other waits longer than a blip, or a second if it has no connection. */
    private static final int FALLBACK_REDIAL_TICK_COUNT = 2400;

    private static final int FALLBACK_DIAL_TICK_COUNT = 200;
    private static final long MAX_UNSENT_CONTROL_BYTES = 128 << 10;

    /** The authority also issues the certificates of routers, whose subjects have a second attribute. */
    private static final Pattern MEMBER_SUBJECT = Pattern.compile("CN=[^,]+");

    private final LinkContext context;
    private final int neighborId;
    private final TrafficClass trafficClass;
    private final Dialer dialer;
    private final List<Connection> connections = new ArrayList<>();
    private @Nullable PeerAddress address;
    private long stalledTickCount;

    PeerLink(LinkContext context, int neighborId, TrafficClass trafficClass) {
        this.context = context;
        this.neighborId = neighborId;
        this.trafficClass = trafficClass;
        dialer = new Dialer(
                context, () -> new PacketDecoder(_ -> this, context.warnings()), channel -> sendHandshake(channel, ""));
    }

    /**
     * Without an address the link only accepts, as from a new member that the local log does not name yet. The
     * certificates of such connections are checked as soon as there is a name to compare them with.
     */
    void setAddress(@Nullable PeerAddress address) {
        this.address = address;
        announceIfUnlisted();
        connections.stream()
                .filter(connection ->
                        !findNameMismatch(connection.getPeerSubject()).isEmpty())
                .forEach(Connection::close);
    }

    void send(byte[] header, byte[] body) {
        if (connections.isEmpty()) {
            return;
        }
        Connection connection = connections.getLast();
        byte[] block = connection.getRemoteVersions().newest() >= VersionRange.VERSION_5
                ? context.compression().compressBody(body)
                : null;
        if (block == null) {
            connection.send(header, body);
        } else {
            connection.sendCompressed(header, block, body.length);
        }
    }

    boolean isWritable() {
        return !connections.isEmpty() && connections.getLast().isWritable();
    }

    long getBacklogBytes() {
        return connections.isEmpty() ? 0 : connections.getLast().getBacklogBytes();
    }

    boolean isLossy() {
        return !connections.isEmpty() && connections.getLast().getRepair().isLossy();
    }

    void flush(long nowNanos) {
        for (Connection connection : connections) {
            connection.flush(nowNanos);
        }
    }

    void recordReceipt(Connection connection) {
        connection.recordReceipt();
        context.listener().onBytesReceived(neighborId, trafficClass);
    }

    void deliverPacket(ByteBuffer packet, boolean isCompressed) {
        context.listener()
                .onPacket(
                        neighborId,
                        trafficClass,
                        isCompressed ? context.compression().decompressPacket(packet) : packet);
    }

    void onTick(long nowNanos, int idleTickCount) {
        for (Connection connection : connections) {
            connection.onTick(idleTickCount);
            if (!connection.getRemoteVersions().overlapsRange(context.versions().get())) {
                // The cluster version has risen. The next handshake tells the peer why it is refused.
                connection.close();
            }
        }
        removeUnusedConnections();
        if (trafficClass == TrafficClass.CONTROL) {
            connections.forEach(Connection::checkRetransmissions);
        }
        if (!connections.isEmpty() && connections.getLast().isQueueFull()) {
            context.warnings()
                    .logWarning("Dropping packets to %s, because its %s queue is full; it will fetch what it misses"
                            .formatted(address == null ? "member id " + neighborId : address.name(), trafficClass));
        }
        if (isLossy()) {
            context.listener().onPacketLoss(neighborId);
        }
        boolean isStalled = connections.isEmpty()
                || connections.getLast().getRepair().hasTcpFailed()
                || context.listener().isStalled(neighborId, trafficClass);
        stalledTickCount = isStalled ? stalledTickCount + 1 : 0;
        if (address != null && stalledTickCount > getDialTickCount()) {
            dialer.dialIfDue(address, nowNanos);
        } else {
            dialer.cancelAttempts();
        }
    }

    /** Adopts {@code channel} as the newest connection, or throws with the reason for refusing it. */
    Connection acceptHandshake(Channel channel, Handshake handshake) throws IOException {
        String subject = Channels.getPeerSubject(channel);
        String rejection = findRejection(handshake, subject);
        if (channel.parent() != null) {
            sendHandshake(channel, rejection);
        }
        if (!rejection.isEmpty()) {
            throw new ProtocolException(rejection);
        }
        Connection connection = new Connection(
                channel,
                subject,
                handshake,
                context.repairSocket().startRepair(channel, this::getRemotePort, handshake.repairToken()));
        if (trafficClass == TrafficClass.CONTROL && channel.isOpen()) {
            SocketBackend.limitUnsentBytes(channel.config(), MAX_UNSENT_CONTROL_BYTES);
        }
        if (connection.wasDialedLocally()) {
            dialer.completeAttempt(channel);
            connections.stream().filter(Connection::wasDialedLocally).forEach(Connection::close);
        }
        connections.stream()
                .filter(other -> other.getRemoteProcessId() != handshake.processId())
                .forEach(Connection::close);
        connections.add(connection);
        announceIfUnlisted();
        stalledTickCount = 0;
        context.listener().onConnectionChanged(neighborId);
        return connection;
    }

    private void announceIfUnlisted() {
        if (address == null && !connections.isEmpty()) {
            context.unlistedPeerListener().accept(connections.getLast().getPeerSubject(), neighborId);
        }
    }

    private String findRejection(Handshake handshake, String subject) {
        String versionMismatch =
                handshake.findVersionMismatch(context.versions().get());
        if (!versionMismatch.isEmpty()) {
            return versionMismatch;
        }
        if (!handshake.rejection().isEmpty()) {
            return "refused by the peer: " + handshake.rejection();
        }
        if (handshake.senderId() != neighborId
                || handshake.receiverId() != context.localId()
                || neighborId == context.localId()) {
            return "a connection for member id " + handshake.receiverId() + " reached member id " + context.localId();
        }
        String nameMismatch = findNameMismatch(subject);
        if (!nameMismatch.isEmpty()) {
            return nameMismatch;
        }
        for (Connection other : connections) {
            if (other.getRemoteProcessId() != handshake.processId()
                    && other.isActive()
                    && other.getSilentTickCount() < IDLE_TICK_COUNT) {
                return "duplicate node name: another running process is connected as " + subject;
            }
        }
        return "";
    }

    private String findNameMismatch(String subject) {
        if (address == null) {
            return MEMBER_SUBJECT.matcher(subject).matches()
                    ? ""
                    : "the certificate for " + subject + " is no member's";
        }
        return address.matchesSubject(subject)
                ? ""
                : "member id " + neighborId + " belongs to " + address.name() + ", but the certificate is for "
                        + subject;
    }

    private void sendHandshake(Channel channel, String rejection) {
        long repairToken = channel.pipeline().get(RepairHandler.class).getToken();
        byte[] packet = new Handshake(
                        context.versions().get(),
                        context.localId(),
                        neighborId,
                        trafficClass,
                        context.processId(),
                        repairToken,
                        rejection)
                .encode();
        channel.writeAndFlush(channel.alloc().buffer().writeInt(packet.length).writeBytes(packet));
    }

    private int getRemotePort() {
        return address == null ? RepairSocket.UNKNOWN_PORT : address.port();
    }

    private int getDialTickCount() {
        if (context.localId() < neighborId) {
            return connections.isEmpty() ? 0 : REDIAL_TICK_COUNT;
        }
        return connections.isEmpty() ? FALLBACK_DIAL_TICK_COUNT : FALLBACK_REDIAL_TICK_COUNT;
    }

    private void removeUnusedConnections() {
        for (int index = connections.size() - 1; index >= 0; index--) {
            Connection connection = connections.get(index);
            boolean isNewest = index == connections.size() - 1;
            if (!connection.isActive() || (!isNewest && connection.getSilentTickCount() > IDLE_TICK_COUNT)) {
                connections.remove(index).close();
                if (isNewest && !connections.isEmpty()) {
                    context.listener().onConnectionChanged(neighborId);
                }
            }
        }
    }
}
