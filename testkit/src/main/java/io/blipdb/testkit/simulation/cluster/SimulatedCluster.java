package io.blipdb.testkit.simulation.cluster;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.group.BufferLimits;
import io.blipdb.group.GroupConfig;
import io.blipdb.group.GroupStatus;
import io.blipdb.group.Member;
import io.blipdb.group.StartMode;
import io.blipdb.testkit.simulation.invariant.ReportedMembers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The nodes of one simulation, and the member list that the operator has put in their configuration files. */
public final class SimulatedCluster implements AutoCloseable {
    private final SimulationContext context;
    private final FileSystem fileSystem = Jimfs.newFileSystem(Configuration.unix());
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final List<Member> listedMembers = new ArrayList<>();

    /** By node id: the members that existed when its file was generated. */
    private final List<List<Member>> generatedMemberLists = new ArrayList<>();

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
        return nodes.get(id);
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
        if (!node.isRunning()) {
            // The operator's copies hold the founding permit until a member is added; here it never expires.
            boolean hasPermit = nodes.size() == context.profile().weights().size();
            startNode(
                    node,
                    areFilesUpdated ? listedMembers : generatedMemberLists.get(node.getId()),
                    hasPermit ? StartMode.FOUND : StartMode.JOIN);
        }
    }

    public void startNode(SimulatedNode node, List<Member> members, StartMode startMode) {
        node.startProcess(new GroupConfig(
                node.getId(),
                members,
                GroupConfig.DEFAULT_HANDOVER_TIMEOUT,
                context.profile().evictionTimeout(),
                context.variant().decorateStartMode(startMode),
                BufferLimits.MAX,
                context.variant().getVersions(node.getId())));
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
        nodes.stream()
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
        return nodes.stream()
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
