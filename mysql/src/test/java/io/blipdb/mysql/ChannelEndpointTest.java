package io.blipdb.mysql;

import static io.blipdb.mysql.TestRouter.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.reflect.Reflection;
import io.blipdb.replication.node.StandaloneReplica;
import io.blipdb.router.protocol.CommitOutcome;
import io.blipdb.router.protocol.FenceReply;
import io.blipdb.router.protocol.FenceRequest;
import io.blipdb.router.protocol.FrameType;
import io.blipdb.router.protocol.Progress;
import io.blipdb.router.protocol.Resumption;
import io.blipdb.router.protocol.Resumption.RecordedRequest;
import io.blipdb.router.protocol.StateEntry;
import io.blipdb.sql.executor.write.delta.RowDeltaEvaluator;
import io.blipdb.sql.session.SqlEngine;
import io.blipdb.sql.session.SqlEngineOptions;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The node's end of a channel, with a router that is late, defective or not the session's own. */
@Timeout(120)
class ChannelEndpointTest {
    private static final int COM_QUERY = 0x03;
    private static final int COM_STMT_PREPARE = 0x16;

    /** A statement of this size runs on a worker thread. */
    private static final String WORKER_PADDING = " ".repeat(100_000);

    private final StandaloneReplica replica = StandaloneReplica.open(new RowDeltaEvaluator());
    private final EventLoop eventLoop = new DefaultEventLoop();
    private final SqlEngine engine;
    private final ServerResources resources;
    private final LoopConnections loop;
    private final RawChannel channel;

    ChannelEndpointTest(@TempDir Path directory) throws Exception {
        engine = new SqlEngine(
                replica.getTransactionManager(),
                new SqlEngineOptions("node", "", 2, Duration.ofMinutes(1), directory),
                Map::of);
        var options = new MySqlServerOptions(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1, 1000, null, false, null);
        try (MySqlServer server = MySqlServer.start(engine, options);
                JdbcClient root = new JdbcClient(server.getPort(), "?allowMultiQueries=true", "root", "")) {
            root.execute("""
                    CREATE DATABASE test; CREATE TABLE test.t (id INT PRIMARY KEY);
                    CREATE USER guest; GRANT ALL ON test.* TO guest""");
        }
        resources = new ServerResources(engine, options);
        loop = new LoopConnections(eventLoop, resources);
        channel = openChannel("app1");
    }

    @AfterEach
    void stopNode() {
        channel.close();
        eventLoop.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
        resources.handshakeExecutor().shutdown();
        engine.close();
        replica.close();
    }

    @Test
    void sessionResumesOnlyUnchangedAndForItsOwnRouter() throws Exception {
        Progress login = channel.logIn(1);
        byte[] settings = login.changes().getFirst().value();

        assertThat(isResumed(openChannel("app2"), 1, login.status(), settings)).isFalse();
        for (int index = 0; index < settings.length; index++) {
            byte[] changed = settings.clone();
            changed[index] ^= 1;
            assertThat(isResumed(channel, 2 + index, login.status(), changed)).isFalse();
        }
        assertThat(isResumed(channel, 2 + settings.length, login.status(), new byte[0]))
                .isFalse();
        assertThat(isResumed(openChannel("app1"), 1, login.status(), settings)).isTrue();
    }

    @Test
    void greetingIsRepeatedOnlyForAnUnchangedTicketOfTheSameRouter() throws Exception {
        channel.openStream(1, new byte[0]);
        byte[] ticket = ByteBufUtil.getBytes(channel.readFrame(FrameType.TICKET).body());
        ByteBuf greeting = channel.readFrame(FrameType.OUTPUT).body();
        byte[] settings = openChannel("app1").logIn(1).changes().getFirst().value();
        byte[] changed = ticket.clone();
        changed[changed.length / 2] ^= 1;

        assertThat(repeatGreeting("app1", ticket).body()).isEqualTo(greeting);
        assertThat(List.of(
                        repeatGreeting("app2", ticket),
                        repeatGreeting("app1", changed),
                        repeatGreeting("app1", settings)))
                .allMatch(frame -> frame.type() == FrameType.CLOSE);
    }

    /** The request would otherwise never end, and keep its locks. */
    @Test
    void failedContinuationClosesItsConnection() throws Exception {
        var closeCount = new AtomicInteger();
        Transport transport = Reflection.newProxy(Transport.class, (_, method, _) -> switch (method.getName()) {
            case "getEventLoop" -> eventLoop;
            case "close" -> closeCount.incrementAndGet();
            default -> null;
        });
        ConnectionOutput output = eventLoop
                .submit(() -> new Connection(transport, loop, 0).getOutput())
                .get();
        Runnable continuation = () -> {
            throw new IllegalStateException("The continuation has a bug");
        };

        output.runOnEventLoop(continuation);
        eventLoop.execute(() -> output.runOnEventLoop(continuation));
        output.submitTask(continuation);

        assertThat(eventLoop.submit(closeCount::get).get()).isEqualTo(3);
    }

