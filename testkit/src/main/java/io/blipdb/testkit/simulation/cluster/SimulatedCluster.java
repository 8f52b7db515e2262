package io.blipdb.testkit.simulation.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.group.BufferLimits;
import io.blipdb.group.GroupConfig;
import io.blipdb.group.GroupStatus;
import io.blipdb.group.Learner;
import io.blipdb.group.LearnerIdentity;
import io.blipdb.group.LearnerRole;
import io.blipdb.group.Member;
import io.blipdb.group.StartMode;
import io.blipdb.testkit.simulation.invariant.ReportedMembers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The nodes of one simulation, and the member list that the operator has put in their configuration files. */
public final class SimulatedCluster implements AutoCloseable {
    private static final long PROMOTION_ID = 1L << 40;

    private final SimulationContext context;
    private final FileSystem fileSystem = Jimfs.newFileSystem(Configuration.unix());
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final List<Member> listedMembers = new ArrayList<>();

    /** By node id: the members that existed when its file was generated. */
    private final List<List<Member>> generatedMemberLists = new ArrayList<>();

    private final Map<Integer, SimulatedNode> learnerNodesById = new TreeMap<>();
    private final Map<Integer, Learner> learnersById = new TreeMap<>();
    private boolean areFilesUpdated = true;

    public SimulatedCluster(SimulationContext context) {
        this.context = context;
        context.profile().weights().forEach(this::addNode);
        generatedMemberLists.replaceAll(_ -> List.copyOf(listedMembers));
    }

    /** From now on, each node starts with the file that was generated for it, whoever was added since. */
    public void keepConfigurationFilesStale() {
        areFilesUpdated = false;
    }

    public SimulationContext getContext() {
        return context;
    }

    /** Returns every node, including those that were removed from the configuration or not yet added to it. */
    public List<SimulatedNode> getNodes() {
        return List.copyOf(nodes);
    }

    public SimulatedNode getNode(int id) {
        return Member.isLearnerId(id) ? requireNonNull(learnerNodesById.get(id)) : nodes.get(id);
    }

    public List<SimulatedNode> getLearnerNodes() {
        return List.copyOf(learnerNodesById.values());
    }

    public List<SimulatedNode> getNodesAndLearners() {
        return Stream.concat(nodes.stream(), learnerNodesById.values().stream()).toList();
    }

    public Learner getLearner(SimulatedNode node) {
        return requireNonNull(learnersById.get(node.getId()));
    }

    /** Provisions a stopped replica or standby with an empty disk. */
    @CanIgnoreReturnValue
    public SimulatedNode addLearner(LearnerRole role) {
        int id = Member.ID_LIMIT + learnersById.size();
        SimulatedNode node = new SimulatedNode(id, context, fileSystem.getPath("/transfer" + id));
        learnerNodesById.put(id, node);
        context.network().addNode(id);
        issueLearner(node, role, 1);
        return node;
    }

    /** Stops the learner, and gives its id to a new one with an empty disk. */
    public void replaceLearner(SimulatedNode node) {
        LearnerIdentity identity = getLearner(node).identity();
        node.replaceStorage(NodeStorage.createEmpty(context.scheduler().getRandom()));
        issueLearner(node, identity.role(), identity.generation() + 1);
    }

    private void issueLearner(SimulatedNode node, LearnerRole role, long generation) {
        var identity =
                new LearnerIdentity(role + "-" + node.getId() + "-" + generation, role, node.getId(), generation);
        learnersById.put(
                node.getId(),
                new Learner(
                        identity,
                        "simulated",
                        node.getId(),
                        node.getId() + 1,
                        1,
                        "zone" + node.getId() % 2,
                        role == LearnerRole.REPLICA ? Learner.DEFAULT_POOL : ""));
    }

    /** Provisions a stopped node with an empty disk. */
    @CanIgnoreReturnValue
    public Member addNode(int weight) {
        int id = nodes.size();
        SimulatedNode node = new SimulatedNode(id, context, fileSystem.getPath("/transfer" + id));
        nodes.add(node);
        listedMembers.add(new Member(id, node.toString(), "simulated", id, "zone" + id / 2, weight));
        generatedMemberLists.add(List.copyOf(listedMembers));
        return listedMembers.getLast();
    }

