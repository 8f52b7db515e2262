package io.blipdb.replication.resource;

import static io.blipdb.replication.resource.DiskShortageTest.createSpace;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.GroupStatus;
import io.blipdb.group.GroupStatus.MemberStatus;
import io.blipdb.group.Member;
import io.blipdb.group.VersionRange;
import io.blipdb.group.View;
import io.blipdb.storage.DiskSpace;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Five members. Member 0 is full, members 1 to 3 have headroom, and member 4 sends no reports. */
class FullMemberPolicyTest {
    private static final List<Integer> MEMBER_IDS = List.of(0, 1, 2, 3, 4);
    private static final DiskSpace FULL_SPACE = createSpace(1024, 961);
    private static final DiskSpace AMPLE_SPACE = createSpace(4096, 961);

    private final Map<Integer, ResourceReport> reports = new HashMap<>(Map.of(
            1,
            createReport(AMPLE_SPACE, true),
            2,
            createReport(AMPLE_SPACE, true),
            3,
            createReport(AMPLE_SPACE, true)));

    @Test
    void primaryMemberStaysAndLimitsWrites() {
        assertThat(createPolicy(true).mustLeave(FULL_SPACE, false)).isFalse();
        assertThat(createPolicy(true).isDiskIgnored()).isFalse();
    }

    @Test
    void startingMemberLeaves() {
        assertThat(createPolicy(false).mustLeave(FULL_SPACE, false)).isTrue();
    }

    @Test
    void isolatedMemberStaysOutWhileAQuorumHasHeadroom() {
        assertThat(createPolicy(false).mayReturn(FULL_SPACE)).isFalse();
        assertThat(createPolicy(false).isDiskIgnored()).isTrue();
    }

    @Test
    void isolatedMemberStaysOutWhileAnotherCatchesUp() {
        reports.put(4, createReport(createSpace(4096, 0), false));
        assertThat(createPolicy(false).mayReturn(FULL_SPACE)).isFalse();
        assertThat(createPolicy(false).isDiskIgnored()).isTrue();
    }

    @Test
    void isolatedMemberReturnsIfTheOthersAreNoQuorum() {
        reports.remove(3);
        assertThat(createPolicy(false).mayReturn(FULL_SPACE)).isTrue();
        assertThat(createPolicy(false).isDiskIgnored()).isFalse();
    }

    private FullMemberPolicy createPolicy(boolean isPrimary) {
        List<MemberStatus> members = MEMBER_IDS.stream()
                .map(id -> new MemberStatus(
                        new Member(id, "member", "", 1, "", 1), true, true, 0, 0, VersionRange.SUPPORTED))
                .toList();
        var status = new GroupStatus(
                1,
                VersionRange.SUPPORTED.newest(),
                isPrimary,
                "",
                new View(1, MEMBER_IDS),
                1,
                1,
                0,
                0,
                0,
                false,
                members,
                List.of(),
                memberIds -> memberIds.size() >= 3,
                List.of(),
                Set.of());
        return FullMemberPolicy.create(0, createReport(FULL_SPACE, isPrimary), status, reports);
    }

    private static ResourceReport createReport(DiskSpace space, boolean isPrimary) {
        var disk = new MemberDisk(space.volumeBytes(), space.storeBytes(), space.volumeBytes(), isPrimary, false, 0, 0);
        return new ResourceReport(
                Math.max(0, space.getHeadroomBytes()), true, Map.of(), space.getDeletionBytes(), disk);
    }
}
