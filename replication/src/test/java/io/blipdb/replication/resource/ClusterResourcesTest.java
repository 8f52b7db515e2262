package io.blipdb.replication.resource;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import io.blipdb.replication.testing.FakeGroup;
import io.blipdb.replication.testing.TestCluster;
import io.blipdb.storage.DiskSpace;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Member 0 of three, which receives the reports that a test makes up for the others. */
class ClusterResourcesTest {
    private static final long MIB = 1 << 20;
    private static final long AMPLE_BYTES = 100_000 * MIB;

    private FakeGroup group;
    private ClusterResources resources;

    @BeforeEach
    void createResources(@TempDir Path directory) {
        group = new TestCluster(directory, 1).getNode(0).getGroup();
        resources = new ClusterResources(group, () -> DiskSpace.UNLIMITED, 2048 * MIB, Ticker.systemTicker());
        resources.onTick(false);
    }

    @Test
    void smallestHeapLimitsWritesetsEvenIfOnlyAnotherMemberHasHeardOfIt() {
        assertThat(resources.getLimits().heap().sizeBytes()).isEqualTo(768 * MIB);

        receiveReport(1, AMPLE_BYTES, true, Map.of(1, 2048 * MIB, 2, 345 * MIB));

        resources.getLimits().checkWritesetSize(8 * MIB, 1000);
        assertThatThrownBy(() -> resources.getLimits().checkWritesetSize(8 * MIB, 100_000))
                .hasMessageContaining("345 MiB heap");
    }

    @Test
    void membersOwnReportOfItsHeapPrevails() {
        receiveReport(2, AMPLE_BYTES, true, Map.of(2, 1024 * MIB));
        receiveReport(1, AMPLE_BYTES, true, Map.of(0, 300 * MIB, 1, 2048 * MIB, 2, 345 * MIB));

        assertThat(resources.getLimits().heap().sizeBytes()).isEqualTo(1024 * MIB);
    }

    @Test
    void oneDiskThatTheStoreFillsLimitsNewData() {
        receiveReport(1, 10 * MIB, true, Map.of());

        resources.getLimits().checkDiskSpace(4 * MIB);
        assertThatThrownBy(() -> resources.getLimits().checkDiskSpace(6 * MIB)).hasMessageContaining("10 MiB left");
    }

    @Test
    void disksThatOtherFilesFillLimitNewDataOnlyIfTheRestIsNoQuorum() {
        receiveReport(1, 0, false, Map.of());
        receiveReport(2, AMPLE_BYTES, false, Map.of());
        assertThat(resources.getLimits().disk().sizeBytes()).isEqualTo(AMPLE_BYTES);

        receiveReport(2, 0, false, Map.of());
        assertThat(resources.getLimits().disk().sizeBytes()).isZero();
    }

    @Test
    void oneMemberWithMostOfTheWeightIsNoQuorumWithoutTheFilledDisks() {
        group.setWeight(3);
        receiveReport(1, 0, false, Map.of());
        receiveReport(2, 0, false, Map.of());

        assertThat(resources.getLimits().disk().sizeBytes()).isZero();
    }

    private void receiveReport(
            int senderId, long headroomBytes, boolean isVolumeUsedByStore, Map<Integer, Long> heapBytesByMember) {
        resources.handleReport(
                senderId,
                new ResourceReport(
                                headroomBytes, isVolumeUsedByStore, heapBytesByMember, AMPLE_BYTES, MemberDisk.UNKNOWN)
                        .encode());
    }
}
