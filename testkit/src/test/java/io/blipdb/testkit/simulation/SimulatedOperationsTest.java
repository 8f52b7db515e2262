package io.blipdb.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.GroupStatus;
import io.blipdb.group.Member;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.invariant.TransactionRecord;
import io.blipdb.testkit.simulation.workload.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class SimulatedOperationsTest {
    @Test
    void replacingTheSequencerFailsNoTransactionOnTheOtherMembers() {
        try (var test = new ScriptedCluster(3)) {
            SimulatedNode replaced = test.getSequencer();
            List<SimulatedNode> others = test.getFollowers();
            List<Member> members = new ArrayList<>(test.cluster.findConfiguredMembers());
            members.removeIf(member -> member.id() == replaced.getId());
            members.add(test.cluster.addNode(1));
            CompletableFuture<Void> result =
                    others.getFirst().getProcess().getGroup().reconfigure(members);
            test.simulation.startAllNodes();
            test.runForMillis(3000);
            assertThat(result).isCompletedWithValue(null);
            assertThat(test.getHistory())
                    .filteredOn(record -> others.contains(test.cluster.getNode(record.getNodeId())))
                    .noneMatch(record -> record.getOutcome() == TransactionRecord.Outcome.FAILED);

            // The newcomer and one old member are a quorum only in the new configuration.
            replaced.losePower();
            others.getFirst().losePower();
            test.verifyRecovery();
        }
    }

    @Test
    void singleMemberGrowsIntoACluster() {
        try (var test = new ScriptedCluster(1)) {
            List<Member> members = List.of(
                    test.cluster.findConfiguredMembers().getFirst(), test.cluster.addNode(1), test.cluster.addNode(1));
            test.getSequencer().getProcess().getGroup().reconfigure(members);
            test.runForMillis(1000);
            assertThat(test.getStatus().members())
                    .extracting(GroupStatus.MemberStatus::voting)
                    .containsExactly(true, false, false);
            test.simulation.startAllNodes();
            test.simulation.awaitCommits();
            test.cluster.getNode(0).losePower();
            test.verifyRecovery();
        }
    }

    @Test
    void oneOfTwoConcurrentReconfigurationsFails() {
        try (var test = new ScriptedCluster(3)) {
            List<CompletableFuture<Void>> results = new ArrayList<>();
            for (SimulatedNode node : test.getNodes(0, 1)) {
                List<Member> members = new ArrayList<>(test.cluster.findConfiguredMembers());
                members.add(test.cluster.addNode(1));
                results.add(node.getProcess().getGroup().reconfigure(members));
            }
            test.runForMillis(1000);
            assertThat(results)
                    .extracting(CompletableFuture::state)
                    .containsExactlyInAnyOrder(Future.State.SUCCESS, Future.State.FAILED);
        }
    }

    @Test
    void leavingSequencerHandsOverWithoutWaitingForATimeout() {
        try (var test = new ScriptedCluster(5)) {
            SimulatedNode leaver = test.getSequencer();
            CompletableFuture<Void> departure = leaver.getProcess().getGroup().leave();
            assertThat(test.scheduler.runUntil(departure::isDone, Duration.ofSeconds(1)))
                    .isTrue();
            leaver.kill();
            test.verifyRecovery();
            assertThat(test.getStatus().view().memberIds()).hasSize(4);
            assertThat(test.findMaxLatency(List.of(leaver))).isLessThan(Duration.ofMillis(40));
        }
    }

    @Test
    void largeTransactionCausesNoHandoverAndDoesNotBlockOtherOrigins() {
        try (var test = new ScriptedCluster(3)) {
            GroupStatus before = test.getStatus();
            SimulatedNode origin = test.getFollowers().getFirst();
            TransactionRecord large = test.simulation
                    .getWorkload()
                    .submitTransaction(origin, new Operation(Operation.Kind.INSERT, 0, 128 << 20));
            test.runForMillis(3000);
            test.verifyRecovery();
            assertThat(large.getOutcome()).isEqualTo(TransactionRecord.Outcome.COMMITTED);
            assertThat(test.getStatus().epoch()).isEqualTo(before.epoch());
            assertThat(test.findMaxLatency(List.of(origin))).isLessThan(Duration.ofMillis(60));
        }
    }
}
