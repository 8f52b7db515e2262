package io.blipdb.group.order;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.format.Epochs;
import io.blipdb.group.testing.RecordingListener;
import io.blipdb.group.testing.TestMember;
import org.junit.jupiter.api.Test;

class SequencerMonitorTest {
    private static final int NEVER_MILLIS = 1000;

    private TestMember member = new TestMember(3, 1);
    private SequencerMonitor monitor = createMonitor();

    @Test
    void workingSequencerIsNotSuspected() {
        assertThat(measureSuspicionMillis()).isEqualTo(NEVER_MILLIS);
    }

    @Test
    void sequencerWithoutARouteIsSuspectedAtOnce() {
        loseRoute();
        assertThat(measureSuspicionMillis()).isEqualTo(5);
    }

    @Test
    void jitterOfOtherLinksDelaysThatSuspicion() {
        member.stallToleranceNanos = MILLISECONDS.toNanos(40);
        loseRoute();
        assertThat(measureSuspicionMillis()).isEqualTo(45);
    }

    @Test
    void echoesOverruleTheTransport() {
        monitor.evaluateSuspicion();
        member.unreachableIds.add(1);
        assertThat(measureSuspicionMillis()).isEqualTo(NEVER_MILLIS);
    }

    @Test
    void sequencerWithARouteAndNoEchoIsSuspectedAfterTheTimeout() {
        member.getState(1).isSilent = true;
        assertThat(measureSuspicionMillis()).isEqualTo(100);
    }

    @Test
    void recentHandoversLengthenTheTimeoutButNotTheWaitForALostRoute() {
        for (int handoverIndex = 0; handoverIndex < 3; handoverIndex++) {
            member.replica.promiseEpoch(Epochs.createNext(member.replica.getPromisedEpoch(), 1));
            member.getState(1).promisedEpoch = member.replica.getPromisedEpoch();
            member.runForMillis(10, monitor::evaluateSuspicion);
        }
        assertThat(monitor.getTimeoutNanos()).isEqualTo(MILLISECONDS.toNanos(400));
        loseRoute();
        assertThat(measureSuspicionMillis()).isEqualTo(5);
    }

    @Test
    void unhealthySequencerResignsOnlyToASteadySuccessor() {
        becomeSequencerWithout(Fitness.HEALTHY);
        member.updateRemotes(state -> state.fitness &= ~Fitness.STEADY);
        assertThat(measureSuspicionMillis()).isEqualTo(NEVER_MILLIS);

        member.getState(2).fitness = TestMember.FULL_FITNESS;
        assertThat(measureSuspicionMillis()).isEqualTo(105);
    }

    @Test
    void sequencerBehindRelaysResignsToAnyBetterConnectedMember() {
        becomeSequencerWithout(Fitness.WELL_CONNECTED);
        member.updateRemotes(state -> state.fitness &= ~Fitness.STEADY);
        assertThat(measureSuspicionMillis()).isEqualTo(105);
    }

    @Test
    void leafOfAStarResignsOnlyToAHubThatDoesNotStall() {
        becomeSequencerWithout(Fitness.WELL_CONNECTED);
        member.getState(1).fitness &= ~Fitness.WELL_CONNECTED;
        member.getState(2).fitness |= Fitness.STALLING;
        assertThat(measureSuspicionMillis()).isEqualTo(NEVER_MILLIS);

        member.getState(2).fitness = TestMember.FULL_FITNESS;
        assertThat(measureSuspicionMillis()).isEqualTo(105);
    }

    @Test
    void sequencerBehindRelaysResignsEvenIfAllOthersStall() {
        becomeSequencerWithout(Fitness.WELL_CONNECTED);
        member.updateRemotes(state -> state.fitness |= Fitness.STALLING);
        assertThat(measureSuspicionMillis()).isEqualTo(105);
    }

    @Test
    void endOfAChainResignsToItsCenterEvenIfThatStalls() {
        becomeSequencerWithout(Fitness.WELL_CONNECTED | Fitness.CENTRAL);
        member.getState(1).fitness &= ~(Fitness.WELL_CONNECTED | Fitness.CENTRAL);
        member.getState(2).fitness |= Fitness.STALLING;
        assertThat(measureSuspicionMillis()).isEqualTo(105);
    }

    @Test
    void unhealthyCenterOfAChainKeepsItsRoleUntilTheChainEnds() {
        becomeSequencerWithout(Fitness.HEALTHY);
        member.updateRemotes(state -> state.fitness &= ~Fitness.CENTRAL);
        assertThat(measureSuspicionMillis()).isEqualTo(NEVER_MILLIS);

        member.updateRemotes(state -> state.fitness = TestMember.FULL_FITNESS);
        assertThat(measureSuspicionMillis()).isEqualTo(105);
    }

    @Test
    void sequencerThatIsMerelyUnsteadyStays() {
        becomeSequencerWithout(Fitness.STEADY);
        assertThat(measureSuspicionMillis()).isEqualTo(NEVER_MILLIS);
    }

    @Test
    void leavingSequencerResignsAtOnce() {
        becomeSequencerWithout(Fitness.STAYING);
        assertThat(measureSuspicionMillis()).isEqualTo(5);
    }

    private SequencerMonitor createMonitor() {
        return new SequencerMonitor(member.context, new Outbox(member.context, new RecordingListener()));
    }

    private void becomeSequencerWithout(int fitnessBit) {
        member = new TestMember(3, 0);
        monitor = createMonitor();
        member.getState(0).fitness &= ~fitnessBit;
    }

    private void loseRoute() {
        monitor.evaluateSuspicion();
        member.getState(1).isSilent = true;
        member.unreachableIds.add(1);
    }

    private int measureSuspicionMillis() {
        int elapsedMillis = 0;
        do {
            member.runForMillis(5, () -> {});
            elapsedMillis += 5;
        } while (elapsedMillis < NEVER_MILLIS && monitor.evaluateSuspicion() == Suspicion.NONE);
        return elapsedMillis;
    }
}