    /** The node closes the statements of an abandoned stream at once, while its worker may still reach the commit. */
    @Test
    void outcomeOfAnAbandonedStreamNeverClosesItsStatements() throws Exception {
        Random random = new Random(1);
        for (int streamId = 1; streamId <= 200; streamId++) {
            channel.logIn(streamId);
            channel.executeRequest(streamId, RawClient.encodeCommand(COM_STMT_PREPARE, "DO 1"));
            channel.deliverPayload(
                    streamId,
                    RawClient.encodeCommand(COM_QUERY, "INSERT INTO t VALUES (" + streamId + WORKER_PADDING + ")"));
            for (long endNanos = System.nanoTime() + random.nextInt(500_000); System.nanoTime() < endNanos; ) {
                Thread.onSpinWait();
            }
            channel.deliverFrame(FrameType.ABANDON, streamId, _ -> {});
            waitUntil(() -> "0".equals(engine.getStatusVariables().get("Threads_connected")));

            var fence = new FenceRequest(channel.getId(), streamId, streamId, List.of(), List.of(streamId));
            channel.deliverFrame(FrameType.FENCE, 0, fence::writeTo);

            assertThat(FenceReply.readFrom(channel.readFrame(FrameType.FENCED).body())
                            .outcomeByStreamId()
                            .values())
                    .allSatisfy(outcome -> assertThat(
                                    CommitOutcome.decode(outcome).progress().changes())
                            .isEmpty());
        }
    }

    @Test
    void mutatedFramesAreRefusedAndLeaveNothingBehind() throws Exception {
        Progress login = channel.logIn(1);
        Progress prepared =
                channel.executeRequest(1, RawClient.encodeCommand(COM_STMT_PREPARE, "INSERT INTO t VALUES (1)"));
        byte[] begin = RawClient.encodeCommand(COM_QUERY, "BEGIN");
        byte[] execute = HexFormat.of().parseHex("17" + "01000000" + "0001000000");
        var recordedBegin = new RecordedRequest(
                RawClient.encodePacket(begin), channel.executeRequest(1, begin).additions());
        Progress executed = channel.executeRequest(1, execute);
        channel.deliverFrame(FrameType.CLOSE, 1, _ -> {});
        ByteBuf resumption = Unpooled.buffer();
        new Resumption(
                        false,
                        1,
                        Stream.concat(login.changes().stream(), prepared.changes().stream())
                                .toList(),
                        executed.status(),
                        List.of(
                                recordedBegin,
                                new RecordedRequest(RawClient.encodePacket(execute), executed.additions())))
                .writeTo(resumption);
        Random random = new Random(1);

        for (int index = 0; index < 3000; index++) {
            ByteBuf mutated = resumption.copy();
            for (int count = random.nextInt(4); count > 0; count--) {
                mutated.setByte(random.nextInt(mutated.readableBytes()), random.nextInt(-2, 130));
            }
            FrameType type = random.nextBoolean()
                    ? FrameType.RESUME
                    : FrameType.values()[random.nextInt(FrameType.values().length)];
            int streamId = index / 2;
            Throwable failure =
                    catchThrowable(() -> channel.deliverFrame(type, streamId, body -> body.writeBytes(mutated)));
            if (failure != null) {
                assertThat(failure).isInstanceOfAny(IllegalArgumentException.class, IndexOutOfBoundsException.class);
            }
        }
        channel.close();

        waitUntil(() -> resources.connectionCount().get() == 0);
        waitUntil(() -> "0".equals(engine.getStatusVariables().get("Threads_connected")));
        RawChannel other = openChannel("app2");
        other.logIn(1);
        other.executeRequest(1, RawClient.encodeCommand(COM_QUERY, "INSERT INTO t VALUES (1)"));
    }

    private RawChannel.Frame repeatGreeting(String routerName, byte[] ticket) throws Exception {
        RawChannel other = openChannel(routerName);
        other.openStream(1, ticket);
        return other.readFrame(FrameType.OUTPUT, FrameType.CLOSE);
    }

    private RawChannel openChannel(String subject) throws Exception {
        return new RawChannel(subject, eventLoop, loop, replica.getChannels());
    }

    private static boolean isResumed(RawChannel target, int streamId, byte[] status, byte[] settings)
            throws InterruptedException {
        List<StateEntry> state = List.of(new StateEntry(RoutedSettings.LATEST_KEY, settings));
        target.deliverFrame(FrameType.RESUME, streamId, new Resumption(false, 1, state, status, List.of())::writeTo);
        target.deliverPayload(streamId, RawClient.encodeCommand(COM_QUERY, "DO 1"));
        return target.readFrame(FrameType.RESPONSE, FrameType.CLOSE).type() == FrameType.RESPONSE;
    }
}
