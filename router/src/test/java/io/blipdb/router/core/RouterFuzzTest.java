package io.blipdb.router.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Ticker;
import io.blipdb.router.protocol.CommitOutcome;
import io.blipdb.router.protocol.FenceReply;
import io.blipdb.router.protocol.FenceRequest;
import io.blipdb.router.protocol.Fields;
import io.blipdb.router.protocol.FrameCodec;
import io.blipdb.router.protocol.FrameListener;
import io.blipdb.router.protocol.FrameSink;
import io.blipdb.router.protocol.FrameType;
import io.blipdb.router.protocol.Heartbeat;
import io.blipdb.router.protocol.NodeAddress;
import io.blipdb.router.protocol.NodeDirectory;
import io.blipdb.router.protocol.Progress;
import io.blipdb.router.protocol.StateEntry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Clients send random packets, and nodes answer with random and mutated frames. Only a channel may fail from that. */
class RouterFuzzTest extends Ticker {
    private static final long MEMORY_LIMIT_BYTES = 1 << 20;
    private static final List<NodeAddress> NODES =
            List.of(new NodeAddress("a", "zone", "host", 1), new NodeAddress("b", "zone", "host", 2));

    private final Random random = new Random(1);
    private final Queue<Runnable> events = new ArrayDeque<>();
    private final List<RoutedSession> sessions = new ArrayList<>();
    private final RouterCore core = new RouterCore(
            new RouterCore.Options("zone", NODES, 1, 100, MEMORY_LIMIT_BYTES, NodeDirectory.DEFAULT_POOL),
            (_, listener) -> new FuzzingNode(listener),
            this,
            random);
    private long nowNanos;
    private int refusedFrameCount;

    @Test
    void onlyTheChannelOfAMalformedFrameFailsAndAllMemoryIsReturned() {
        List<ByteBuf> inputs = new ArrayList<>();
        for (int index = 0; index < 50_000; index++) {
            if (sessions.size() < 10) {
                sessions.add(core.acceptClient(new DiscardingClient()));
            }
            inputs.add(createClientInput());
            sessions.get(random.nextInt(sessions.size())).onInput(inputs.getLast());
            if (random.nextInt(5) == 0) {
                sessions.removeFirst().onClientClosed();
            }
            for (int count = random.nextInt(12); count > 0 && !events.isEmpty(); count--) {
                events.remove().run();
            }
            nowNanos += RouterCore.TICK_INTERVAL.toNanos();
            core.onTick();
        }
        sessions.forEach(RoutedSession::onClientClosed);

        RouterStatus status = core.getStatus();
        assertThat(status.sessionCount()).isZero();
        assertThat(status.heldBytes()).isZero();
        assertThat(inputs).allMatch(input -> input.refCnt() == 0);
        assertThat(refusedFrameCount).isGreaterThan(100);
        assertThat(status.counters().get(RouterCounter.RECOVERED_COMMITS)).isPositive();
    }

    @Override
    public long read() {
        return nowNanos;
    }

    private ByteBuf createClientInput() {
        int payloadBytes = random.nextInt(20);
        int declaredBytes = random.nextInt(20) == 0 ? random.nextInt(1 << 24) | random.nextInt(-1, 1) : payloadBytes;
        return Unpooled.buffer().writeMediumLE(declaredBytes).writeByte(0).writeZero(payloadBytes);
    }

    private Progress createProgress() {
        return new Progress(
                random.nextInt(64) | (random.nextInt(8) == 0 ? 0 : Progress.MOVABLE),
                List.of(new StateEntry(random.nextInt(3), new byte[random.nextInt(3)])),
                new byte[2],
                new byte[2]);
    }

    private final class FuzzingNode implements FrameSink {
        private final FrameListener listener;
        private boolean isClosed;

        FuzzingNode(FrameListener listener) {
            this.listener = listener;
            queueFrame(
                    FrameType.READY,
                    0,
                    body -> body.writeLong(random.nextLong() | 1).writeLong(0));
            queueFrame(FrameType.MEMBERS, 0, body -> Fields.writeList(body, NODES, NodeAddress::writeTo));
        }

        @Override
        public void sendFrame(FrameType type, int streamId, Consumer<ByteBuf> bodyWriter) {
            ByteBuf body = Unpooled.buffer();
            bodyWriter.accept(body);
            switch (type) {
                case PING ->
                    queueFrame(FrameType.PONG, 0, new Heartbeat(random.nextInt(20) > 0, false, 0, 0, 0)::writeTo);
                case FENCE -> answerFence(FenceRequest.readFrom(body));
                default ->
                    queueFrame(
                            random.nextInt(10) > 0
                                    ? FrameType.RESPONSE
                                    : FrameType.values()[random.nextInt(FrameType.values().length)],
                            streamId,
                            createProgress()::writeTo);
            }
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void close() {
            if (!isClosed) {
                isClosed = true;
                events.add(listener::onClosed);
            }
        }

        private void answerFence(FenceRequest request) {
            byte[] outcome = new CommitOutcome(random.nextInt(3), createProgress(), new byte[1]).encode();
            Map<Integer, byte[]> outcomes = request.awaitedStreamIds().isEmpty()
                    ? Map.of()
                    : Map.of(request.awaitedStreamIds().getFirst(), outcome);
            queueFrame(
                    FrameType.FENCED,
                    0,
                    new FenceReply(request.channelId(), request.number(), true, outcomes)::writeTo);
        }

        private void queueFrame(FrameType type, int streamId, Consumer<ByteBuf> bodyWriter) {
            ByteBuf frame = Unpooled.buffer();
            FrameCodec.writeFrame(frame, type, streamId, bodyWriter);
            if (random.nextInt(50) == 0) {
                frame.setByte(random.nextInt(frame.readableBytes()), random.nextInt());
            }
            events.add(() -> deliverFrame(frame));
        }

        private void deliverFrame(ByteBuf frame) {
            Throwable failure = isClosed ? null : catchThrowable(() -> FrameCodec.readFrame(frame, listener));
            if (failure != null) {
                assertThat(failure).isInstanceOfAny(IllegalArgumentException.class, IndexOutOfBoundsException.class);
                refusedFrameCount++;
                close();
            }
        }
    }
}
