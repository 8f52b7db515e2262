package io.blipdb.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.GroupStatus;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.fault.ProcessFaults;
import io.blipdb.testkit.simulation.invariant.TransactionRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The cost of an 8 s blip in virtual time, with a 2 ms round trip and a 1 ms fsync. */
class SimulatedBlipTest {
    private static final int BLIP_MILLIS = 8000;
    private static final int LONG_CUT_MILLIS = 60_000;

    enum Blip {
        PAUSE,
        CPU_STARVATION,
        DISK_STALL,
        ISOLATION,
        INBOUND_CUT,
        OUTBOUND_CUT;

        Runnable injectInto(ScriptedCluster test, SimulatedNode node) {
            return switch (this) {
                case PAUSE -> ProcessFaults.pauseNode(node);
                case CPU_STARVATION -> new ProcessFaults(test.cluster).starveNode(node);
                case DISK_STALL -> ProcessFaults.stallDevice(node.getLogDevice());
                case ISOLATION -> test.network.isolateNode(node);
                case INBOUND_CUT -> test.network.cutLinks((_, receiverId) -> receiverId == node.getId());
                case OUTBOUND_CUT -> test.network.cutLinks((senderId, _) -> senderId == node.getId());
            };
        }
    }

    /** Cuts that leave every node a route. A position counts from the target node, which is at 0. */
    enum PartialCut {
        STAR,
        CHAIN,
        BRIDGE,
        ONE_WAY;

        Runnable injectInto(ScriptedCluster test, SimulatedNode target) {
            return test.network.cutLinks((senderId, receiverId) -> isLinkCut(
                    Math.floorMod(senderId - target.getId(), 5), Math.floorMod(receiverId - target.getId(), 5)));
        }

        boolean isLinkCut(int senderPosition, int receiverPosition) {
            boolean avoidsTarget = senderPosition != 0 && receiverPosition != 0;
            return switch (this) {
                case STAR -> avoidsTarget;
                case CHAIN -> Math.abs(senderPosition - receiverPosition) > 1;
                case BRIDGE -> avoidsTarget && (senderPosition <= 2) != (receiverPosition <= 2);
                case ONE_WAY -> senderPosition == 0 && receiverPosition > 1;
            };
        }
    }

    @ParameterizedTest
    @EnumSource
    void blipThatMissesTheSequencerCostsTheOthersNothing(Blip blip) {
        try (var test = new ScriptedCluster(5)) {
            SimulatedNode target = test.getFollowers().getFirst();
            assertThat(countHandovers(test, blip.injectInto(test, target))).isZero();
            assertThat(test.findMaxLatency(List.of(target))).isLessThan(Duration.ofMillis(25));
        }
    }

    @ParameterizedTest
    @EnumSource
    void blipOnTheSequencerCostsOneHandover(Blip blip) {
        try (var test = new ScriptedCluster(5)) {
            SimulatedNode target = test.getSequencer();
            assertThat(countHandovers(test, blip.injectInto(test, target))).isOne();
            assertThat(test.findMaxLatency(List.of(target))).isLessThan(Duration.ofMillis(70));
        }
    }

    @Test
    void isolatedZoneWithTheSequencerAndItsSuccessorCostsOneHandover() {
        try (var test = new ScriptedCluster(9)) {
            List<SimulatedNode> zone =
                    List.of(test.getSequencer(), test.getFollowers().getLast());
            Runnable repair = test.network.partitionNodes(
                    Set.of(zone.getFirst().getId(), zone.getLast().getId()));
            assertThat(countHandovers(test, repair)).isOne();
            assertThat(test.findMaxLatency(zone)).isLessThan(Duration.ofMillis(70));
        }
    }

    @Test
    void starKeepsEveryNodeServingAndMovesTheSequencerToItsCenter() {
        try (var test = new ScriptedCluster(5)) {
            SimulatedNode center = test.getFollowers().getFirst();
            assertThat(countHandovers(test, test.network.reduceToStar(center))).isOne();
            assertThat(test.getSequencer()).isEqualTo(center);
            assertThat(test.findMaxLatency(List.of())).isLessThan(Duration.ofMillis(70));
        }
    }

    @Test
    void chainMovesTheSequencerToItsMiddle() {
        try (var test = new ScriptedCluster(9)) {
            Runnable repair = test.network.cutLinks(PartialCut.CHAIN::isLinkCut);
            assertThat(countHandovers(test, repair, 1000)).isOne();
            assertThat(test.getSequencer().getId()).isEqualTo(4);
        }
    }

