package io.blipdb.mysql;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import io.blipdb.replication.Prefetcher;
import io.blipdb.replication.channel.ChannelOperation.Fence;
import io.blipdb.replication.channel.ChannelService;
import io.blipdb.router.protocol.ChannelHandshake;
import io.blipdb.router.protocol.FenceReply;
import io.blipdb.router.protocol.FenceRequest;
import io.blipdb.router.protocol.Fields;
import io.blipdb.router.protocol.FrameListener;
import io.blipdb.router.protocol.FrameSink;
import io.blipdb.router.protocol.FrameType;
import io.blipdb.router.protocol.NodeAddress;
import io.blipdb.router.protocol.NodeDirectory;
import io.blipdb.router.protocol.Ping;
import io.blipdb.router.protocol.Resumption;
import io.blipdb.sql.error.PeriodicTasks;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoop;
import io.netty.util.collection.IntObjectHashMap;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The node's end of a router's channel: it opens the channel through the log, and owns its streams. */
final class ChannelEndpoint implements FrameListener {
    private static final long TICK_MILLIS = 50;
    private static final int TICKS_PER_MEMBER_CHECK = 20;

    /** A router pings at least every 50 ms. After this much silence, it is reported as silent. */
    private static final long REPORTED_SILENCE_MILLIS = 200;

    private static final long MAX_SILENCE_MILLIS = 120_000;
    private static final int SIGNING_KEY_BYTES = 32;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** The other end, whose certificate has {@code subject}. */
    record Router(String subject, InetSocketAddress address) {}

    private final FrameSink sink;
    private final Router router;
    private final EventLoop eventLoop;
    private final LoopConnections loop;
    private final ChannelService channels;
    private final BarrierProbe barrierProbe;
    private final QueryBatches queryBatches;
    private final IntObjectHashMap<StreamTransport> streams = new IntObjectHashMap<>();
    private final ChannelAcknowledgements acknowledgements = new ChannelAcknowledgements();
    private final Future<?> ticks;

    /** Their transactions were aborted in the current silence. They keep their named locks until the router can move them. */
    private final List<StreamTransport> abortedStreams = new ArrayList<>();

    /** Present once the channel is open. */
    private @Nullable SettingsSigner signer;

    /** Has its own key, so that a ticket cannot pass for the settings of a session. */
    private @Nullable SettingsSigner ticketSigner;

    private long id;
    private NodeDirectory sentDirectory = new NodeDirectory(List.of(), List.of());
    private long seenFenceNumber;
    private long tickCount;
    private long silenceMillis;

    /** The result of {@link #countAcceptedChannels} when the current silence began. */
    private int initialChannelCount;

    private boolean isOpening;
    private boolean isDrainAcknowledged;
    private long inputCount;

    /** Published at each tick, with {@code inputCount} as its request count. */
    private volatile @Nullable RouterActivity activity;

    private long polledInputCount;

