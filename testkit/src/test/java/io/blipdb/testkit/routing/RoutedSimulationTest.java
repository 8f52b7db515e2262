package io.blipdb.testkit.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.blipdb.router.protocol.FenceRequest;
import io.blipdb.router.protocol.FrameSink;
import io.blipdb.router.protocol.FrameType;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * The production router core, channel endpoints and SQL sessions in the simulator. The system properties {@code
 * blipdb.firstSeed} and {@code blipdb.seedCount} select a longer sweep, and a single seed prints its trace.
 */
class RoutedSimulationTest {
    private static final long FIRST_SEED = Long.getLong("blipdb.firstSeed", 0);
    private static final int SEED_COUNT = Integer.getInteger("blipdb.seedCount", 18);

    private final Multiset<String> counts = TreeMultiset.create();

    @Test
    void everyRequestTakesEffectExactlyOnce() {
        List<String> failures = new ArrayList<>();
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
            failures.addAll(runSeed(seed, false, UnaryOperator.identity()));
        }
        System.out.println(counts);

        assertThat(failures).isEmpty();
        assertThat(counts).contains("FAILOVER_MOVES", "RECOVERED_COMMITS");
    }

    @Test
    void everyCallOnAHotRowTakesEffectExactlyOnce() {
        assertThat(LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                        .boxed()
                        .flatMap(seed -> runSeed(seed, true, UnaryOperator.identity()).stream()))
                .isEmpty();
        assertThat(counts).contains("FAILOVER_MOVES", "RECOVERED_COMMITS", "node with chained_writesets");
    }

    @Test
    void routerWhoseFencesCoverNoStreamIsCaught() {
        assertThat(LongStream.range(0, 30)
                        .boxed()
                        .flatMap(seed -> runSeed(seed, false, SinkWithoutFences::new).stream())
                        .filter(failure -> failure.contains("ExactlyOnce"))
                        .findFirst())
                .isPresent();
    }

    /** Returns the failure, if any. */
    private List<String> runSeed(long seed, boolean callsProcedure, UnaryOperator<FrameSink> sinkDecorator) {
        Scheduler scheduler = new Scheduler(seed);
        Trace trace = new Trace(scheduler, SEED_COUNT == 1 ? System.out::println : null);
        Severity severity = Severity.values()[(int) (seed % Severity.values().length)];
        try (var simulation = new RoutedSimulation(scheduler, trace, severity, sinkDecorator)) {
            simulation.runFaults(callsProcedure);
            return List.of();
        } catch (RuntimeException failure) {
            String description = "seed " + seed + ": " + Throwables.getStackTraceAsString(failure);
            System.out.println(description);
            return List.of(description);
        } finally {
            counts.addAll(trace.getCounts());
        }
    }

    /** The router still asks for the outcomes, but its old streams can commit afterwards. */
    private static final class SinkWithoutFences extends ForwardingSink {
        SinkWithoutFences(FrameSink delegate) {
            super(delegate);
        }

        @Override
        public void sendFrame(FrameType type, int streamId, Consumer<ByteBuf> bodyWriter) {
            delegate.sendFrame(type, streamId, type == FrameType.FENCE ? removeFence(bodyWriter) : bodyWriter);
        }

        private static Consumer<ByteBuf> removeFence(Consumer<ByteBuf> bodyWriter) {
            ByteBuf body = Unpooled.buffer();
            bodyWriter.accept(body);
            FenceRequest request = FenceRequest.readFrom(body);
            // A channel that is closed and awaits no outcome is still discarded.
            return request.awaitedStreamIds().isEmpty()
                    ? bodyWriter
                    : new FenceRequest(request.channelId(), request.number(), 0, List.of(), request.awaitedStreamIds())
                            ::writeTo;
        }
    }
}
