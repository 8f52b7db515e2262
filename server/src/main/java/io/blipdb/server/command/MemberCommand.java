package io.blipdb.server.command;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.group.Learner;
import io.blipdb.group.Member;
import io.blipdb.group.VersionRange;
import io.blipdb.server.admin.ControlClient;
import io.blipdb.server.admin.NodeControl.MemberChange;
import io.blipdb.server.config.MemberSpecification;
import io.blipdb.server.monitor.NodeStatus;
import io.blipdb.server.monitor.NodeStatus.LearnerState;
import io.blipdb.server.monitor.NodeStatus.MemberState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code blipdb member}. */
@Command(name = "member", description = "List or change the members of a running cluster.")
public final class MemberCommand {
    /** The option that lifts the growth limit. */
    static final class SnapshotOption {
        @Option(
                names = "--confirm-no-earlier-snapshots",
                description = "State that no snapshot or copy of a current or former member's data volume exists,"
                        + " which lifts the growth limit. Backups do not count.")
        boolean excludesEarlierSnapshots;
    }

    /** Under load no member has applied everything, so it has caught up if it has what was committed this long ago. */
    private static final Duration MAX_LAG = Duration.ofMillis(300);

    @Command(name = "list", description = "Show the members, replicas and standbys as one node sees them.")
    void listMembers(@Mixin ConfigOption configOption) throws IOException {
        ControlClient client = configOption.connectToNode();
        long earlierSeqno = client.fetchStatus().committedSeqno();
        Uninterruptibles.sleepUninterruptibly(MAX_LAG);
        NodeStatus status = client.fetchStatus();
        TextTable table = new TextTable(
                "ID",
                "NAME",
                "ADDRESS",
                "ZONE",
                "WEIGHT",
                "VOTING",
                "IN VIEW",
                "REACHABLE",
                "SEQUENCER",
                "APPLIED SEQNO",
                "CAUGHT UP",
                "CLUSTER VERSIONS",
                "ROLE",
                "POOL",
                "LAG");
        for (MemberState state : status.members()) {
            Member member = state.member();
            table.addRow(
                    member.id(),
                    member.name(),
                    HostAndPort.fromParts(member.host(), member.port()),
                    member.zone(),
                    member.weight(),
                    state.voting(),
                    state.inView(),
                    state.reachable(),
                    member.name().equals(status.sequencer()),
                    state.appliedSeqno(),
                    state.voting() && state.inView() && state.reachable() && state.appliedSeqno() >= earlierSeqno,
                    state.supportedVersions().equals(VersionRange.UNKNOWN) ? "unknown" : state.supportedVersions(),
                    "member",
                    Learner.DEFAULT_POOL,
                    "-");
        }
        for (LearnerState state : status.learners()) {
            Member node = state.node();
            table.addRow(
                    node.id(),
                    node.name(),
                    HostAndPort.fromParts(node.host(), node.port()),
                    node.zone(),
                    "-",
                    false,
                    state.inView(),
                    state.reachable(),
                    false,
                    state.appliedSeqno(),
                    state.reachable() && state.appliedSeqno() >= earlierSeqno,
                    "-",
                    state.role(),
                    state.pool().isEmpty() ? "-" : state.pool(),
                    state.lagMillis() + " ms");
        }
        table.printRows();
    }

    @Command(
            name = "add",
            description =
                    "Add a member, and wait until it has caught up and votes. `config add-member` prints the arguments.")
    void addMember(
            @Mixin ConfigOption configOption,
            @Option(
                            names = "--id",
                            required = true,
                            paramLabel = "ID",
                            description = "The id in the new member's configuration.")
                    int id,
            @Mixin MemberOption option,
            @Mixin SnapshotOption snapshotOption)
            throws IOException {
        Member added = MemberSpecification.parseMember(id, option.specification).toMember();
        String replacedName = option.replacedName;
        changeMembers(configOption, snapshotOption, members -> {
            // A change that waits at the growth limit is repeated with the confirmation.
            if (snapshotOption.excludesEarlierSnapshots && members.contains(added)) {
                members.removeIf(member -> member.name().equals(replacedName) && !member.equals(added));
                return;
            }
            if (replacedName != null) {
                members.remove(findMember(members, replacedName));
            }
            members.add(added);
        });
    }

    @Command(name = "remove", description = "Remove a member, or revoke a replica or standby, running or not.")
    void removeMember(
            @Mixin ConfigOption configOption,
            @Parameters(paramLabel = "NAME") String name,
            @Mixin SnapshotOption snapshotOption)
            throws IOException {
        ControlClient client = configOption.connectToNode();
        if (client.fetchStatus().learners().stream()
                .anyMatch(state -> state.node().name().equals(name))) {
            client.removeLearner(name);
            System.out.printf(
                    "%s is removed, and its certificate is revoked. Stop it, and free its id where the configuration was generated:%n  blipdb config remove-replica --output-dir DIR %s%n",
                    name, name);
            return;
        }
        changeMembers(configOption, snapshotOption, members -> members.remove(findMember(members, name)));
    }

    @Command(name = "reweight", description = "Change a member's weight.")
    void reweightMember(
            @Mixin ConfigOption configOption,
            @Parameters(index = "0", paramLabel = "NAME") String name,
            @Parameters(index = "1", paramLabel = "WEIGHT") int weight,
            @Mixin SnapshotOption snapshotOption)
            throws IOException {
        changeMembers(configOption, snapshotOption, members -> {
            Member member = findMember(members, name);
            members.set(
                    members.indexOf(member),
                    new Member(member.id(), name, member.host(), member.port(), member.zone(), weight));
        });
    }

    private static void changeMembers(
            ConfigOption configOption, SnapshotOption snapshotOption, Consumer<List<Member>> edit) throws IOException {
        ControlClient client = configOption.connectToNode();
        List<Member> current =
                client.fetchStatus().members().stream().map(MemberState::member).toList();
        List<Member> changed = new ArrayList<>(current);
        edit.accept(changed);
        System.out.println("The change takes effect once its quorum is reachable and every new member has caught up.");
        if (client.changeMembers(
                new MemberChange(current, Member.validateAll(changed), snapshotOption.excludesEarlierSnapshots))) {
            System.out.println("The change is in force.");
            return;
        }
        String message =
                "The change is NOT in force yet. It takes effect by itself when the unreachable members run and"
                        + " have caught up; see `member list`.";
        // A member may be added before it is started. Every other change is followed by steps that rely on it.
        if (!changed.containsAll(current)) {
            throw new IOException(message + " Until then the previous votes apply, so keep removed members running.");
        }
        System.out.println(message);
    }

    private static Member findMember(List<Member> members, String name) {
        return members.stream()
                .filter(member -> member.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no member named '" + name + "'; the members are "
                        + members.stream().map(Member::name).toList()));
    }
}
