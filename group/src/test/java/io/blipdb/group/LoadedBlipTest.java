package io.blipdb.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.testing.Blip;
import io.blipdb.group.testing.Hardware;
import io.blipdb.group.testing.LoadedGroup;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Blips at 25 MB/s of writesets on machines that stall, in virtual time. */
class LoadedBlipTest {
    private final LoadedGroup group = new LoadedGroup(5, Hardware.LOADED, 1);
    private final GroupStatus before = group.getStatus();

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
    void blipOnTheSequencerStaysWithinTheTargets(Blip blip) {
        List<Integer> affectedIds = blip.runOn(group, before.sequencerId(), 700);
        group.runForMillis(500);

        assertThat(group.computeLatencyMillis(0.99, affectedIds)).isLessThanOrEqualTo(250);
        assertThat(group.computeCommitGapMillis(affectedIds)).isLessThanOrEqualTo(150);
        assertThat(group.getStatus().epoch()).isLessThanOrEqualTo(before.epoch() + 2);
    }

    @Test
    void stallsOfTensOfMillisecondsCauseNoHandover() {
        group.runForMillis(3000);

        assertThat(group.getStatus().epoch()).isEqualTo(before.epoch());
    }

    @Test
    void memberBehindARelayWithHalfTheBandwidthOfTheLoadProgressesWithoutFillingItsQueue() {
        int memberId = (before.sequencerId() + 1) % 5;
        group.limitLink((memberId + 1) % 5, memberId, 12_500_000);
        long startSeqno = group.getStatus(memberId).appliedSeqno();

        Blip.ONE_WAY_CUT.runOn(group, memberId, 3000);

        // The link can carry 30,000 entries, and a relay drops packets above 16 MiB.
        assertThat(group.getStatus(memberId).appliedSeqno() - startSeqno).isGreaterThan(24_000);
        assertThat(group.getMaxQueuedBytes()).isLessThan(6 << 20);
        assertThat(group.computeLatencyMillis(0.99, List.of(memberId))).isLessThanOrEqualTo(250);

        long committedSeqno = group.getStatus().committedSeqno();
        group.runForMillis(1000);
        assertThat(group.getStatus(memberId).members().get(memberId).durableSeqno())
                .isGreaterThan(committedSeqno);

        group.runForMillis(2000);
        assertThat(group.getStatus().committedSeqno()
                        - group.getStatus(memberId).appliedSeqno())
                .isLessThan(5000);
    }
}
