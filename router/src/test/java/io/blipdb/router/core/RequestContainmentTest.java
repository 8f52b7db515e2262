package io.blipdb.router.core;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.blipdb.router.protocol.CommitOutcome;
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
import io.blipdb.router.protocol.Resumption;
import io.blipdb.router.protocol.StateEntry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither one request nor the moves of large sessions may take the cluster or the router down. */
class RequestContainmentTest {
    private static final int COM_QUERY = 0x03;
    private static final int COM_STMT_EXECUTE = 0x17;
    private static final int HIGH_WATER_MARK_BYTES = 1 << 20;
    private static final int VARIABLE_BYTES = 300_000;

    /** What happens to a node that receives the statement {@code fault}. */
    enum Fault {
        CRASH,
        STALL_AND_CRASH,
        EARLY_STALL_AND_CRASH,
        LONG_STALL_AND_CRASH,
        INTERMITTENT_STALL_AND_CRASH,
        PAUSE,
        RESET,
        REJECTING_CUT,
        GRACEFUL_STOP
    }

    private final List<FakeNode> nodes = new ArrayList<>();
    private final List<String> responses = new ArrayList<>();
    private final List<String> executedStatements = new ArrayList<>();
    private final List<FakeNode> faultedNodes = new ArrayList<>();
    private final Map<Long, Map<Integer, byte[]>> outcomesByChannelId = new HashMap<>();
    private Fault fault = Fault.CRASH;
    private int maxFaultCount = Integer.MAX_VALUE;
    private boolean commitsBeforeSecondFault;
    private boolean losesWholeZone;
    private boolean defersResponses;
    private long nowNanos;
    private long lastChannelId;
    private int maxQueuedBytes;
    private RouterCore core;
    private RoutedSession session;

    @ParameterizedTest
    @ValueSource(strings = {"aabbc", "aaaaa", "aaaab"})
    void requestFailsAfterItsSecondCrash(String zones) {
        startRouter(zones);

        execute("fault", "next");

        assertThat(responses).containsExactly("error 1213", "ok");
        assertThat(faultedNodes).hasSize(2);
        assertThat(faultedNodes.stream().map(node -> node.zone).distinct())
                .hasSize((int) zones.chars().distinct().limit(2).count());
    }

    @ParameterizedTest
    @EnumSource(names = {"STALL_AND_CRASH", "EARLY_STALL_AND_CRASH", "LONG_STALL_AND_CRASH"})
    void crashCountsAfterTheRequestHasLeftTheStalledNode(Fault stall) {
        fault = stall;
        startRouter("aabbc");

        execute("fault");

        assertThat(responses).containsExactly("error 1213");
        assertThat(faultedNodes).hasSize(2);
    }

    @ParameterizedTest
    @EnumSource(names = {"STALL_AND_CRASH", "INTERMITTENT_STALL_AND_CRASH"})
    void probedTransactionTakesOnlyTwoNodes(Fault stall) {
        fault = stall;
        startRouter("aaaaaabc");

        execute("write", "fault");

        assertThat(responses).containsExactly("ok", "error 1213");
        assertThat(faultedNodes).hasSize(2);
    }

    @Test
    void failedRequestRollsItsTransactionBack() {
        startRouter("aabbc");

        execute("write", "fault", "next");

        assertThat(responses).containsExactly("ok", "error 1213", "ok");
        assertThat(executedStatements).containsExactly("write", "ROLLBACK AND NO CHAIN NO RELEASE", "next");
    }

    @Test
    void failedExecutionOfAPreparedStatementClosesItsSession() {
        startRouter("aabbc");

        sendRequest(session, COM_STMT_EXECUTE, "fault");
        runFor(Duration.ofSeconds(1));

        assertThat(responses).containsExactly("error 1213", "closed");
    }

