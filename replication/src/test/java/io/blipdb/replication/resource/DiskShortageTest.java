package io.blipdb.replication.resource;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.blipdb.group.Group;
import io.blipdb.replication.testing.TestCluster;
import io.blipdb.storage.DiskSpace;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three members that exchange reports of made-up disks in virtual time. Member 0 has 1,024 MiB, and the others 4,096 MiB. */
class DiskShortageTest {
    private static final long MIB = 1 << 20;
    private static final long SMALL_VOLUME_MIB = 1024;
    private static final long LARGE_VOLUME_MIB = 4096;

    /** Leaves a small volume just less than its margin. */
    private static final long FULL_STORE_MIB = 961;

    private final DiskSpace[] spaces = new DiskSpace[TestCluster.REPLICA_COUNT];
    private final List<ClusterResources> members = new ArrayList<>();
    private final Set<Integer> isolatedIds = new HashSet<>();
    private final Set<Integer> stoppedIds = new HashSet<>();
    private TestCluster cluster;

    @BeforeEach
    void createMembers(@TempDir Path directory) {
        cluster = new TestCluster(directory, 1);
        for (int id = 0; id < spaces.length; id++) {
            int memberId = id;
            members.add(new ClusterResources(
                    createGroup(memberId), () -> spaces[memberId], 2048 * MIB, cluster.getScheduler()));
        }
        spaces[0] = createSpace(SMALL_VOLUME_MIB, FULL_STORE_MIB);
        setLargeStores(FULL_STORE_MIB);
    }

    @Test
    void fullMemberLeavesAndReturnsOnceItCanStoreWhatItHasMissed() {
        advanceSeconds(1);
        assertThat(isolatedIds).containsExactly(0);
        assertThat(hasDiskSpace()).isTrue();

        setLargeStores(2000);
        advanceSeconds(1);
        spaces[0] = createSpace(2048, FULL_STORE_MIB);
        advanceSeconds(1);
        assertThat(isolatedIds).containsExactly(0);

        spaces[0] = createSpace(3072, FULL_STORE_MIB);
        advanceSeconds(1);
        assertThat(isolatedIds).isEmpty();
    }

    @Test
    void fullMemberStaysOutDuringABlipOfAnother() {
        advanceSeconds(1);
        stoppedIds.add(1);
        for (int second = 0; second < 8; second++) {
            advanceSeconds(1);
            assertThat(isolatedIds).containsExactly(0);
            assertThat(hasDiskSpace()).isTrue();
        }
    }

    @Test
    void startingMemberLeavesBeforeItsBacklogExhaustsItsVolume() {
        cluster.getNode(0).getGroup().setPrimary(false);
        stoppedIds.add(1);
        setLargeStores(2000);
        advanceSeconds(1);
        assertThat(isolatedIds).containsExactly(0);
    }

    @Test
    void startingMemberWithoutABacklogStaysOnAnExhaustedVolume() {
        cluster.getNode(0).getGroup().setPrimary(false);
        stoppedIds.add(1);
        setLargeStores(SMALL_VOLUME_MIB);
        spaces[0] = createSpace(SMALL_VOLUME_MIB, SMALL_VOLUME_MIB - 30);
        assertThatMemberStaysAndWritesFail();
    }

    @Test
    void fullMemberReturnsAfterASecondFaultOnlyIfItsBacklogFits() {
        advanceSeconds(1);
        stoppedIds.add(1);
        advanceSeconds(9);
        assertThat(isolatedIds).isEmpty();
        assertThat(hasDiskSpace()).isFalse();

        stoppedIds.clear();
        advanceSeconds(1);
        setLargeStores(2000);
        advanceSeconds(1);
        stoppedIds.add(1);
        advanceSeconds(9);
        assertThat(isolatedIds).containsExactly(0);
    }

    @Test
    void fullMemberStaysUnlessEveryOtherHasATenthOfItsVolume() {
        spaces[1] = createSpace(1150, FULL_STORE_MIB + 10);
        assertThatMemberStaysAndWritesFail();
    }

    @Test
    void fullMemberStaysWhileAnotherIsOutsideThePrimaryComponent() {
        cluster.getNode(1).getGroup().setPrimary(false);
        assertThatMemberStaysAndWritesFail();
    }

    @Test
    void fullMemberStaysIfItsWeightIsNeeded() {
        cluster.getNode(0).getGroup().setWeight(2);
        assertThatMemberStaysAndWritesFail();
    }

