package io.blipdb.server.command;

import io.blipdb.group.Member;
import io.blipdb.replication.verification.ChecksumReport;
import io.blipdb.server.admin.ControlClient;
import io.blipdb.server.monitor.NodeStatus;
import io.blipdb.server.monitor.NodeStatus.LearnerState;
import io.blipdb.server.monitor.NodeStatus.MemberState;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code blipdb verify}. */
@Command(
        name = "verify",
        description =
                "Compare the checksums of the members and serving replicas at one seqno. The exit code is 0 only if all answer and agree.")
public final class VerifyCommand implements Callable<Integer> {
    @Mixin
    ConfigOption configOption = new ConfigOption();

    @Override
    public Integer call() throws IOException {
        ControlClient client = configOption.connectToNode();
        ChecksumReport report = client.computeChecksums();
        Map<Integer, String> checksums = report.checksumsByMemberId();
        TextTable table = new TextTable("MEMBER", "CHECKSUM AT SEQNO " + report.seqno());
        boolean haveAllAnswered = true;
        NodeStatus status = client.fetchStatus();
        List<Member> nodes = Stream.concat(
                        status.members().stream().map(MemberState::member),
                        status.learners().stream().filter(LearnerState::inView).map(LearnerState::node))
                .toList();
        for (Member node : nodes) {
            table.addRow(node.name(), checksums.getOrDefault(node.id(), "no answer"));
            haveAllAnswered &= checksums.containsKey(node.id());
        }
        table.printRows();
        if (Set.copyOf(checksums.values()).size() > 1) {
            System.out.println(
                    "The replicas DIFFER. Stop the deviating node, move its data directory away and start it.");
            return 1;
        }
        System.out.println(haveAllAnswered ? "All replicas are identical." : "Not all members answered.");
        return haveAllAnswered ? 0 : 1;
    }
}