    @Test
    void commitBeforeTheSecondCrashIsReported() {
        commitsBeforeSecondFault = true;
        startRouter("aabbc");

        execute("fault");

        assertThat(responses).containsExactly("ok");
        assertThat(executedStatements).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"PAUSE", "RESET", "REJECTING_CUT", "GRACEFUL_STOP"})
    void otherFaultsCauseNoError(Fault otherFault) {
        fault = otherFault;
        maxFaultCount = 3;
        startRouter("aabbc");

        execute("fault");

        assertThat(responses).containsExactly("ok");
        assertThat(faultedNodes).hasSize(3);
    }

    @Test
    void nodeThatARequestHasVisitedTwiceCountsOnce() {
        fault = Fault.PAUSE;
        maxFaultCount = 3;
        startRouter("ab");
        sendRequest(session, COM_QUERY, "fault");
        runFor(Duration.ofSeconds(1));
        faultedNodes.getLast().silenceEndNanos += Duration.ofSeconds(4).toNanos();
        fault = Fault.CRASH;

        runFor(Duration.ofSeconds(10));

        assertThat(faultedNodes).hasSize(3).endsWith(faultedNodes.getFirst());
        assertThat(responses).containsExactly("ok");
    }

    @Test
    void lossOfAZoneCausesNoError() {
        losesWholeZone = true;
        startRouter("aaab");
        // The request can only move within its zone, whose nodes end one after the other.
        nodes.getLast().silenceEndNanos = nowNanos + Duration.ofSeconds(2).toNanos();
        runFor(Duration.ofSeconds(1));

        execute("fault");

        assertThat(faultedNodes).hasSize(3);
        assertThat(responses).containsExactly("ok");
    }

    @ParameterizedTest
    @CsvSource({"0, next", "30, next", "60, next", "0, write", "30, write", "60, write"})
    void blipOfAZoneDelaysNoRequestForLong(int skewMillis, String firstStatement) {
        startRouter("aabbc");
        List<RoutedSession> sessions = openSessions();
        sessions.forEach(client -> sendRequest(client, COM_QUERY, firstStatement));
        runFor(Duration.ofSeconds(1));

        pauseZoneUnderRequests(sessions, skewMillis);
        runFor(Duration.ofMillis(200));

        assertThat(responses).hasSize(2 * sessions.size()).containsOnly("ok");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30, 60, 90})
    void lossOfAStalledZoneCausesNoError(int skewMillis) {
        startRouter("aabbc");
        List<RoutedSession> sessions = openSessions();
        defersResponses = true;

        pauseZoneUnderRequests(sessions, skewMillis);
        runFor(Duration.ofSeconds(3));
        nodes.subList(0, 2).forEach(FakeNode::crash);
        runFor(Duration.ofSeconds(1));
        defersResponses = false;
        nodes.subList(2, 5).forEach(FakeNode::resetConnections);
        runFor(Duration.ofSeconds(2));

        assertThat(responses).hasSize(sessions.size()).containsOnly("ok");
    }

    @Test
    void movesOfLargeSessionsWaitForTheirChannel() {
        startRouter("abc");
        List<RoutedSession> sessions = openSessions();
        sessions.forEach(large -> sendRequest(large, COM_QUERY, "set"));
        runFor(Duration.ofSeconds(1));

        nodes.getFirst().crash();
        sessions.forEach(large -> sendRequest(large, COM_QUERY, "next"));
        runFor(Duration.ofSeconds(1));

        assertThat(responses).hasSize(2 * sessions.size()).containsOnly("ok");
        assertThat(maxQueuedBytes).isBetween(VARIABLE_BYTES, HIGH_WATER_MARK_BYTES + 2 * VARIABLE_BYTES);
    }

    /** Each character of {@code zones} is the zone of one node. */
    private void startRouter(String zones) {
        zones.chars().forEach(zone -> nodes.add(new FakeNode(Character.toString(zone))));
        List<NodeAddress> addresses = IntStream.range(0, nodes.size())
                .mapToObj(index -> new NodeAddress("node" + index, nodes.get(index).zone, "host", index))
                .toList();
        core = new RouterCore(
                new RouterCore.Options("a", addresses, 1, 1000, 1 << 30, NodeDirectory.DEFAULT_POOL),
                (address, listener) -> nodes.get(address.port()).acceptChannel(listener),
                new Ticker() {
                    @Override
                    public long read() {
                        return nowNanos;
                    }
                },
                new SplittableRandom(1));
        runFor(Duration.ofSeconds(6));
        session = core.acceptClient(new RecordingClient());
        runFor(Duration.ofSeconds(1));
    }

    private List<RoutedSession> openSessions() {
        List<RoutedSession> sessions = IntStream.range(0, 90)
                .mapToObj(_ -> core.acceptClient(new RecordingClient()))
                .toList();
        runFor(Duration.ofSeconds(1));
        return sessions;
    }

    /** Pauses node 0, and node 1 after {@code skewMillis}, while one request of each session arrives within 90 ms. */
    private void pauseZoneUnderRequests(List<RoutedSession> sessions, int skewMillis) {
        for (int elapsedMillis = 0; elapsedMillis <= sessions.size(); elapsedMillis += 5) {
            nodes.get(0).silenceEndNanos = Long.MAX_VALUE;
            nodes.get(1).silenceEndNanos = elapsedMillis < skewMillis ? 0 : Long.MAX_VALUE;
            sessions.stream().skip(elapsedMillis).limit(5).forEach(client -> sendRequest(client, COM_QUERY, "next"));
            runFor(RouterCore.TICK_INTERVAL);
        }
    }

    private void execute(String... statements) {
        for (String statement : statements) {
            sendRequest(session, COM_QUERY, statement);
            runFor(Duration.ofSeconds(8));
        }
    }

    private static void sendRequest(RoutedSession target, int command, String text) {
        target.onInput(Unpooled.buffer()
                .writeIntLE(1 + text.length())
                .writeByte(command)
                .writeBytes(text.getBytes(US_ASCII)));
    }

    private void runFor(Duration duration) {
        for (long tick = 0; tick < duration.dividedBy(RouterCore.TICK_INTERVAL); tick++) {
            nowNanos += RouterCore.TICK_INTERVAL.toNanos();
            core.onTick();
            nodes.forEach(FakeNode::deliverEvents);
        }
    }

    private static ByteBuf encodeBody(Consumer<ByteBuf> bodyWriter) {
        ByteBuf body = Unpooled.buffer();
        bodyWriter.accept(body);
        return body;
    }

    private static Progress createProgress(String statement) {
        int flags = Progress.MOVABLE
                | (statement.equals("write")
                        ? Progress.RECORDS_REQUEST | Progress.CAN_PROBE_WRITES
                        : Progress.CLEARS_RECORD);
        List<StateEntry> changes =
                statement.equals("set") ? List.of(new StateEntry(1, new byte[VARIABLE_BYTES])) : List.of();
        return new Progress(flags, changes, Fields.NO_BYTES, Fields.NO_BYTES);
    }

    private final class RecordingClient extends DiscardingClient {
        @Override
        public void writeOutput(ByteBuf bytes) {
            responses.add(RouterError.isErrorPacket(bytes) ? "error " + bytes.getUnsignedShortLE(5) : "ok");
        }

        @Override
        public void close() {
            responses.add("closed");
        }
    }

    private final class FakeNode {
        private final String zone;
        private final List<FakeChannel> channels = new ArrayList<>();
        private final Queue<Runnable> replies = new ArrayDeque<>();

        /** What the kernel sends, even while the process is stalled. */
        private final Queue<Runnable> socketEvents = new ArrayDeque<>();

        private long stallStartNanos = Long.MAX_VALUE;
        private long silenceEndNanos;
        private long refusalEndNanos;
        private long crashNanos = Long.MAX_VALUE;
        private boolean isDraining;

        FakeNode(String zone) {
            this.zone = zone;
        }

        FrameSink acceptChannel(FrameListener listener) {
            var channel = new FakeChannel(this, listener);
            if (nowNanos < refusalEndNanos) {
                socketEvents.add(listener::onClosed);
            } else {
                channels.add(channel);
                socketEvents.add(listener::onAccepted);
                replies.add(listener::onConnected);
                channel.reply(
                        FrameType.READY,
                        0,
                        body -> body.writeLong(channel.id)
                                .writeLong(Duration.ofSeconds(10).toNanos()));
            }
            return channel;
        }

        void deliverEvents() {
            if (nowNanos >= crashNanos) {
                crash();
            }
            channels.forEach(channel -> channel.queuedBytes = 0);
            while (!socketEvents.isEmpty()) {
                socketEvents.remove().run();
            }
            while (nowNanos >= silenceEndNanos && nowNanos < stallStartNanos && !replies.isEmpty()) {
                replies.remove().run();
            }
        }

        void crash() {
            refusalEndNanos = Long.MAX_VALUE;
            resetConnections();
        }

        void resetConnections() {
            channels.forEach(channel -> socketEvents.add(channel.listener::onClosed));
            channels.clear();
            replies.clear();
        }

        void startFault() {
            faultedNodes.add(this);

            switch (fault) {
                case CRASH -> crash();
                case STALL_AND_CRASH -> stallAndCrash(200, 450);
                case EARLY_STALL_AND_CRASH -> stallAndCrash(100, 900);
                // The router has replaced the silent channel by then.
                case LONG_STALL_AND_CRASH -> stallAndCrash(1500, 2800);
                case INTERMITTENT_STALL_AND_CRASH -> {
                    silenceEndNanos = computeDeadlineNanos(300);
                    stallAndCrash(450, 900);
                }
                case PAUSE -> silenceEndNanos = computeDeadlineNanos(3000);
                case RESET -> resetConnections();
                case REJECTING_CUT -> {
                    silenceEndNanos = computeDeadlineNanos(3000);
                    refusalEndNanos = silenceEndNanos;
                }
                case GRACEFUL_STOP -> {
                    isDraining = true;
                    crashNanos = computeDeadlineNanos(500);
                }
            }
        }

        private void stallAndCrash(long stallDelayMillis, long crashDelayMillis) {
            stallStartNanos = computeDeadlineNanos(stallDelayMillis);
            crashNanos = computeDeadlineNanos(crashDelayMillis);
        }

        private long computeDeadlineNanos(long delayMillis) {
            return nowNanos + Duration.ofMillis(delayMillis).toNanos();
        }
    }

    private final class FakeChannel implements FrameSink {
        private final long id = ++lastChannelId;
        private final FakeNode node;
        private final FrameListener listener;
        private int queuedBytes;

        FakeChannel(FakeNode node, FrameListener listener) {
            this.node = node;
            this.listener = listener;
        }

        @Override
        public void sendFrame(FrameType type, int streamId, Consumer<ByteBuf> bodyWriter) {
            ByteBuf body = encodeBody(bodyWriter);
            queuedBytes += body.readableBytes();
            maxQueuedBytes = Math.max(maxQueuedBytes, queuedBytes);
            switch (type) {
                case OPEN -> reply(FrameType.RESPONSE, streamId, createProgress("")::writeTo);
                case INPUT -> executeStatement(streamId, body.skipBytes(5).toString(US_ASCII));
                case RESUME -> {
                    if (Resumption.readFrom(body).isProbe()) {
                        reply(FrameType.PROBED, streamId, result -> result.writeBoolean(true));
                    }
                }
                case PING ->
                    reply(
                            FrameType.PONG,
                            0,
                            new Heartbeat(
                                    true,
                                    node.isDraining,
                                    2_000_000,
                                    0,
                                    Duration.ofHours(1).toNanos())::writeTo);
                case FENCE -> {
                    FenceRequest fence = FenceRequest.readFrom(body);
                    Map<Integer, byte[]> outcomes = outcomesByChannelId.getOrDefault(fence.channelId(), Map.of());
                    reply(
                            FrameType.FENCED,
                            0,
                            new FenceReply(fence.channelId(), fence.number(), true, outcomes)::writeTo);
                }
                default -> {}
            }
        }

        @Override
        public boolean isWritable() {
            return queuedBytes < HIGH_WATER_MARK_BYTES;
        }

        @Override
        public void close() {
            node.channels.remove(this);
        }

        private void executeStatement(int streamId, String statement) {
            if (!node.channels.contains(this)) {
                return;
            }
            boolean isExposed = !losesWholeZone || node.zone.equals("a");
            if (statement.equals("fault") && isExposed && faultedNodes.size() < maxFaultCount) {
                if (commitsBeforeSecondFault && faultedNodes.size() == 1) {
                    var outcome = new CommitOutcome(0, createProgress(statement), new byte[1]);
                    outcomesByChannelId.put(id, Map.of(streamId, outcome.encode()));
                }
                node.startFault();
            } else if (!defersResponses) {
                executedStatements.add(statement);
                reply(FrameType.RESPONSE, streamId, body -> {
                    createProgress(statement).writeTo(body);
                    body.writeByte(0);
                });
            }
        }

        private void reply(FrameType type, int streamId, Consumer<ByteBuf> bodyWriter) {
            if (node.channels.contains(this)) {
                node.replies.add(() -> listener.onFrame(type, streamId, encodeBody(bodyWriter)));
            }
        }
    }
}