    @Test
    void equalDisksLoseNoMemberToABacklogOfCompaction() {
        spaces[0] = new DiskSpace(1024 * MIB, 700 * MIB, 324 * MIB, 300 * MIB, DiskSpace.State.FULL);
        spaces[1] = createSpace(SMALL_VOLUME_MIB, 700);
        spaces[2] = spaces[1];
        assertThatMemberStaysAndWritesFail();
    }

    @Test
    void writeWaitsForAMemberThatOnlyHasGarbage() {
        spaces[0] = createReclaimingSpace(true, false);
        setLargeStores(300);
        advanceSeconds(1);
        members.get(2).getLimits().checkDiskSpace(MIB);
        CompletableFuture<?> reservation = members.get(2).getAdditionAdmission().reserveSpace(MIB, MIB, 0);

        advanceSeconds(30);
        assertThat(reservation).isNotDone();
        assertThat(isolatedIds).isEmpty();
        assertThat(members).map(ClusterResources::isLocalSpaceAwaited).containsExactly(true, false, false);

        spaces[0] = createSpace(SMALL_VOLUME_MIB, 300);
        advanceSeconds(1);
        assertThat(reservation).isCompleted();
        assertThat(members).noneMatch(ClusterResources::isLocalSpaceAwaited);
    }

    @Test
    void writeFailsIfCompactionNeverEnds() {
        assertThatWaitFailsAfter(createReclaimingSpace(true, false), 59);
    }

    @Test
    void writeFailsIfNoSessionReleasesTheSnapshot() {
        assertThatWaitFailsAfter(createReclaimingSpace(false, true), 15);

        assertThatThrownBy(() -> members.get(2).getLimits().checkDiskSpace(MIB)).hasMessageContaining("is full");
    }

    private void assertThatWaitFailsAfter(DiskSpace space, int seconds) {
        spaces[0] = space;
        spaces[1] = space;
        advanceSeconds(1);
        CompletableFuture<?> reservation = members.get(2).getAdditionAdmission().reserveSpace(MIB, MIB, 0);
        advanceSeconds(seconds);
        assertThat(reservation).isNotDone();
        advanceSeconds(3);
        assertThat(reservation).isCompletedExceptionally();
    }

    private void assertThatMemberStaysAndWritesFail() {
        advanceSeconds(1);
        assertThat(isolatedIds).isEmpty();
        assertThat(hasDiskSpace()).isFalse();
    }

    private boolean hasDiskSpace() {
        return members.get(2).getLimits().hasDiskSpace(MIB);
    }

    private void setLargeStores(long storeMib) {
        spaces[1] = createSpace(LARGE_VOLUME_MIB, storeMib);
        spaces[2] = spaces[1];
    }

    private void advanceSeconds(int seconds) {
        for (int tick = 0; tick < 10 * seconds; tick++) {
            cluster.getScheduler().advanceClock(Duration.ofMillis(100));
            for (int memberId = 0; memberId < members.size(); memberId++) {
                if (!stoppedIds.contains(memberId)) {
                    members.get(memberId).onTick(false);
                }
            }
        }
    }

    static DiskSpace createSpace(long volumeMib, long storeMib) {
        return new DiskSpace(volumeMib * MIB, storeMib * MIB, (volumeMib - storeMib) * MIB, 0, DiskSpace.State.AMPLE)
                .withNextState();
    }

    private static DiskSpace createReclaimingSpace(boolean isCompactable, boolean isRetainedBySnapshot) {
        return new DiskSpace(
                SMALL_VOLUME_MIB * MIB,
                FULL_STORE_MIB * MIB,
                (SMALL_VOLUME_MIB - FULL_STORE_MIB) * MIB,
                0,
                0,
                0,
                0,
                isCompactable,
                isRetainedBySnapshot,
                DiskSpace.State.FULL);
    }

    private Group createGroup(int memberId) {
        return Reflection.newProxy(Group.class, (_, method, arguments) -> switch (method.getName()) {
            case "send" -> {
                members.get((int) arguments[0]).handleReport(memberId, (byte[]) arguments[2]);
                yield null;
            }
            case "setIsolated" -> (boolean) arguments[0] ? isolatedIds.add(memberId) : isolatedIds.remove(memberId);
            default -> method.invoke(cluster.getNode(memberId).getGroup(), arguments);
        });
    }
}
