package io.blipdb.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.GroupStatus;
import io.blipdb.group.LearnerRole;
import io.blipdb.group.Member;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.cluster.NodeStorage;
import io.blipdb.testkit.simulation.cluster.SimulatedCluster;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.cluster.Variant;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import io.blipdb.testkit.simulation.fault.NetworkFaults;
import io.blipdb.testkit.simulation.invariant.TransactionRecord;
import io.blipdb.testkit.simulation.workload.Operation;
import io.blipdb.testkit.simulation.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A simulated cluster under a conflict-free load, for tests that script their faults. All times are virtual. */
final class ScriptedCluster implements AutoCloseable {
    private static final Workload.Profile LOAD =
            new Workload.Profile(400, List.of(Operation.Kind.INSERT, Operation.Kind.READ), 0, 0);

    final Scheduler scheduler;
    final Trace trace;
    final Simulation simulation;
    final SimulatedCluster cluster;
    final NetworkFaults network;

    ScriptedCluster(int nodeCount) {
        this(ClusterProfile.createDefault(nodeCount), Variant.PRODUCTION);
    }

    ScriptedCluster(ClusterProfile profile, Variant variant) {
        this(profile, variant, Long.getLong("simulation.seed", 1));
    }

    ScriptedCluster(ClusterProfile profile, Variant variant, long seed) {
        scheduler = new Scheduler(seed);
        trace = new Trace(scheduler, Boolean.getBoolean("simulation.trace") ? System.out::println : null);
        simulation = new Simulation(scheduler, profile, variant, trace);
        cluster = simulation.getCluster();
        network = new NetworkFaults(cluster);
        simulation.startAllNodes();
        simulation.awaitCondition("the cluster has formed", cluster::areAllPrimary);
        startLoad();
        runForMillis(1000);
    }

    void startLoad() {
        simulation.getWorkload().start(LOAD);
    }

    void runForMillis(long millis) {
        scheduler.runFor(Duration.ofMillis(millis));
    }

    SimulatedNode getSequencer() {
        return cluster.findSequencer().orElseThrow();
    }

    List<SimulatedNode> getFollowers() {
        return cluster.getNodes().stream()
                .filter(node -> !node.equals(getSequencer()))
                .toList();
    }

    List<SimulatedNode> getNodes(int... ids) {
        return Arrays.stream(ids).mapToObj(cluster::getNode).toList();
    }

    /** Returns the status of the current sequencer. */
    GroupStatus getStatus() {
        return getSequencer().getStatus();
    }

    TransactionRecord submitTransaction(int nodeId, Operation.Kind kind) {
        return simulation.getWorkload().submitTransaction(cluster.getNode(nodeId), new Operation(kind, 0, 0, 0));
    }

    List<TransactionRecord> getHistory() {
        return simulation.getWorkload().getHistory();
    }

    /** Returns the worst latency so far on the nodes other than {@code excluded}. */
    Duration findMaxLatency(List<SimulatedNode> excluded) {
        return getHistory().stream()
                .filter(record -> !excluded.contains(cluster.getNode(record.getNodeId())))
                .map(TransactionRecord::getLatency)
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    static List<NodeStorage> snapshotVolumes(List<SimulatedNode> nodes) {
        return nodes.stream().map(node -> node.getStorage().snapshotVolume()).toList();
    }

    /** Requests {@code members} on the sequencer, and returns the completed result. */
    CompletableFuture<Void> changeMembers(List<Member> members, boolean excludesEarlierSnapshots) {
        CompletableFuture<Void> result = excludesEarlierSnapshots
                ? cluster.changeMembersWithoutLimit(getSequencer(), members)
                : cluster.changeMembers(getSequencer(), members);
        simulation.awaitCondition("the change is answered", result::isDone);
        return result;
    }

    /** Starts the node of {@code member}, requests its addition, and returns the completed result. */
    CompletableFuture<Void> addMember(Member member, boolean excludesEarlierSnapshots) {
        List<Member> members = new ArrayList<>(cluster.findConfiguredMembers());
        members.add(member);
        cluster.startNode(cluster.getNode(member.id()));
        return changeMembers(members, excludesEarlierSnapshots);
    }

    /** Adds {@code memberCount} new members one after another. */
    void addMembers(int memberCount, boolean excludesEarlierSnapshots) {
        for (int index = 0; index < memberCount; index++) {
            assertThat(addMember(cluster.addNode(1), excludesEarlierSnapshots)).isCompleted();
        }
    }

    /** Starts {@code count} new learners, and waits until they have caught up. */
    List<SimulatedNode> addLearners(LearnerRole role, int count) {
        List<SimulatedNode> nodes =
                Stream.generate(() -> cluster.addLearner(role)).limit(count).toList();
        nodes.forEach(cluster::startNode);
        awaitLearners(nodes);
        return nodes;
    }

    void awaitLearners(List<SimulatedNode> nodes) {
        simulation.awaitCondition(
                "the learners have caught up",
                () -> nodes.stream()
                        .allMatch(node -> node.getStatus().waitingReason().isEmpty()));
    }

    /** Returns the transactions that {@code node} has received since {@code startNanos}. */
    List<TransactionRecord> listTransactions(SimulatedNode node, long startNanos) {
        return getHistory().stream()
                .filter(record -> record.getNodeId() == node.getId() && record.getStartNanos() >= startNanos)
                .toList();
    }

    /** Checks that all running members commit, and then the whole history. */
    void verifyRecovery() {
        simulation.awaitCommits();
        simulation.verifyHistory();
    }

    @Override
    public void close() {
        simulation.close();
    }
}
