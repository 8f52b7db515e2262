package io.blipdb.testkit.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.router.core.RouterCounter;
import io.blipdb.router.protocol.FrameSink;
import io.blipdb.router.protocol.FrameType;
import io.blipdb.router.protocol.Resumption;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import io.blipdb.testkit.simulation.fault.ProcessFaults;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read-only transaction sends a request while its probe is still running. */
@Timeout(300)
class LargeRequestProbeTest {
    private final Scheduler scheduler = new Scheduler(1);

    @AutoClose
    private final RoutedCluster cluster =
            new RoutedCluster(scheduler, ClusterProfile.createDefault(3), new Trace(scheduler, null));

    private final ScriptedRouter router = new ScriptedRouter("router", cluster, SinkWithoutProbes::new);
    private final SimulatedClient client = router.openClient();
    private int nodeId;
    private int probeCount;
    private int inputFrameCount;

    @BeforeEach
    void startProbe() {
        router.executeRequest(client, "CREATE DATABASE shop; CREATE TABLE shop.seat (id INT PRIMARY KEY)");
        String nodeName = router.executeRequest(client, "BEGIN; SELECT id FROM shop.seat; SELECT @@wsrep_node_name")
                .getFirst();
        nodeId = Integer.parseInt(nodeName.substring("node".length()));
        router.pauseNode(nodeId, ScriptedRouter.BLIP_DURATION);
        assertThat(probeCount).as("the number of probes").isPositive();
    }

    @Test
    void smallRequestReachesItsRecoveredNode() {
        assertRequestIsForwarded(100);
    }

    @Test
    void largeRequestReachesItsRecoveredNode() {
        assertRequestIsForwarded(1 << 20);
    }

    @Test
    void waitingLargeRequestStartsWhenItsNodeRecovers() {
        Runnable resume = pauseNode();
        inputFrameCount = 0;
        var _ = ScriptedRouter.sendCommand(client, SimulatedClient.COM_QUERY, "DO '" + "x".repeat(1 << 20) + "'");
        cluster.runFor(ScriptedRouter.BLIP_DURATION);
        assertThat(inputFrameCount).as("the frames during the pause").isZero();

        resume.run();
        cluster.runFor(ScriptedRouter.BLIP_DURATION);

        assertThat(inputFrameCount).as("the frames after the pause").isPositive();
    }

    /** The router stops reading after one chunk, so no later input would start the request. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void largeRequestStartsWhenTheMemoryLimitEndsItsProbe(boolean isNodePaused) {
        router.executeRequest(client, "DO '" + "x".repeat(900_000) + "'");
        for (int count = 2; count < SimulatedRouter.MAX_CONNECTIONS; count++) {
            router.startLogin();
        }
        SimulatedClient other = router.openClient();
        router.pauseNode(nodeId, ScriptedRouter.BLIP_DURATION);
        Runnable resume = isNodePaused ? pauseNode() : () -> {};
        long freeBytes = SimulatedRouter.MEMORY_LIMIT_BYTES - router.getStatus().heldBytes();
        other.sendBytes(Unpooled.buffer(Math.toIntExact(freeBytes)).writeByte(1));

        inputFrameCount = 0;
        client.sendBytes(Unpooled.buffer().writeIntLE(2 << 20).writeZero(FrameSink.MAX_CHUNK_BYTES));
        cluster.runFor(ScriptedRouter.BLIP_DURATION);
        resume.run();

        long hitCount = router.getStatus().counters().getOrDefault(RouterCounter.MEMORY_LIMIT_HITS, 0L);
        assertThat(inputFrameCount)
                .as("the frames after %d memory limit hits", hitCount)
                .isPositive();
    }

    /** Returns the action that resumes the node. */
    private Runnable pauseNode() {
        cluster.runFor(ScriptedRouter.BLIP_DURATION);
        Runnable resume = ProcessFaults.pauseNode(cluster.getNodes().getNode(nodeId));
        cluster.runFor(ScriptedRouter.BLIP_DURATION);
        return resume;
    }

    private void assertRequestIsForwarded(int literalLength) {
        inputFrameCount = 0;
        var _ = ScriptedRouter.sendCommand(client, SimulatedClient.COM_QUERY, "DO '" + "x".repeat(literalLength) + "'");
        cluster.runFor(ScriptedRouter.BLIP_DURATION);

        assertThat(inputFrameCount).as("the number of forwarded frames").isPositive();
    }

    /** Leaves each probe unanswered, as during the replay of a long query. */
    private final class SinkWithoutProbes extends ForwardingSink {
        SinkWithoutProbes(FrameSink delegate) {
            super(delegate);
        }

        @Override
        public void sendFrame(FrameType type, int streamId, Consumer<ByteBuf> bodyWriter) {
            ByteBuf body = Unpooled.buffer();
            bodyWriter.accept(body);
            if (type == FrameType.RESUME
                    && Resumption.readFrom(body.duplicate()).isProbe()) {
                probeCount++;
                return;
            }
            if (type == FrameType.INPUT) {
                inputFrameCount++;
            }
            delegate.sendFrame(type, streamId, target -> target.writeBytes(body));
        }
    }
}
