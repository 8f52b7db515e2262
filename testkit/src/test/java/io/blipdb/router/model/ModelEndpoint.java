package io.blipdb.router.model;

import io.blipdb.router.protocol.FenceReply;
import io.blipdb.router.protocol.FenceRequest;
import io.blipdb.router.protocol.FrameListener;
import io.blipdb.router.protocol.FrameSink;
import io.blipdb.router.protocol.FrameType;
import io.blipdb.router.protocol.Heartbeat;
import io.blipdb.router.protocol.NodeDirectory;
import io.blipdb.router.protocol.Resumption;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.collection.IntObjectHashMap;
import java.time.Duration;
import java.util.Map;

/** The node's end of a channel. It takes the time and the rounds of each step, and every replay matches. */
final class ModelEndpoint implements FrameListener {
    private static final long RESUME_NANOS = 75_000;
    private static final long ABANDON_NANOS = 25_000;
    private static final long EVICTION_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long UPTIME_NANOS = Duration.ofHours(1).toNanos();

    private static final class ModelSession {
        private boolean isResuming;
        private Runnable deferredRequest = () -> {};

        void finishResumption() {
            isResuming = false;
            deferredRequest.run();
        }
    }

    private final VirtualClock clock;
    private final ModelLoop loop;
    private final FrameSink sink;
    private final IntObjectHashMap<ModelSession> sessions = new IntObjectHashMap<>();
    private long barrierStartNanos;
    private long lastBarrierNanos;
    private boolean isBarrierPending;

    ModelEndpoint(VirtualClock clock, ModelLoop loop, FrameSink sink, NodeDirectory directory) {
        this.clock = clock;
        this.loop = loop;
        this.sink = sink;
        long channelId = clock.getRandom().nextLong() | 1;
        runAfterRound(0, () -> {
            sink.sendFrame(FrameType.READY, 0, body -> body.writeLong(channelId).writeLong(EVICTION_TIMEOUT_NANOS));
            sink.sendFrame(FrameType.MEMBERS, 0, directory::writeTo);
        });
    }

    @Override
    public void onFrame(FrameType type, int streamId, ByteBuf body) {
        switch (type) {
            case PING -> loop.addTask(0, this::answerPing);
            case FENCE -> orderFence(FenceRequest.readFrom(body));
            case OPEN -> {
                sessions.put(streamId, new ModelSession());
                sink.sendFrame(FrameType.RESPONSE, streamId, ModelStatement.READ::writeResponse);
            }
            case RESUME -> resumeSession(streamId, Resumption.readFrom(body));
            case PROMOTE -> {
                ModelSession session = sessions.get(streamId);
                loop.addTask(0, () -> runAfterRound(0, session::finishResumption));
            }
            case INPUT -> receiveRequest(streamId, ModelStatement.decodePacket(body));
            case ABANDON, CLOSE -> loop.addTask(ABANDON_NANOS, () -> sessions.remove(streamId));
            default -> throw new IllegalArgumentException("a router sent " + type);
        }
    }

    @Override
    public void onWritable() {}

    @Override
    public void onClosed() {}

    private void answerPing() {
        if (!isBarrierPending) {
            isBarrierPending = true;
            long startNanos = clock.read();
            barrierStartNanos = startNanos;
            runAfterRound(0, () -> {
                isBarrierPending = false;
                lastBarrierNanos = clock.read() - startNanos;
            });
        }
        var heartbeat = new Heartbeat(true, false, lastBarrierNanos, clock.read() - barrierStartNanos, UPTIME_NANOS);
        sink.sendFrame(FrameType.PONG, 0, heartbeat::writeTo);
    }

    private void orderFence(FenceRequest fence) {
        var reply = new FenceReply(fence.channelId(), fence.number(), true, Map.of());
        loop.addTask(0, () -> runAfterRound(0, () -> sink.sendFrame(FrameType.FENCED, 0, reply::writeTo)));
    }

    private void resumeSession(int streamId, Resumption resumption) {
        var session = new ModelSession();
        session.isResuming = true;
        sessions.put(streamId, session);
        long replayNanos = resumption.record().stream()
                .mapToLong(request -> ModelStatement.decodePacket(Unpooled.wrappedBuffer(request.packet()))
                        .getWorkNanos())
                .sum();
        Runnable lastStep = resumption.isProbe()
                ? () -> sink.sendFrame(FrameType.PROBED, streamId, body -> body.writeBoolean(true))
                : session::finishResumption;
        Runnable replay = replayNanos == 0 ? lastStep : () -> runAfterRound(replayNanos, lastStep);
        loop.addTask(RESUME_NANOS / 2, () -> runAfterRound(RESUME_NANOS / 2, replay));
    }

    private void receiveRequest(int streamId, ModelStatement statement) {
        ModelSession session = sessions.get(streamId);
        if (session == null) {
            return;
        }
        if (session.isResuming) {
            session.deferredRequest = () -> receiveRequest(streamId, statement);
            return;
        }
        Runnable responder = () -> sink.sendFrame(FrameType.RESPONSE, streamId, statement::writeResponse);
        long workNanos = statement.getWorkNanos();
        switch (statement) {
            case READ ->
                loop.addTask(
                        0,
                        () -> loop.awaitRound(false, () -> {
                            if (sessions.containsKey(streamId)) {
                                loop.addStart(workNanos, responder);
                            }
                        }));
            case BEGIN -> loop.addStart(workNanos, responder);
            case WRITE -> loop.addTask(workNanos, responder);
            case CLAIM, COMMIT ->
                loop.addTask(
                        workNanos / 2,
                        () -> loop.awaitRound(
                                statement == ModelStatement.COMMIT, () -> loop.addTask(workNanos / 2, responder)));
        }
    }

    private void runAfterRound(long workNanos, Runnable action) {
        loop.awaitRound(false, () -> loop.addTask(workNanos, action));
    }
}
