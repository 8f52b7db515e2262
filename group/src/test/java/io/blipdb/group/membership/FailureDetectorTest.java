package io.blipdb.group.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.testing.TestMember;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
    private final TestMember member = new TestMember(3, 1);
    private final FailureDetector detector = new FailureDetector(member.context);

    @Test
    void memberIsAccusedOnlyAfterTheEvictionTimeout() {
        member.getState(2).isSilent = true;
        member.runForMillis(9900, detector::onTick);
        assertThat(detector.getUnreachableMask()).isZero();

        member.runForMillis(200, detector::onTick);
        assertThat(detector.getUnreachableMask()).isEqualTo(1 << 2);
        assertThat(detector.hasLostQuorum()).isFalse();
    }

    @Test
    void memberThatWasCutOffAccusesNobodyWhileItsLinksReturn() {
        member.updateRemotes(state -> state.isSilent = true);
        member.runForMillis(11_000, detector::onTick);
        assertThat(detector.hasLostQuorum()).isTrue();
        assertThat(detector.getUnreachableMask()).isZero();

        member.getState(1).isSilent = false;
        member.runForMillis(900, detector::onTick);
        assertThat(detector.hasLostQuorum()).isFalse();
        assertThat(detector.getUnreachableMask()).isZero();

        member.runForMillis(200, detector::onTick);
        assertThat(detector.getUnreachableMask()).isEqualTo(1 << 2);
    }
}
