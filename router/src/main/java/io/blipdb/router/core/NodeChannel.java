package io.blipdb.router.core;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.router.protocol.FenceReply;
import io.blipdb.router.protocol.FenceRequest;
import io.blipdb.router.protocol.FrameListener;
import io.blipdb.router.protocol.FrameSink;
import io.blipdb.router.protocol.FrameType;
import io.blipdb.router.protocol.Heartbeat;
import io.blipdb.router.protocol.NodeAddress;
import io.blipdb.router.protocol.NodeDirectory;
import io.blipdb.router.protocol.Ping;
import io.netty.buffer.ByteBuf;
import io.netty.util.collection.IntObjectHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** One connection to a node and its streams, from dialing until the cluster has confirmed its last fence. */
final class NodeChannel implements FrameListener {
    /** A channel is replaced long before its ids could reach the one that closes it. */
    private static final int MAX_STREAM_ID = Integer.MAX_VALUE / 2;

    private enum State {
        DIALING,
        OPEN,
        CLOSED
    }

    /** The node has received the CLOSE of {@code stream} once it has sent more than {@code pingCount} heartbeats. */
    private record PendingClose(Stream stream, long pingCount) {}

    private final RouterCore router;
    private final NodeAddress node;
    private final long dialNanos;
    private NodeProcess process;
    private boolean isAccepted;
    private boolean hasHandshake;
    private final ChannelHealth health;
    private final ChannelFence fence;
    private final IntObjectHashMap<Stream> streams = new IntObjectHashMap<>();
    private final Queue<PendingClose> pendingCloses = new ArrayDeque<>();
    private final FrameSink sink;
    private State state = State.DIALING;

    /** The id in the cluster's registry, or 0 if the channel never opened. */
    private long id;

    private long evictionTimeoutNanos;
    private boolean acceptsPreviews;

    private int lastStreamId;
    private boolean isRetired;
    private boolean isLagging;
    private boolean wasFailing;
    private long lagStartNanos;
    private long lagEndNanos;

    NodeChannel(RouterCore router, NodeAddress node, boolean isReplica, Dialer dialer) {
        this.router = router;
        this.node = node;
        process = router.getProcess(node);
        health = new ChannelHealth(isReplica);
        dialNanos = router.getNowNanos();
        fence = new ChannelFence(dialNanos);
        sink = dialer.dialNode(node, this);
    }

    NodeAddress getNode() {
        return node;
    }

    NodeProcess getProcess() {
        return process;
    }

    /** Nodes of release 0.3.0 do not. */
    boolean acceptsPreviews() {
        return acceptsPreviews;
    }

    FrameSink getSink() {
        return sink;
    }

    ChannelHealth getHealth() {
        return health;
    }

    long getId() {
        return id;
    }

    long getDialNanos() {
        return dialNanos;
    }

    long getEvictionTimeoutNanos() {
        return evictionTimeoutNanos;
    }

    int getStreamCount() {
        return streams.size();
    }

    List<Stream> listStreams() {
        return List.copyOf(streams.values());
    }

    boolean isDialing() {
        return state == State.DIALING;
    }

    boolean isOpen() {
        return state == State.OPEN;
    }

    /** Returns whether nothing remains of the channel, here or in the cluster. */
    boolean isFinished() {
        return state == State.CLOSED && fence.isConfirmed();
    }

    /** Returns whether the channel takes new sessions. */
    boolean isHealthy() {
        return isOpen() && !isFailing() && !isRetired && !health.isDraining();
    }

    /** Returns whether even open transactions should leave. */
    boolean isFailing() {
        return isLagging || !health.isPrimary();
    }

    /** Like {@link #isFailing}, but a lag counts only once it has lasted for {@code minLagNanos}. */
    boolean hasFailedFor(long minLagNanos) {
        return !health.isPrimary() || (isLagging && router.getNowNanos() - lagStartNanos >= minLagNanos);
    }

    /** Returns whether a session that has not arrived has at most a tenth of the eviction timeout left for a takeover. */
    boolean isTakeoverOverdue() {
        long timeoutNanos = evictionTimeoutNanos - evictionTimeoutNanos / 10;
        // A channel does not lag while all others are silent too.
        return hasFailedFor(timeoutNanos) || health.getPingWaitNanos(router.getNowNanos()) >= timeoutNanos;
    }

    /** Returns whether the fault has outlasted any blip. A node that lags but answers reports that itself. */
    boolean isBlipExceeded() {
        return !health.isPrimary() || health.isSilenceExpired(evictionTimeoutNanos, router.getNowNanos());
    }

    boolean isLagging() {
        return isLagging;
    }

    void setLagging(boolean lagging) {
        if (!isLagging) {
            lagStartNanos = router.getNowNanos();
        }
        if (isLagging) {
            lagEndNanos = router.getNowNanos();
        }
        isLagging = lagging;
    }

    /** Like {@link #isFailing}, but a lag also counts for {@code durationNanos} after its end. */
    boolean hasFailedWithin(long durationNanos) {
        return isFailing() || router.getNowNanos() - lagEndNanos < durationNanos;
    }

    /** Called at each tick. A large request waits for a probe only while its channel is failing. */
    void forwardInputIfRecovered() {
        boolean hasRecovered = wasFailing && !isFailing();
        wasFailing = isFailing();
        if (hasRecovered) {
            onWritable();
        }
    }