    @ParameterizedTest
    @EnumSource
    void partialCutThatOutlastsTheEvictionTimeoutSettlesAndKeepsEveryNodeServing(PartialCut cut) {
        for (boolean targetsSequencer : List.of(true, false)) {
            try (var test = new ScriptedCluster(5)) {
                SimulatedNode target = targetsSequencer
                        ? test.getSequencer()
                        : test.getFollowers().getFirst();
                Runnable repair = cut.injectInto(test, target);
                assertThat(countHandovers(test, repair, LONG_CUT_MILLIS)).isLessThanOrEqualTo(2);
                assertThat(test.findMaxLatency(List.of())).isLessThan(Duration.ofMillis(80));
            }
        }
    }

    @Test
    void commitsResumeRightAfterABlipOnAllLinks() {
        try (var test = new ScriptedCluster(5)) {
            assertThat(countHandovers(test, test.network.cutLinks((_, _) -> true)))
                    .isLessThanOrEqualTo(1);
            assertThat(test.findMaxLatency(List.of())).isLessThan(Duration.ofMillis(BLIP_MILLIS + 200));
        }
    }

    @Test
    void flappingSequencerCausesOneHandoverAndNoViewChange() {
        try (var test = new ScriptedCluster(5)) {
            GroupStatus before = test.getStatus();
            SimulatedNode target = test.getSequencer();
            for (int cycle = 0; cycle < 20; cycle++) {
                Runnable repair = test.network.isolateNode(target);
                test.runForMillis(300);
                repair.run();
                test.runForMillis(300);
            }
            test.verifyRecovery();
            assertThat(test.getStatus().epoch()).isEqualTo(before.epoch() + 1);
            assertThat(test.getStatus().view()).isEqualTo(before.view());
        }
    }

    @Test
    void recentHandoversDelayTheNextOneByAtMostOneTimeout() {
        try (var test = new ScriptedCluster(3)) {
            for (int cycle = 0; cycle < 6; cycle++) {
                SimulatedNode target = test.getSequencer();
                Runnable repair = ProcessFaults.pauseNode(target);
                test.runForMillis(240);
                assertThat(test.getSequencer()).isNotEqualTo(target);
                repair.run();
                test.runForMillis(200);
            }
            test.verifyRecovery();
        }
    }

    @Test
    void shortPausesOfEveryMemberInTurnCauseNoHandover() {
        try (var test = new ScriptedCluster(5)) {
            long epoch = test.getStatus().epoch();
            List<SimulatedNode> nodes = new ArrayList<>(test.getFollowers());
            nodes.add(test.getSequencer());

            for (int pause = 0; pause < 25; pause++) {
                Runnable repair = ProcessFaults.pauseNode(nodes.get(pause % nodes.size()));
                test.runForMillis(70);
                repair.run();
                test.runForMillis(130);
            }

            test.verifyRecovery();
            assertThat(test.getStatus().epoch()).isEqualTo(epoch);
        }
    }

    @Test
    void memberThatHasJustReturnedIsNotTheNextSequencer() {
        try (var test = new ScriptedCluster(5)) {
            SimulatedNode returned = test.getSequencer();

            assertThat(countHandovers(test, ProcessFaults.pauseNode(returned), 1000))
                    .isOne();
            test.startLoad();
            assertThat(countHandovers(test, ProcessFaults.pauseNode(test.getSequencer()), 1000))
                    .isOne();

            assertThat(test.getSequencer()).isNotEqualTo(returned);
        }
    }

    private static long countHandovers(ScriptedCluster test, Runnable repair) {
        return countHandovers(test, repair, BLIP_MILLIS);
    }

    /** Lets the blip pass, checks that it caused no error and no view change, and returns the number of handovers. */
    static long countHandovers(ScriptedCluster test, Runnable repair, int durationMillis) {
        GroupStatus before = test.getStatus();
        test.runForMillis(durationMillis);
        repair.run();
        test.runForMillis(3000);
        test.verifyRecovery();
        assertThat(test.getHistory())
                .extracting(TransactionRecord::getOutcome)
                .containsOnly(TransactionRecord.Outcome.COMMITTED);
        assertThat(test.getStatus().view()).isEqualTo(before.view());
        return test.getStatus().epoch() - before.epoch();
    }
}
