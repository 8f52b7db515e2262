package io.blipdb.replication;

import static io.blipdb.replication.testing.Rows.OTHER_TABLE;
import static io.blipdb.replication.testing.Rows.createKey;
import static io.blipdb.replication.testing.Rows.writeRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.TransactionException.Reason;
import io.blipdb.replication.testing.ClusterFixture;
import io.blipdb.storage.Directories;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FullCopyTest extends ClusterFixture {
    private static final int JOINER = 2;
    private static final int DATA_BYTES = 4 << 20;

    @BeforeEach
    void commitBeyondTheJoinersLog() {
        cluster.getNode(JOINER).crash();
        cluster.commitOn(0, writer -> writer.put(createKey(OTHER_TABLE, 0), new byte[DATA_BYTES], ColumnMask.ALL));
        insertRows(1);
        cluster.truncateLog();
    }

    @Test
    void joinerReceivesAFullCopyWithinTheRateLimit() {
        cluster.restartNode(JOINER);
        waitForHalfOfTheData();
        assertThat(cluster.getNode(JOINER).getStatus().state()).isEqualTo(ReplicationStatus.State.RECEIVING_FULL_COPY);
        assertThat(cluster.getNode(0).getGroup().getPinCount()).isEqualTo(1);
        insertRows(2);

        assertThat(cluster.readValue(JOINER, 2)).isEqualTo(10);
        assertThat(Duration.ofNanos(cluster.getScheduler().read()))
                .isBetween(Duration.ofMillis(1900), Duration.ofMillis(2200));
        assertTransferCompleted();
        assertThat(cluster.getNode(0).getGroup().getPinCount()).isZero();
    }

    @Test
    void joinerRejectsAWritesetThatConflictsWithOneInsideTheCopy() {
        Transaction conflicting = executeOn(1, writer -> writeRow(writer, 2, 99));
        cluster.getNode(1).getGroup().setConnected(false);
        CompletableFuture<Void> commit = conflicting.commit();
        insertRows(2);
        cluster.restartNode(JOINER);
        assertThat(cluster.readValue(JOINER, 2)).isEqualTo(10);
        cluster.getNode(1).getGroup().setConnected(true);

        assertThat(cluster.awaitFailure(commit)).isEqualTo(Reason.CONFLICT);
        assertTransferCompleted();
    }

    @Test
    void lostDuplicatedAndDamagedChunksAreRepaired() {
        var messageCount = new AtomicInteger();
        cluster.setMessageFault(payload -> {
            int index = messageCount.incrementAndGet();
            if (index % 3 == 0 && payload.length > 1000) {
                payload[500] ^= 1;
            }
            return Collections.nCopies(index % 7 == 0 ? 0 : 1 + index % 2, payload);
        });
        cluster.restartNode(JOINER);

        assertTransferCompleted();
    }

    @Test
    void joinerChangesDonorWhenTheDonorStaysDown() {
        cluster.awaitSuccess(cluster.getNode(0).getCore().flushStore());
        cluster.restartNode(JOINER);
        waitForHalfOfTheData();
        cluster.getNode(0).crash();
        cluster.advanceTime(Duration.ofSeconds(2));
        cluster.restartNode(0);

        assertTransferCompleted();
        assertThat(cluster.getNode(0).getCounter("snapshot_bytes_sent")).isZero();
        assertThat(cluster.getNode(1).getCounter("snapshot_bytes_sent")).isGreaterThan(DATA_BYTES / 2);
    }

    @Test
    void restartedDonorSendsOnlyTheFilesThatAreMissingOrChanged() {
        cluster.restartNode(JOINER);
        cluster.waitUntil(() -> cluster.getNode(JOINER).getCounter("snapshot_received_bytes") > DATA_BYTES * 3L / 4);
        cluster.commitOn(0, writer -> writeRow(writer, 1, 10));
        cluster.restartNode(0);

        assertTransferCompleted();
        assertThat(cluster.getNode(0).getCounter("snapshot_bytes_sent")).isBetween(1L, DATA_BYTES * 3L / 4);
        assertThat(cluster.getNode(1).getCounter("snapshot_bytes_sent")).isZero();
    }

    @Test
    void fileOfTheSameNameAndSizeIsNotReusedIfItsContentHasChanged() {
        byte[] changedValue = new byte[DATA_BYTES];
        Arrays.fill(changedValue, (byte) 1);
        cluster.restartNode(JOINER);
        waitForHalfOfTheData();
        cluster.commitOn(0, writer -> writer.put(createKey(OTHER_TABLE, 0), changedValue, ColumnMask.ALL));
        cluster.restartNode(0);

        assertTransferCompleted();
    }

    @Test
    void joinerThatHasReceivedLittleDoesNotWaitOutAnUnreachableDonor() {
        cluster.restartNode(JOINER);
        waitForHalfOfTheData();
        cluster.getNode(0).getGroup().setConnected(false);

        cluster.advanceTime(Duration.ofSeconds(6));

        assertThat(cluster.getNode(JOINER).getStatus().snapshotTransferCount()).isEqualTo(1);
    }

    @Test
    void restartedJoinerKeepsTheFilesThatItHasReceived() {
        cluster.restartNode(JOINER);
        waitForHalfOfTheData();
        cluster.getScheduler().runUntilIdle();
        cluster.restartNode(JOINER);

        assertTransferCompleted();
        assertThat(cluster.sumCounter("snapshot_bytes_sent")).isLessThan(DATA_BYTES * 5L / 4);
    }

    @Test
    void restartedJoinerWaitsForItsDonorAlthoughAnotherPeerIsInContactFirst() {
        restartHalfwayWithoutContactToTheDonor();
        cluster.advanceTime(Duration.ofMillis(500));

        cluster.getNode(0).getGroup().setHiddenFromJoiners(false);

        assertTransferCompleted();
        assertThat(cluster.getNode(1).getCounter("snapshot_bytes_sent")).isZero();
    }

    @Test
    void restartedJoinerChangesDonorAfterATimeout() {
        restartHalfwayWithoutContactToTheDonor();

        assertTransferCompleted();
        assertThat(cluster.getNode(1).getCounter("snapshot_bytes_sent")).isPositive();
    }

    @Test
    void failedWriteOnTheJoinerKeepsTheDonorAndTheReceivedFiles() {
        cluster.restartNode(JOINER);
        waitForHalfOfTheData();
        cluster.getScheduler().runUntilIdle();

        Directories.deleteRecursively(cluster.getTransferDirectory(JOINER).resolve("incoming/partial"));

        assertTransferCompleted();
        assertThat(cluster.getNode(0).getCounter("snapshot_bytes_sent")).isLessThan(DATA_BYTES * 3L / 2);
        assertThat(cluster.getNode(1).getCounter("snapshot_bytes_sent")).isZero();
    }

    @Test
    void stalledDiskOnTheJoinerBoundsItsQueueAndKeepsTheDonor() {
        for (int index = 1; index < 10; index++) {
            byte[] key = createKey(OTHER_TABLE, index);
            cluster.commitOn(0, writer -> writer.put(key, new byte[DATA_BYTES], ColumnMask.ALL));
        }
        cluster.restartNode(JOINER);
        cluster.getNode(JOINER).setWorkersPaused(true);

        cluster.advanceTime(Duration.ofMinutes(1));

        assertThat(cluster.getNode(JOINER).getCounter("snapshot_received_bytes"))
                .isLessThan(9L * DATA_BYTES);
        cluster.getNode(JOINER).setWorkersPaused(false);
        assertTransferCompleted();
        assertThat(cluster.getNode(1).getCounter("snapshot_bytes_sent")).isZero();
    }

    @Test
    void donorKeepsItsLogPinnedWhileTheJoinerVerifiesALargeCopy() {
        cluster.restartNode(JOINER);
        cluster.getNode(JOINER).setWorkersPaused(true);
        waitForHalfOfTheData();
        cluster.advanceTime(Duration.ofMinutes(3));
        assertThat(cluster.getNode(0).getGroup().getPinCount()).isEqualTo(1);

        cluster.getNode(JOINER).setWorkersPaused(false);
        assertTransferCompleted();
    }

    /** A checkpoint of 400 GB occupies its donor for longer than the joiner's timeout and the donor's idle timeout. */
    @Test
    void joinerReceivesAManifestThatTakesEveryDonorMinutes() {
        cluster.getNode(0).setTransfersPaused(true);
        cluster.getNode(1).setTransfersPaused(true);
        cluster.restartNode(JOINER);
        cluster.advanceTime(Duration.ofMinutes(3));
        assertThat(cluster.sumCounter("snapshot_bytes_sent")).isZero();

        cluster.getNode(0).setTransfersPaused(false);
        cluster.getNode(1).setTransfersPaused(false);

        assertTransferCompleted();
    }

    private void restartHalfwayWithoutContactToTheDonor() {
        cluster.restartNode(JOINER);
        waitForHalfOfTheData();
        cluster.getNode(0).getGroup().setHiddenFromJoiners(true);
        cluster.restartNode(JOINER);
    }

    private void waitForHalfOfTheData() {
        cluster.waitUntil(() -> cluster.getNode(JOINER).getCounter("snapshot_received_bytes") > DATA_BYTES / 2);
    }

    private void assertTransferCompleted() {
        assertThat(cluster.readValue(JOINER, 1)).isEqualTo(10);
        cluster.assertReplicasAreIdentical();
        assertThat(cluster.getNode(JOINER).getStatus().snapshotTransferCount()).isEqualTo(1);
    }
}
