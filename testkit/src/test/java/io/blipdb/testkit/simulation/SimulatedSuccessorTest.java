package io.blipdb.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.LearnerRole;
import io.blipdb.replication.TransactionManager;
import io.blipdb.testkit.simulation.cluster.NodeStorage;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A second process with a member's configuration. To the others, a killed first process looks like one that is cut off and
 * still checks privileges and passwords in its own catalog.
 */
class SimulatedSuccessorTest {
    private static final Duration LOGIN_LEASE = Duration.ofSeconds(9);

    enum Disk {
        EMPTY,
        COPIED_FILES,
        VOLUME_SNAPSHOT
    }

    @ParameterizedTest
    @EnumSource
    void accountStatementWaitsForTheLeaseOfThePredecessor(Disk disk) {
        try (var test = new ScriptedCluster(3)) {
            SimulatedNode replica = test.addLearners(LearnerRole.REPLICA, 1).getFirst();
            SimulatedNode member = test.getFollowers().getFirst();
            List<SimulatedNode> observers =
                    List.of(test.getSequencer(), test.getFollowers().getLast(), replica);
            long startNanos = test.scheduler.getNowNanos();
            long seqno = startSuccessor(test, member, disk);

            assertLeaseIsAwaited(test, observers, seqno, startNanos);
        }
    }

    @Test
    void restartedObserverAndNewSequencerWaitForTheLeaseOfThePredecessor() {
        try (var test = new ScriptedCluster(5)) {
            SimulatedNode sequencer = test.getSequencer();
            SimulatedNode member = test.getFollowers().getFirst();
            long startNanos = test.scheduler.getNowNanos();
            long seqno = startSuccessor(test, member, Disk.EMPTY);
            test.simulation.awaitCommits();
            var flush = sequencer.getProcess().flushStore();
            test.simulation.awaitCondition("the store is flushed", flush::isDone);
            sequencer.kill();
            test.cluster.startNode(sequencer);
            test.simulation.awaitCommits();

            assertLeaseIsAwaited(test, test.cluster.getNodes(), seqno, startNanos);
        }
    }

    @Test
    void restartWithAMatchingWitnessDelaysNoAccountStatement() {
        try (var test = new ScriptedCluster(3)) {
            SimulatedNode member = test.getFollowers().getFirst();
            member.kill();
            test.cluster.startNode(member);
            test.simulation.awaitCommits();
            long seqno = test.getStatus().committedSeqno();
            test.runForMillis(200);

            assertThat(test.cluster.getNodes())
                    .allMatch(node -> getManager(node).isAppliedByView(seqno));
        }
    }

    /** Returns a committed seqno that the predecessor has not applied. */
    private static long startSuccessor(ScriptedCluster test, SimulatedNode member, Disk disk) {
        RandomGenerator random = test.scheduler.getRandom();
        member.losePower();
        member.replaceStorage(
                switch (disk) {
                    case EMPTY -> NodeStorage.createEmpty(random);
                    case COPIED_FILES -> member.getStorage().copyFiles(random);
                    case VOLUME_SNAPSHOT -> member.getStorage().snapshotVolume();
                });
        test.runForMillis(500);
        test.cluster.startNode(member);
        return test.getStatus().committedSeqno();
    }

    private static void assertLeaseIsAwaited(
            ScriptedCluster test, List<SimulatedNode> observers, long seqno, long startNanos) {
        while (test.scheduler.getNowNanos() - startNanos < LOGIN_LEASE.toNanos()) {
            observers.forEach(observer -> getManager(observer).requestApplyConfirmations(seqno));
            assertThat(observers)
                    .as("nodes that return after %d ns", test.scheduler.getNowNanos() - startNanos)
                    .noneMatch(observer -> getManager(observer).isAppliedByView(seqno));
            test.runForMillis(10);
        }
        test.simulation.awaitCondition(
                "the statement returns",
                () -> observers.stream()
                        .allMatch(observer -> getManager(observer).isAppliedByView(seqno)));
        test.verifyRecovery();
    }

    private static TransactionManager getManager(SimulatedNode node) {
        return node.getProcess().getTransactionManager();
    }
}