    ChannelEndpoint(FrameSink sink, Router router, EventLoop eventLoop, LoopConnections loop, ChannelService channels) {
        this.sink = sink;
        this.router = router;
        this.eventLoop = eventLoop;
        this.loop = loop;
        this.channels = channels;
        barrierProbe = new BarrierProbe(channels, eventLoop);
        queryBatches = new QueryBatches(loop, channels, eventLoop);
        // With a fixed delay, the time for which this process is paused does not count as the router's silence.
        ticks = PeriodicTasks.scheduleTask(eventLoop, this::onTick, 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
        loop.getChannels().add(this);
        loop.getResources().acceptedRouterSubjects().add(router.subject());
    }

    long getId() {
        return id;
    }

    FrameSink getSink() {
        return sink;
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    LoopConnections getLoop() {
        return loop;
    }

    ChannelAcknowledgements getAcknowledgements() {
        return acknowledgements;
    }

    QueryBatches getQueryBatches() {
        return queryBatches;
    }

    SettingsSigner getSigner() {
        return requireNonNull(signer);
    }

    byte[] signTicket(LoginTicket ticket) {
        return requireNonNull(ticketSigner).sign(ticket.encode());
    }

    /** Returns null if the signature is wrong. */
    @Nullable
    LoginTicket verifyTicket(byte[] signedTicket) {
        return requireNonNull(ticketSigner).isAuthentic(signedTicket)
                ? LoginTicket.decode(SettingsSigner.removeSignature(signedTicket))
                : null;
    }

    /** Returns null until the channel is open. One thread other than the event loop may call it. */
    @Nullable
    RouterActivity pollActivity() {
        RouterActivity total = activity;
        if (total == null) {
            return null;
        }
        long requestCount = total.requestCount() - polledInputCount;
        polledInputCount = total.requestCount();
        return new RouterActivity(total.name(), total.host(), total.sessionCount(), requestCount, total.silent());
    }

    boolean isFenced(int streamId) {
        Fence fence = channels.findFence(id);
        return fence == null || fence.isFenced(streamId);
    }

    /** Returns whether the router knows that this node drains, and all input that it had sent before has arrived. */
    boolean isDrainAcknowledged() {
        return isDrainAcknowledged;
    }

    void removeStream(int streamId) {
        streams.remove(streamId);
    }

    @Override
    public void onFrame(FrameType type, int streamId, ByteBuf body) {
        checkArgument(signer != null, "a router sent %s before its channel was open", type);
        silenceMillis = 0;
        if (!abortedStreams.isEmpty()) {
            abortedStreams.forEach(StreamTransport::abandon);
            abortedStreams.clear();
        }
        inputCount += type == FrameType.INPUT ? 1 : 0;
        switch (type) {
            case PING -> answerPing(Ping.readFrom(body));
            case FENCE -> orderFence(FenceRequest.readFrom(body));
            case OPEN -> startLogin(streamId, Fields.readAddress(body), ByteBufUtil.getBytes(body));
            case RESUME -> resumeSession(streamId, Resumption.readFrom(body), body.isReadable());
            default -> {
                StreamTransport stream = streams.get(streamId);
                if (stream != null) {
                    stream.onFrame(type, body);
                } else if (type == FrameType.CLOSE && body.isReadable()) {
                    endConnection(ByteBufUtil.getBytes(body));
                }
            }
        }
    }

    @Override
    public void onFramesAnnounced(int[] streamIds, int count) {
        List<StreamTransport> announced = new ArrayList<>(count);
        for (int index = 0; index < count; index++) {
            StreamTransport stream = streams.get(streamIds[index]);
            if (stream != null) {
                announced.add(stream);
            }
        }
        Prefetcher.loadSelected(announced, StreamTransport::getFrequentObjects);
        for (StreamTransport stream : announced) {
            stream.getFrequentObjects().loadArrays();
        }
    }

    @Override
    public void onWritable() {
        listStreams().forEach(StreamTransport::continueOutput);
    }

    @Override
    public void onClosed() {
        ticks.cancel(false);
        loop.getChannels().remove(this);
        listStreams().forEach(StreamTransport::onAbandoned);
    }

    private void answerPing(Ping ping) {
        if (loop.isDraining() && !isDrainAcknowledged) {
            acknowledgements.addCallback(() -> {
                isDrainAcknowledged = true;
                listStreams().forEach(StreamTransport::closeIfDrained);
            });
        }
        sink.sendFrame(FrameType.PONG, 0, barrierProbe.createHeartbeat(loop.isDraining())::writeTo);
        acknowledgements.recordPing(ping);
    }

    /** {@code signedTicket} is empty unless another node has greeted the client. */
    private void startLogin(int streamId, InetSocketAddress address, byte[] signedTicket) {
        if (signedTicket.length == 0) {
            addStream(streamId, resolveAddress(address), 0).startLogin();
            return;
        }
        LoginTicket ticket = verifyTicket(signedTicket);
        if (ticket != null) {
            addStream(streamId, ticket.address(), ticket.connectionId()).repeatLogin(ticket);
        } else {
            sink.sendFrame(FrameType.CLOSE, streamId);
        }
    }

    private void resumeSession(int streamId, Resumption resumption, boolean acceptsNewerFrames) {
        ResumedSession resumed = ResumedSession.verify(resumption, getSigner());
        if (resumed == null) {
            sink.sendFrame(FrameType.CLOSE, streamId);
        } else {
            RoutedSettings settings = resumed.settings();
            addStream(streamId, settings.address(), settings.connectionId()).resumeSession(resumed, acceptsNewerFrames);
        }
    }

    /** The barrier follows the fence of the connection's last stream, after which it has got no row lock. */
    private void endConnection(byte[] signedTicket) {
        LoginTicket ticket = verifyTicket(signedTicket);
        if (ticket != null) {
            channels.awaitBarrier(eventLoop)
                    .thenRun(() -> loop.getResources().engine().endRoutedConnection(ticket.connectionId(), eventLoop));
        }
    }

    private StreamTransport addStream(int streamId, InetSocketAddress address, long connectionId) {
        checkArgument(streamId > 0 && !streams.containsKey(streamId), "a router reused stream id %s", streamId);
        StreamTransport stream = new StreamTransport(this, streamId, address, connectionId);
        streams.put(streamId, stream);
        return stream;
    }

    /** A client on the router's machine must not pass for one on this node's. */
    private InetSocketAddress resolveAddress(InetSocketAddress clientAddress) {
        return clientAddress.getAddress().isLoopbackAddress()
                ? new InetSocketAddress(router.address().getAddress(), clientAddress.getPort())
                : clientAddress;
    }

    /** A failure needs no answer, since the router repeats its fence through other nodes anyway. */
    private void orderFence(FenceRequest request) {
        Fence fence = new Fence(
                request.channelId(),
                request.number(),
                request.lastStreamId(),
                ImmutableSet.copyOf(request.openStreamIds()),
                ImmutableSet.copyOf(request.awaitedStreamIds()));
        channels.fenceChannel(fence)
                .thenApply(outcomes -> new FenceReply(
                        fence.channelId(), fence.number(), outcomes.isPresent(), outcomes.orElse(Map.of())))
                .thenAcceptAsync(reply -> sink.sendFrame(FrameType.FENCED, 0, reply::writeTo), eventLoop);
    }

    private void onTick() {
        queryBatches.onTick();
        if (silenceMillis == 0) {
            initialChannelCount = countAcceptedChannels();
        }
        silenceMillis += TICK_MILLIS;
        Fence fence = channels.findFence(id);
        if (silenceMillis > MAX_SILENCE_MILLIS || (signer != null && fence == null)) {
            sink.close();
        } else if (signer == null) {
            openChannel();
        } else {
            abandonFencedStreams(requireNonNull(fence));
            if (isSilenceExpired()) {
                Set<Long> blockingLockIds = loop.getResources().engine().listBlockingLockIds();
                for (StreamTransport stream : listStreams()) {
                    if (stream.tryReleaseLocks(blockingLockIds)) {
                        abortedStreams.add(stream);
                    }
                }
                listStreams().forEach(StreamTransport::expireDepartureChecks);
            }
            activity = new RouterActivity(
                    ChannelHandshake.parseRouterName(router.subject()),
                    router.address().getAddress().getHostAddress(),
                    streams.size(),
                    inputCount,
                    silenceMillis > REPORTED_SILENCE_MILLIS);
            if (++tickCount % TICKS_PER_MEMBER_CHECK == 0) {
                sendMembersIfChanged();
            }
        }
    }

    private boolean isSilenceExpired() {
        return TimeUnit.MILLISECONDS.toNanos(silenceMillis)
                > Ping.computeSilenceTimeoutNanos(
                        loop.getResources().engine().getEvictionTimeout().toNanos(),
                        countAcceptedChannels() != initialChannelCount);
    }

    private int countAcceptedChannels() {
        return loop.getResources().acceptedRouterSubjects().count(router.subject());
    }

    /** Each attempt has a new id, so that a delayed one cannot reopen a channel that was closed. */
    private void openChannel() {
        if (isOpening || loop.isDraining()) {
            return;
        }
        isOpening = true;
        id = RANDOM.nextLong() | 1;
        byte[] candidateKey = new byte[SIGNING_KEY_BYTES];
        RANDOM.nextBytes(candidateKey);
        channels.openChannel(id, candidateKey)
                .whenCompleteAsync(
                        (key, failure) -> {
                            isOpening = false;
                            if (failure == null) {
                                signer = new SettingsSigner(key, router.subject());
                                ticketSigner = new SettingsSigner(key, "ticket for " + router.subject());
                                silenceMillis = 0;
                                long evictionTimeoutNanos = loop.getResources()
                                        .engine()
                                        .getEvictionTimeout()
                                        .toNanos();
                                sink.sendFrame(
                                        FrameType.READY,
                                        0,
                                        body -> body.writeLong(id)
                                                .writeLong(evictionTimeoutNanos)
                                                .writeBoolean(true));
                                sendMembersIfChanged();
                            }
                        },
                        eventLoop);
    }

    /** The router's own notice does not arrive if it cannot reach this node. */
    private void abandonFencedStreams(Fence fence) {
        if (fence.number() != seenFenceNumber) {
            seenFenceNumber = fence.number();
            listStreams().stream()
                    .filter(stream -> fence.isFenced(stream.getId()))
                    .forEach(StreamTransport::onAbandoned);
        }
    }

    private void sendMembersIfChanged() {
        var directory = new NodeDirectory(
                channels.listMembers().stream()
                        .map(ChannelEndpoint::toNodeAddress)
                        .toList(),
                channels.listReplicas().stream()
                        .map(replica -> new NodeDirectory.PooledNode(toNodeAddress(replica.address()), replica.pool()))
                        .toList());
        if (!directory.equals(sentDirectory)) {
            sentDirectory = directory;
            sink.sendFrame(FrameType.MEMBERS, 0, directory::writeTo);
        }
    }

    private static NodeAddress toNodeAddress(ChannelService.MemberAddress node) {
        return new NodeAddress(node.name(), node.zone(), node.host(), node.port());
    }

    private List<StreamTransport> listStreams() {
        return List.copyOf(streams.values());
    }
}
