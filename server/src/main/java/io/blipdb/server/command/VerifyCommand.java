package io.blipdb.server.command;

import io.blipdb.replication.verification.ChecksumReport;
import io.blipdb.server.admin.ControlClient;
import io.blipdb.server.monitor.NodeStatus.MemberState;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code blipdb verify}. */
@Command(
        name = "verify",
        description =
                "Compare the members' data checksums at one seqno. The exit code is 0 only if all answer and agree.")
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
        for (MemberState state : client.fetchStatus().members()) {
            table.addRow(
                    state.member().name(), checksums.getOrDefault(state.member().id(), "no answer"));
            haveAllAnswered &= checksums.containsKey(state.member().id());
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
