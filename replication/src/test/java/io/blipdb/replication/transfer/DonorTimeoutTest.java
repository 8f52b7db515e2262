package io.blipdb.replication.fullcopy;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.GroupStatus.MemberStatus;
import io.blipdb.group.Member;
import io.blipdb.group.VersionRange;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DonorTimeoutTest {
    private static final int DONOR_ID = 0;

    @ParameterizedTest
    @CsvSource({"5, 256, 1", "5, 300, 12", "5, 6400, 100", "5, 400000, 600", "3, 6400, 25"})
    void waitForAnUnreachableDonorGrowsWithTheReceivedBytesAndIsShorterWithoutAQuorum(
            int memberCount, long receivedMebibytes, long expectedSeconds) {
        List<MemberStatus> members = IntStream.range(0, memberCount)
                .mapToObj(id -> new MemberStatus(
                        new Member(id, "node" + id, "", 1, "", 1), true, id != DONOR_ID, 0, 0, VersionRange.SUPPORTED))
                .toList();

        assertThat(DonorTimeout.computeTimeout(members, DONOR_ID, receivedMebibytes << 20))
                .hasSeconds(expectedSeconds);
    }

    @Test
    void donorThatTheJoinerDoesNotListMayHaveABlip() {
        var joiner = new MemberStatus(new Member(1, "node1", "", 1, "", 1), false, true, 0, 0, VersionRange.SUPPORTED);

        assertThat(DonorTimeout.computeTimeout(List.of(joiner), DONOR_ID, 0)).hasSeconds(12);
    }
}