    /** Starts {@code node} unless it is running. */
    public void startNode(SimulatedNode node) {
        if (!node.isRunning() && Member.isLearnerId(node.getId())) {
            startNode(node, areFilesUpdated ? listedMembers : generatedMemberLists.getFirst(), StartMode.JOIN);
        } else if (!node.isRunning()) {
            // The operator's copies hold the founding permit until a member is added; here it never expires.
            boolean hasPermit = nodes.size() == context.profile().weights().size();
            startNode(
                    node,
                    areFilesUpdated ? listedMembers : generatedMemberLists.get(node.getId()),
                    hasPermit ? StartMode.FOUND : StartMode.JOIN);
        }
    }

    public void startNode(SimulatedNode node, List<Member> members, StartMode startMode) {
        startProcess(node, members, startMode, 0);
    }

    /** Starts {@code node}, whose disk was a standby's, as one of {@code members}. */
    public void startPromotedNode(SimulatedNode node, List<Member> members) {
        startProcess(node, members, StartMode.JOIN, PROMOTION_ID);
    }

    private void startProcess(SimulatedNode node, List<Member> members, StartMode startMode, long promotionId) {
        node.startProcess(new GroupConfig(
                node.getId(),
                members,
                GroupConfig.DEFAULT_HANDOVER_TIMEOUT,
                context.profile().evictionTimeout(),
                context.variant().decorateStartMode(startMode),
                BufferLimits.MAX,
                context.variant().getVersions(node.getId()),
                learnersById.get(node.getId()),
                promotionId));
    }

    /** Returns the members according to the running node that has applied the most. */
    public List<Member> findConfiguredMembers() {
        return nodes.stream()
                .filter(SimulatedNode::isRunning)
                .map(SimulatedNode::getStatus)
                .max(Comparator.comparingLong(GroupStatus::appliedSeqno))
                .map(status -> status.members().stream()
                        .map(GroupStatus.MemberStatus::member)
                        .toList())
                .orElse(List.copyOf(listedMembers));
    }

    /** Asks {@code node} for a change of members, and tells the invariants when it reports the change as done. */
    @CanIgnoreReturnValue
    public CompletableFuture<Void> changeMembers(SimulatedNode node, List<Member> members) {
        return observeChange(
                members,
                context.variant().decorateGroup(node.getProcess().getGroup()).reconfigure(members));
    }

    /** Like {@link #changeMembers}, with the operator's statement that no earlier snapshot of a volume exists. */
    @CanIgnoreReturnValue
    public CompletableFuture<Void> changeMembersWithoutLimit(SimulatedNode node, List<Member> members) {
        context.trace().recordEvent("operator excludes earlier snapshots");
        return observeChange(members, node.getProcess().getGroup().reconfigure(members, true));
    }

    private CompletableFuture<Void> observeChange(List<Member> members, CompletableFuture<Void> result) {
        ReportedMembers invariant = context.invariants().reportedMembers();
        int requestId = invariant.recordRequest();
        return result.thenRun(() -> {
            context.trace().recordEvent("reconfiguration in force", members);
            invariant.recordCompletion(requestId, members);
        });
    }

    public List<SimulatedNode> findConfiguredNodes() {
        return findConfiguredMembers().stream()
                .map(member -> nodes.get(member.id()))
                .toList();
    }

    public boolean areAllPrimary() {
        return findConfiguredNodes().stream().allMatch(SimulatedNode::isPrimary);
    }

    public Optional<SimulatedNode> findSequencer() {
        return nodes.stream()
                .filter(node -> node.isRunning() && node.getStatus().sequencerId() == node.getId())
                .max(Comparator.comparingLong(node -> node.getStatus().epoch()));
    }

    @Override
    public void close() {
        getNodesAndLearners().stream()
                .filter(SimulatedNode::isRunning)
                .forEach(node -> node.getProcess().closeStore());
        try {
            fileSystem.close();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    @Override
    public String toString() {
        return getNodesAndLearners().stream()
                .map(node -> "\n  " + node + (node.isRunning() ? describeStatus(node.getStatus()) : " is stopped"))
                .collect(Collectors.joining());
    }

    private static String describeStatus(GroupStatus status) {
        return ": primary %s, epoch %d, sequencer %d, applied %d of %d, %s %s"
                .formatted(
                        status.primary(),
                        status.epoch(),
                        status.sequencerId(),
                        status.appliedSeqno(),
                        status.committedSeqno(),
                        status.view(),
                        status.waitingReason());
    }
}
