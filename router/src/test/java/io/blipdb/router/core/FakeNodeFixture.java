package io.blipdb.router.core;

import com.google.common.base.Ticker;
import io.blipdb.router.protocol.FenceReply;
import io.blipdb.router.protocol.FenceRequest;
import io.blipdb.router.protocol.Fields;
import io.blipdb.router.protocol.FrameListener;
import io.blipdb.router.protocol.FrameSink;
import io.blipdb.router.protocol.FrameType;
import io.blipdb.router.protocol.Heartbeat;
import io.blipdb.router.protocol.NodeAddress;
import io.blipdb.router.protocol.NodeDirectory;
import io.blipdb.router.protocol.Progress;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;

/** A router core with 600 sessions, and three fake nodes of which the first is in its zone. */
abstract class FakeNodeFixture {
    static final int SESSION_COUNT = 600;
    private static final Progress CHECKPOINT =
            new Progress(Progress.MOVABLE | Progress.CLEARS_RECORD, List.of(), Fields.NO_BYTES, Fields.NO_BYTES);

    final List<FakeNode> nodes = List.of(new FakeNode(), new FakeNode(), new FakeNode());
    private final List<RoutedSession> sessions = new ArrayList<>();
    private final Duration evictionTimeout;
    long nowNanos;
    int activeCount = SESSION_COUNT;
    private long lastChannelId;
    final RouterCore core = new RouterCore(
            new RouterCore.Options(
                    "own",
                    List.of(createAddress(0, "own"), createAddress(1, "b"), createAddress(2, "c")),
                    1,
                    SESSION_COUNT,
                    1 << 20,
                    NodeDirectory.DEFAULT_POOL),
            (address, listener) -> nodes.get(address.port()).acceptChannel(listener),
            new Ticker() {
                @Override
                public long read() {
                    return nowNanos;
                }
            },
            new SplittableRandom(1));

    FakeNodeFixture(Duration evictionTimeout) {
        this.evictionTimeout = evictionTimeout;
    }

    @BeforeEach
    void connectClients() {
        runFor(Duration.ofSeconds(6));
        for (int index = 0; index < SESSION_COUNT; index++) {
            sessions.add(core.acceptClient(new DiscardingClient()));
        }
        runFor(Duration.ofSeconds(5));
    }

    private static NodeAddress createAddress(int index, String zone) {
        return new NodeAddress("node" + index, zone, "host", index);
    }

    /** Each of the first {@code activeCount} sessions sends a request every 100 ms. */
    void runFor(Duration duration) {
        for (long tick = 0; tick < duration.dividedBy(RouterCore.TICK_INTERVAL); tick++) {
            nowNanos += RouterCore.TICK_INTERVAL.toNanos();
            core.onTick();
            for (int index = (int) (nowNanos / RouterCore.TICK_INTERVAL.toNanos() % 20);
                    index < Math.min(activeCount, sessions.size());
                    index += 20) {
                sessions.get(index).onInput(Unpooled.buffer(5).writeIntLE(1).writeByte(0));
            }
            nodes.forEach(FakeNode::deliverReplies);
        }
    }

    void pauseAndResume(List<FakeNode> pausedNodes, Duration duration) {
        pausedNodes.forEach(node -> node.isPaused = true);
        runFor(duration);
        pausedNodes.forEach(node -> node.isPaused = false);
    }

    int countSessions(int nodeIndex) {
        return core.getStatus().channels().stream()
                .filter(channel -> channel.nodeName().equals("node" + nodeIndex))
                .mapToInt(RouterStatus.ChannelStatus::sessionCount)
                .sum();
    }

    long getCount(RouterCounter counter) {
        return core.getStatus().counters().get(counter);
    }

    /** Answers every request with an empty response, and commits nothing. */
    final class FakeNode {
        private final Queue<Runnable> replies = new ArrayDeque<>();
        private final Queue<Runnable> heartbeats = new ArrayDeque<>();
        long barrierNanos = Duration.ofMillis(2).toNanos();
        long pendingBarrierNanos;
        long uptimeNanos = Duration.ofHours(1).toNanos();
        int resumptionCount;
        boolean isPaused;

        /** Like an event loop that has a queue of requests before the pings. */
        boolean delaysHeartbeats;

        FrameSink acceptChannel(FrameListener listener) {
            addReply(
                    listener,
                    FrameType.READY,
                    0,
                    body -> body.writeLong(++lastChannelId).writeLong(evictionTimeout.toNanos()));
            return new FrameSink() {
                @Override
                public void sendFrame(FrameType type, int streamId, Consumer<ByteBuf> bodyWriter) {
                    switch (type) {
                        case OPEN, INPUT -> addReply(listener, FrameType.RESPONSE, streamId, CHECKPOINT::writeTo);
                        case PING -> {
                            var heartbeat = new Heartbeat(true, false, barrierNanos, pendingBarrierNanos, uptimeNanos);
                            heartbeats.add(() -> listener.onFrame(FrameType.PONG, 0, encodeBody(heartbeat::writeTo)));
                        }
                        case FENCE -> {
                            FenceRequest fence = FenceRequest.readFrom(encodeBody(bodyWriter));
                            addReply(
                                    listener,
                                    FrameType.FENCED,
                                    0,
                                    new FenceReply(fence.channelId(), fence.number(), true, Map.of())::writeTo);
                        }
                        case RESUME -> resumptionCount++;
                        default -> {}
                    }
                }

                @Override
                public boolean isWritable() {
                    return true;
                }

                @Override
                public void close() {}
            };
        }

        void deliverReplies() {
            while (!isPaused && !replies.isEmpty()) {
                replies.remove().run();
            }
            while (!isPaused && !delaysHeartbeats && !heartbeats.isEmpty()) {
                heartbeats.remove().run();
            }
        }

        private void addReply(FrameListener listener, FrameType type, int streamId, Consumer<ByteBuf> bodyWriter) {
            replies.add(() -> listener.onFrame(type, streamId, encodeBody(bodyWriter)));
        }

        private static ByteBuf encodeBody(Consumer<ByteBuf> bodyWriter) {
            ByteBuf body = Unpooled.buffer();
            bodyWriter.accept(body);
            return body;
        }
    }
}
