package io.blipdb.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.blipdb.group.Member;
import io.blipdb.testkit.knownissue.ExpectedFailure;
import io.blipdb.testkit.simulation.cluster.NodeStorage;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Volumes that return to a time before the cluster grew, beside configuration files that list all members. */
class SimulatedGrowthRollbackTest {
    @Test
    @ExpectedFailure(issue = "restored_founders_split_cluster", message = "InvariantViolation")
    void twoRestoredFoundersWaitForTheMembersInTheirFiles() {
        try (var test = new ScriptedCluster(2)) {
            List<SimulatedNode> founders = test.getNodes(0, 1);
            List<NodeStorage> snapshots = founders.stream()
                    .map(founder -> founder.getStorage().snapshotVolume())
                    .toList();
            addThreeMembers(test);
            test.cluster.getNodes().forEach(SimulatedNode::losePower);
            test.runForMillis(500);
            for (int index = 0; index < founders.size(); index++) {
                founders.get(index).replaceStorage(snapshots.get(index));
            }
            founders.forEach(test.cluster::startNode);

            assertThatCode(() -> test.runForMillis(5000)).doesNotThrowAnyException();
            assertThat(founders).noneMatch(SimulatedNode::isPrimary);
        }
    }

    private static void addThreeMembers(ScriptedCluster test) {
        List<Member> members = new ArrayList<>(test.cluster.findConfiguredMembers());
        List<Member> added = List.of(test.cluster.addNode(1), test.cluster.addNode(1), test.cluster.addNode(1));
        members.addAll(added);
        added.forEach(member -> test.cluster.startNode(test.cluster.getNode(member.id())));
        var result = test.cluster.changeMembers(test.getSequencer(), members);
        test.simulation.awaitCondition("the change is in force", result::isDone);
        assertThat(result).isCompleted();
        test.simulation.awaitCommits();
    }
}
