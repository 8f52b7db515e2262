package io.blipdb.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.GroupStatus;
import io.blipdb.group.GroupStatus.MemberStatus;
import io.blipdb.group.Member;
import io.blipdb.group.VersionRange;
import io.blipdb.group.View;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ActivityCounterTest {
    private static final View FULL_VIEW = new View(1, List.of(0, 1));
    private static final View VIEW_WITHOUT_PEER = new View(2, List.of(0));

    @Test
    void connectedNodeWithoutWorkIsIdle() {
        assertThat(isActive(true, createStatus("", FULL_VIEW, true, 0))).isFalse();
    }

    @Test
    void evictedPeerDoesNotPreventTheWarmUp() {
        assertThat(isActive(true, createStatus("", VIEW_WITHOUT_PEER, false, 0)))
                .isFalse();
    }

    @Test
    void nodeInABlipIsNeverIdle() {
        assertThat(isActive(true, createStatus("", FULL_VIEW, false, 0))).isTrue();
        assertThat(isActive(true, createStatus("no quorum", FULL_VIEW, true, 0)))
                .isTrue();
        assertThat(isActive(true, createStatus("", FULL_VIEW, true, 100))).isTrue();
    }

    @Test
    void nodeThatIsNotReadyIsNeverIdle() {
        assertThat(isActive(false, createStatus("", FULL_VIEW, true, 0))).isTrue();
    }

    private static boolean isActive(boolean isReady, GroupStatus status) {
        ActivityCounter counter = new ActivityCounter();
        long previousCount = counter.recordSample(isReady, status, 0);
        return counter.recordSample(isReady, status, 0) != previousCount;
    }

    private static GroupStatus createStatus(
            String waitingReason, View view, boolean isPeerReachable, long pendingBytes) {
        var peer = new MemberStatus(
                new Member(1, "peer", "127.0.0.1", 4567, "zone", 1),
                true,
                isPeerReachable,
                7,
                7,
                new VersionRange(1, 1));
        return new GroupStatus(
                1,
                1,
                true,
                waitingReason,
                view,
                1,
                0,
                7,
                7,
                pendingBytes,
                false,
                List.of(peer),
                List.of(),
                _ -> true,
                List.of(),
                Set.of());
    }
}
