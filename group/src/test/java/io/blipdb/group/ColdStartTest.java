package io.blipdb.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.testing.Hardware;
import io.blipdb.group.testing.LoadedGroup;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first seconds of a cluster, in which its processes stall while they load classes, in virtual time. */
class ColdStartTest {
    private static final Hardware STEADY = new Hardware(50_000_000, 100_000_000, 2);

    private final LoadedGroup group = new LoadedGroup(5, STEADY, 1, 1500);
    private final GroupStatus before = group.getStatus();

    @ParameterizedTest
    @ValueSource(ints = {50, 90, 200})
    void stallOfFirstSequencerCausesNoElection(int stallMillis) {
        assertThat(before.primary()).isTrue();

        group.pauseMember(before.sequencerId(), stallMillis);
        group.runForMillis(1500);

        assertThat(group.getStatus().epoch()).isEqualTo(before.epoch());
    }

    @Test
    void failedFirstSequencerIsReplacedWithinHalfASecond() {
        assertThat(measureCommitGapMillis()).isLessThan(500);
    }

    @Test
    void laterFailureIsDetectedAsFastAsUsual() {
        group.runForMillis(5000);

        assertThat(measureCommitGapMillis()).isLessThanOrEqualTo(100);
    }

    private long measureCommitGapMillis() {
        group.pauseMember(before.sequencerId(), 2000);
        group.runForMillis(1000);
        return group.computeCommitGapMillis(List.of(before.sequencerId()));
    }
}
