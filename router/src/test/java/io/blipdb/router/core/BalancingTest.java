package io.blipdb.router.core;

import static org.assertj.core.api.Assertions.assertThat;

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
import org.junit.jupiter.api.Test;

/** A router core with 600 active sessions, and three fake nodes of which the first is in its zone. */
class BalancingTest {
    private static final int SESSION_COUNT = 600;
    private static final Progress CHECKPOINT =
            new Progress(Progress.MOVABLE | Progress.CLEARS_RECORD, List.of(), Fields.NO_BYTES, Fields.NO_BYTES);

    private final List<FakeNode> nodes = List.of(new FakeNode(), new FakeNode(), new FakeNode());
    private final List<RoutedSession> sessions = new ArrayList<>();
    private long nowNanos;
    private long lastChannelId;
    private final RouterCore core = new RouterCore(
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

    @BeforeEach
    void connectClients() {
        runFor(Duration.ofSeconds(6));
        for (int index = 0; index < SESSION_COUNT; index++) {
            sessions.add(core.acceptClient(new DiscardingClient()));
        }
        runFor(Duration.ofSeconds(5));
    }

    @Test
    void ownZoneGetsTwiceTheLoadAndASteadyLoadStaysWhereItIs() {
        long moveCount = getCount(RouterCounter.BALANCING_MOVES);
        runFor(Duration.ofSeconds(10));

        assertThat(countSessions(0)).isBetween(250, 350);
        assertThat(getCount(RouterCounter.BALANCING_MOVES) - moveCount).isLessThan(SESSION_COUNT / 20);
    }

    @Test
    void slowNodeLosesNearlyAllSessionsWithoutAFailover() {
        nodes.get(1).barrierNanos = Duration.ofMillis(30).toNanos();
        runFor(Duration.ofSeconds(10));

        assertThat(countSessions(1)).isLessThan(SESSION_COUNT / 100);
        assertThat(getCount(RouterCounter.FAILOVER_MOVES)).isZero();
    }

    @Test
    void silentNodeLosesItsSessionsAtOnceAndRegainsThemGradually() {
        nodes.get(1).isPaused = true;
        runFor(Duration.ofMillis(30));
        assertThat(countSessions(1)).isPositive();
        runFor(Duration.ofMillis(50));
        assertThat(countSessions(1)).isZero();

        runFor(Duration.ofSeconds(3));
        nodes.get(1).isPaused = false;
        runFor(Duration.ofSeconds(1));
        assertThat(countSessions(1)).isLessThan(30);
        runFor(Duration.ofSeconds(30));
        assertThat(countSessions(1)).isGreaterThan(60);
    }

    @Test
    void pauseOfAllNodesOrOfTheRouterMovesNothing() {
        nodes.forEach(node -> node.isPaused = true);
        runFor(Duration.ofMillis(900));
        nodes.forEach(node -> node.isPaused = false);
        runFor(Duration.ofSeconds(1));
        nowNanos += Duration.ofMinutes(5).toNanos();
        runFor(Duration.ofSeconds(1));

        assertThat(getCount(RouterCounter.FAILOVER_MOVES)).isZero();
        assertThat(getCount(RouterCounter.LOST_SESSIONS)).isZero();
    }

    @Test
    void burstThatAllNodesFinishAtDifferentTimesMovesNothing() {
        nodes.forEach(node -> node.isPaused = true);
        runFor(Duration.ofMillis(100));
        for (FakeNode node : nodes) {
            runFor(Duration.ofMillis(70));
            node.isPaused = false;
        }
        runFor(Duration.ofSeconds(8));
        assertThat(getCount(RouterCounter.FAILOVER_MOVES)).isZero();

        nodes.get(1).isPaused = true;
        runFor(Duration.ofMillis(80));
        assertThat(countSessions(1)).as("the burst is forgotten").isZero();
    }

    @Test
    void burstDoesNotDelayTheFailoverOfANodeThatHasFinishedIt() {
        pauseAndResume(nodes, Duration.ofMillis(300));
        runFor(Duration.ofMillis(20));

        nodes.get(1).isPaused = true;
        runFor(Duration.ofMillis(150));

        assertThat(countSessions(1)).isZero();
    }

    /** The sessions of a lost zone cause such a burst on the other nodes. */
    @Test
    void silentNodeStaysUnhealthyDuringABurstOfTheOthers() {
        nodes.get(1).isPaused = true;
        runFor(Duration.ofMillis(80));

        pauseAndResume(List.of(nodes.get(0), nodes.get(2)), Duration.ofMillis(150));

        assertThat(core.getStatus().channels().get(1).isHealthy()).isFalse();
        assertThat(countSessions(1)).isZero();
    }

    @Test
    void nodeWithoutBarriersStaysUnhealthyWhileThoseOfTheOthersAreSlow() {
        nodes.get(1).pendingBarrierNanos = Duration.ofMillis(150).toNanos();
        runFor(Duration.ofMillis(50));

        nodes.get(0).pendingBarrierNanos = Duration.ofMillis(120).toNanos();
        nodes.get(2).pendingBarrierNanos = Duration.ofMillis(120).toNanos();
        runFor(Duration.ofMillis(50));

        assertThat(core.getStatus().channels().get(1).isHealthy()).isFalse();
        assertThat(countSessions(1)).isZero();
    }

    @Test
    void stallsOfOneNodeDoNotDelayTheFailoverOfAnother() {
        nodes.get(2).isPaused = true;
        runFor(Duration.ofMillis(300));
        nodes.get(2).isPaused = false;
        runFor(Duration.ofMillis(50));

        nodes.get(1).isPaused = true;
        runFor(Duration.ofMillis(80));

        assertThat(countSessions(1)).isZero();
    }

    @Test
    void coldNodeGetsLittleLoad() {
        nodes.get(1).uptimeNanos = Duration.ofSeconds(3).toNanos();
        runFor(Duration.ofSeconds(10));

        assertThat(countSessions(1)).isBetween(1, SESSION_COUNT / 20);
    }

    private static NodeAddress createAddress(int index, String zone) {
        return new NodeAddress("node" + index, zone, "host", index);
    }

    /** Each session sends a request every 100 ms. */
    private void runFor(Duration duration) {
        for (long tick = 0; tick < duration.dividedBy(RouterCore.TICK_INTERVAL); tick++) {
            nowNanos += RouterCore.TICK_INTERVAL.toNanos();
            core.onTick();
            for (int index = (int) (nowNanos / RouterCore.TICK_INTERVAL.toNanos() % 20);
                    index < sessions.size();
                    index += 20) {
                sessions.get(index).onInput(Unpooled.buffer(5).writeIntLE(1).writeByte(0));
            }
            nodes.forEach(FakeNode::deliverReplies);
        }
    }

    private void pauseAndResume(List<FakeNode> pausedNodes, Duration duration) {
        pausedNodes.forEach(node -> node.isPaused = true);
        runFor(duration);
        pausedNodes.forEach(node -> node.isPaused = false);
    }

    private int countSessions(int nodeIndex) {
        return core.getStatus().channels().stream()
                .filter(channel -> channel.nodeName().equals("node" + nodeIndex))
                .mapToInt(RouterStatus.ChannelStatus::sessionCount)
                .sum();
    }

    private long getCount(RouterCounter counter) {
        return core.getStatus().counters().get(counter);
    }

    /** Answers every request with an empty response, and commits nothing. */
    private final class FakeNode {
        private final Queue<Runnable> replies = new ArrayDeque<>();
        private long barrierNanos = Duration.ofMillis(2).toNanos();
        private long pendingBarrierNanos;
        private long uptimeNanos = Duration.ofHours(1).toNanos();
        private boolean isPaused;

        FrameSink acceptChannel(FrameListener listener) {
            addReply(
                    listener,
                    FrameType.READY,
                    0,
                    body -> body.writeLong(++lastChannelId).writeLong(0));
            return new FrameSink() {
                @Override
                public void sendFrame(FrameType type, int streamId, Consumer<ByteBuf> bodyWriter) {
                    switch (type) {
                        case OPEN, INPUT -> addReply(listener, FrameType.RESPONSE, streamId, CHECKPOINT::writeTo);
                        case PING ->
                            addReply(
                                    listener,
                                    FrameType.PONG,
                                    0,
                                    new Heartbeat(true, false, barrierNanos, pendingBarrierNanos, uptimeNanos)
                                            ::writeTo);
                        case FENCE -> {
                            FenceRequest fence = FenceRequest.readFrom(encodeBody(bodyWriter));
                            addReply(
                                    listener,
                                    FrameType.FENCED,
                                    0,
                                    new FenceReply(fence.channelId(), fence.number(), true, Map.of())::writeTo);
                        }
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