    boolean isRetired() {
        return isRetired || state == State.CLOSED;
    }

    /** Makes the channel give up its sessions, and close after the last. */
    void retire() {
        isRetired = true;
    }

    Stream openStream(RoutedSession session) {
        Stream stream = new Stream(this, ++lastStreamId, session);
        streams.put(stream.id(), stream);
        isRetired |= lastStreamId > MAX_STREAM_ID;
        return stream;
    }

    /** Discards all further frames of {@code stream}. With {@code needsOutcome}, its session is told once it is fenced. */
    void removeStream(Stream stream, boolean needsOutcome) {
        streams.remove(stream.id());
        if (needsOutcome) {
            fence.awaitOutcome(stream, true);
        } else if (isFailing()) {
            // The node may not hear this channel, but it applies the fence, and then frees the stream's locks.
            fence.requireFence();
        }
    }

    /** Sends CLOSE. If the channel fails before the node acknowledges that, the session is told once it is fenced. */
    void closeStream(Stream stream, byte[] ticket) {
        stream.sendFrame(FrameType.CLOSE, body -> body.writeBytes(ticket));
        streams.remove(stream.id());
        pendingCloses.add(new PendingClose(stream, health.getHeartbeatCount() + health.getPendingPingCount()));
    }

    void fencePendingCloses() {
        pendingCloses.forEach(pending -> fence.awaitOutcome(pending.stream(), true));
        pendingCloses.clear();
    }

    /** Returns whether a stream awaits the acknowledgement of its CLOSE, or its fence. */
    boolean hasUnconfirmedStreams() {
        return !pendingCloses.isEmpty() || fence.hasAwaitedStreams();
    }

    /** Tells the session of {@code stream} its latest commit, without fencing it. */
    void queryOutcome(Stream stream) {
        fence.awaitOutcome(stream, false);
    }

    boolean isFenceDue() {
        return id != 0 && !isFinished() && fence.isDue(router.getNowNanos());
    }

    FenceRequest createFence() {
        List<Integer> openStreamIds = new ArrayList<>(streams.keySet());
        // A node that applied the fence before it received CLOSE would keep the stream's locks for a takeover.
        pendingCloses.forEach(pending -> openStreamIds.add(pending.stream().id()));
        return fence.createRequest(
                id, isOpen() ? lastStreamId : Integer.MAX_VALUE, openStreamIds, router.getNowNanos());
    }

    void onFenceReply(FenceReply reply) {
        if (fence.handleReply(reply) && !isOpen()) {
            // The cluster keeps a closed channel until a fence awaits nothing.
            fence.requireFence();
        }
        if (!reply.isKnown()) {
            close();
        }
    }

    void sendPing() {
        if (isOpen() && health.tryStartPing(router.readClock())) {
            sink.sendFrame(FrameType.PING, 0, new Ping(health.getPendingPingCount())::writeTo);
        }
    }

    void close() {
        sink.close();
        releaseStreams();
    }

    @Override
    public void onFrame(FrameType type, int streamId, ByteBuf body) {
        if (state == State.CLOSED) {
            return;
        }
        health.recordFrame(router.getNowNanos());
        if (streamId != 0) {
            Stream stream = streams.get(streamId);
            if (stream != null) {
                stream.session().onFrame(stream, type, body);
            }
            return;
        }
        checkArgument(isDialing() == (type == FrameType.READY), "a node sent %s in state %s", type, state);
        switch (type) {
            case READY -> {
                id = body.readLong();
                checkArgument(body.isReadable(), "%s runs release 0.2.0; upgrade it", node.name());
                evictionTimeoutNanos = body.readLong();
                acceptsPreviews = body.isReadable() && body.readBoolean();
                state = State.OPEN;
                process = router.getProcess(node);
                process.recordNewChannel();
                sendPing();
            }
            case PONG -> {
                health.recordHeartbeat(Heartbeat.readFrom(body), isLagging, router.readClock());
                process.setDraining(health.isDraining());
                pendingCloses.removeIf(pending -> pending.pingCount() < health.getHeartbeatCount());
            }
            case FENCED -> router.onFenceReply(FenceReply.readFrom(body));
            case MEMBERS -> router.onDirectory(NodeDirectory.readFrom(body));
            default -> throw new IllegalArgumentException("a node sent " + type + " without a stream");
        }
    }

    @Override
    public void onAccepted() {
        isAccepted = true;
    }

    @Override
    public void onConnected() {

        hasHandshake = true;
        router.onNodeConnected(node);
    }

    @Override
    public void onWritable() {
        listStreams().forEach(stream -> stream.session().forwardInput());
    }

    @Override
    public void onClosed() {
        if (isDialing() && !hasHandshake) {
            process.recordRefusal(router.getNowNanos());
        }
        // The kernel accepts connections for a stalled process, whose earlier channels this router has closed.
        if (isOpen() || (isDialing() && isAccepted && !hasHandshake)) {
            process.recordClose(router.getNowNanos());
        }
        releaseStreams();
    }

    private void releaseStreams() {
        if (state == State.CLOSED) {
            return;
        }
        state = State.CLOSED;
        if (id != 0) {
            fence.requireFence();
        }
        for (Stream stream : listStreams()) {
            if (streams.containsKey(stream.id())) {
                stream.session().onStreamLost(stream);
            }
        }
        fencePendingCloses();
    }
}
