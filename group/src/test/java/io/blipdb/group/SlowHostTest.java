package io.blipdb.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.testing.Blip;
import io.blipdb.group.testing.Hardware;
import io.blipdb.group.testing.LoadedGroup;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Hosts that withhold the CPU half of the time beside steady ones, in virtual time. */
class SlowHostTest {
    private static final Hardware STEADY = new Hardware(50_000_000, 100_000_000, 2);

    private final LoadedGroup group = new LoadedGroup(5, STEADY, 1);
    private final GroupStatus before = group.getStatus();
    private final int sequencerId = before.sequencerId();

    @Test
    void slowFollowerCausesNoHandoverAndDoesNotDelayOne() {
        int followerId = (sequencerId + 2) % 5;
        group.slowMember(followerId, 15);
        group.runForMillis(3000);
        assertThat(group.getStatus().epoch()).isEqualTo(before.epoch());

        Blip.PAUSE.runOn(group, sequencerId, 500);

        assertThat(group.computeCommitGapMillis(List.of(sequencerId, followerId)))
                .isLessThanOrEqualTo(100);
    }

    @Test
    void slowSequencerResignsOnceToASteadyMember() {
        int slowFollowerId = (sequencerId + 4) % 5;

        runWithShortStalls(List.of(sequencerId, slowFollowerId));

        assertThat(group.getStatus().epoch()).isEqualTo(before.epoch() + 1);
        assertThat(group.getStatus().sequencerId()).isNotIn(sequencerId, slowFollowerId);
    }

    @Test
    void sequencerStaysIfEveryHostIsSlow() {
        runWithShortStalls(List.of(0, 1, 2, 3, 4));

        assertThat(group.getStatus().epoch()).isEqualTo(before.epoch());
    }

    @Test
    void sequencerStaysIfEveryHostStallsIndependently() {
        for (int memberId = 0; memberId < 5; memberId++) {
            group.slowMember(memberId, 5);
        }

        group.runForMillis(8000);

        assertThat(group.getStatus().epoch()).isEqualTo(before.epoch());
    }

    /** Runs for 7.2 s, with stalls that are too short for a suspicion. */
    private void runWithShortStalls(List<Integer> memberIds) {
        for (int index = 0; index < 300; index++) {
            memberIds.forEach(memberId -> group.pauseMember(memberId, 12));
            group.runForMillis(24);
        }
    }
}
