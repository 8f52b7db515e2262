package io.blipdb.replication.resource;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.testing.FakeGroup;
import io.blipdb.replication.testing.Rows;
import io.blipdb.replication.testing.TestCluster;
import io.blipdb.storage.memory.MemoryStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Member 0 of five observes the others. */
class BlipDetectorTest {
    private static final Duration STEP = Duration.ofMillis(50);

    private TestCluster cluster;
    private BlipDetector detector;

    @BeforeEach
    void createDetector(@TempDir Path directory) {
        cluster = new TestCluster(directory, 1);
        IntStream.of(3, 4).forEach(nodeId -> cluster.startNode(nodeId, new MemoryStore(), new Rows()));
        detector = new BlipDetector(getGroup(0), cluster.getScheduler());
    }

    @Test
    void blipLastsFromTheFailureToTheEndOfTheCatchUp() {
        assertThat(measureBlipMillis(1000)).isZero();

        getGroup(1).setConnected(false);
        getGroup(1).setDelivering(false);
        assertThat(measureBlipMillis(8000)).isEqualTo(8000);

        getGroup(1).setConnected(true);
        assertThat(measureBlipMillis(3000)).isEqualTo(3000);

        getGroup(1).setDelivering(true);
        assertThat(measureBlipMillis(1000)).isZero();
    }

    @Test
    void shortLagIsNoBlip() {
        getGroup(1).setDelivering(false);

        assertThat(measureBlipMillis(250)).isZero();
        assertThat(measureBlipMillis(300)).isPositive();
    }

    @Test
    void permanentFailureCountsForALimitedTimeAndHidesNoOtherBlip() {
        getGroup(1).setConnected(false);
        assertThat(measureBlipMillis(20_000)).isEqualTo(15_000);

        getGroup(2).setConnected(false);
        assertThat(measureBlipMillis(1000)).isEqualTo(1000);
    }

    @Test
    void memberOfAMinorityReportsNoBlip() {
        IntStream.of(1, 2, 3).forEach(nodeId -> getGroup(nodeId).setConnected(false));

        assertThat(measureBlipMillis(1000)).isZero();
    }

    @Test
    void laggingMemberReportsNoBlip() {
        getGroup(1).setDelivering(false);
        detector = new BlipDetector(getGroup(1), cluster.getScheduler());

        assertThat(measureBlipMillis(1000)).isZero();
    }

    private FakeGroup getGroup(int nodeId) {
        return cluster.getNode(nodeId).getGroup();
    }

    /** Commits a row in each step, and returns for how much of {@code durationMillis} a blip was detected. */
    private long measureBlipMillis(long durationMillis) {
        long blipMillis = 0;
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += STEP.toMillis()) {
            cluster.commitOn(0, transaction -> Rows.writeRow(transaction, 1, 1));
            cluster.getScheduler().advanceClock(STEP);
            blipMillis += detector.detectBlip() ? STEP.toMillis() : 0;
        }
        return blipMillis;
    }
}
