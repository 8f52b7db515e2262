package io.blipdb.testkit.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.bench.load.WriteSample;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BlipMeasurementTest {
    private static final InjectedBlip PAUSE_OF_NODE_ZERO = new InjectedBlip(
            new Blip(FaultType.PAUSE, Blip.TargetRole.MEMBER, 2000), 0, 3, false, 1000, 3000, 0, 0, 0, 0);

    @Test
    void stallOnTheTargetNodeAloneCountsOnlyTowardAllClients() {
        BlipMeasurement measurement = measureStall(PAUSE_OF_NODE_ZERO, 0);

        assertThat(measurement.blipP99Millis()).isEqualTo(1);
        assertThat(measurement.commitGapMillis()).isEqualTo(3);
        assertThat(measurement.allClientsP99Millis()).isBetween(1600.0, 1700.0);
        assertThat(measurement.firstSecondP99Millis()).isBetween(1950.0, 1990.0);
        assertThat(measurement.slowestMillis()).isBetween(1990.0, 2010.0);
    }

    @Test
    void throughRoutersEveryClientCountsTowardTheBlipP99() {
        var routed = new InjectedBlip(PAUSE_OF_NODE_ZERO.blip(), 0, 3, true, 1000, 3000, 0, 0, 0, 0);

        assertThat(measureStall(routed, 0).blipP99Millis()).isBetween(1600.0, 1700.0);
    }

    @Test
    void stallOnOneUnaffectedNodeShowsInTheCommitGapAndTheRate() {
        BlipMeasurement measurement = measureStall(PAUSE_OF_NODE_ZERO, 1);

        assertThat(measurement.blipP99Millis()).isBetween(1700.0, 1800.0);
        assertThat(measurement.commitGapMillis()).isEqualTo(2000);
        assertThat(measurement.throughputPercent()).isBetween(49.0, 51.0);
    }

    /** One arrival per millisecond, in turn on three nodes; those at {@code stalledNode} wait for the blip's end. */
    private static BlipMeasurement measureStall(InjectedBlip blip, int stalledNode) {
        Stream<WriteSample> writes = IntStream.range(0, 20_000).mapToObj(millis -> {
            boolean stalled = millis % 3 == stalledNode && millis >= 1000 && millis < 3000;
            return new WriteSample(millis, 1000L * (stalled ? 3000 - millis : 1), millis % 3);
        });
        return BlipMeasurement.compute(blip, 10_000, writes);
    }
}
