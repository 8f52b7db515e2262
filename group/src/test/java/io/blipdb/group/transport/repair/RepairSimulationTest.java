package io.blipdb.group.transport.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.blipdb.group.transport.repair.SimulatedConnection.Network;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The production repair on a {@link SimulatedConnection}. {@code -Drepair.seeds=N} sets the seeds for each claim. */
class RepairSimulationTest {
    private static final int SEED_COUNT = Integer.getInteger("repair.seeds", 20);

    @Test
    void everyByteArrivesOnceAndInOrderUnderAnyLossDuplicationAndReordering() {
        runSeeds(random -> {
            var connection = new SimulatedConnection(random);
            for (int phase = 0; phase < 6; phase++) {
                connection.network = new Network(
                        random.nextInt(1, 30),
                        Math.clamp(random.nextDouble(-0.3, 1.2), 0, 1),
                        random.nextDouble(0.5),
                        random.nextBoolean() ? 8 : 200);
                connection.runForMillis(random.nextInt(400), 1 << random.nextInt(16));
            }
            connection.network = Network.RELIABLE;
            connection.runForMillis(500, 0);

            assertThat(connection.second.deliveredOffset).isEqualTo(connection.first.writtenOffset);
            assertThat(connection.first.deliveredOffset).isEqualTo(connection.second.writtenOffset);
        });
    }

    @Test
    void lossyLinkIsReportedAndDeliversSoonerThanOneRetransmissionTimeout() {
        runSeeds(random -> {
            var connection = new SimulatedConnection(random);
            connection.runForMillis(50, 5000);
            connection.network = new Network(1, 0.3, 0.05, 200);
            for (int cycle = 0; cycle < 3; cycle++) {
                long writtenOffset = connection.first.writtenOffset;
                connection.runForMillis(150, 5000);

                assertThat(connection.second.deliveredOffset).isGreaterThanOrEqualTo(writtenOffset);
                assertThat(connection.second.repair.isLossy()).isTrue();
            }
        });
    }

    @Test
    void lossIsReportedEvenIfTcpFallsBehindWithoutEverBeingSilent() {
        runSeeds(random -> {
            var connection = new SimulatedConnection(random);
            connection.runForMillis(50, 5000);
            connection.network = new Network(1, 0.3, 0, 0);
            connection.tcpSegmentsPerMillisecond = 1;
            connection.runForMillis(150, 10_000);

            assertThat(connection.second.repair.isLossy()).isTrue();
        });
    }

    @Test
    void stallWithoutLossIsBridgedAndNotReportedAsLoss() {
        runSeeds(random -> {
            var connection = new SimulatedConnection(random);
            connection.runForMillis(50, 5000);
            connection.tcpSegmentsPerMillisecond = 0;
            connection.runForMillis(50, 5000);
            long writtenOffset = connection.first.writtenOffset;
            connection.runForMillis(50, 5000);

            assertThat(connection.second.deliveredOffset).isGreaterThanOrEqualTo(writtenOffset);
            assertThat(connection.second.repair.isLossy()).isFalse();
        });
    }

    @Test
    void datagramsStopOnceTheLossHasEnded() {
        runSeeds(random -> {
            var connection = new SimulatedConnection(random);
            connection.network = new Network(1, 0.3, 0.05, 200);
            connection.runForMillis(300, 1000);
            connection.network = Network.RELIABLE;
            connection.runForMillis(1500, 1000);
            long datagramBytes = connection.first.datagramBytes;
            connection.runForMillis(200, 1000);

            assertThat(connection.first.datagramBytes).isEqualTo(datagramBytes);
            assertThat(connection.second.repair.isLossy()).isFalse();
        });
    }

    private static void runSeeds(Consumer<SplittableRandom> scenario) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var random = new SplittableRandom(seed);
            assertThatCode(() -> scenario.accept(random)).as("seed %d", seed).doesNotThrowAnyException();
        }
    }
}
