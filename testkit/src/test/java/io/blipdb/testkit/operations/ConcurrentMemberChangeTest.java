package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import io.blipdb.group.Member;
import io.blipdb.server.admin.ControlClient;
import io.blipdb.server.admin.NodeControl.MemberChange;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.monitor.NodeStatus.MemberState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends the requests of two {@code blipdb member} commands that have listed the members at the same time. */
class ConcurrentMemberChangeTest {
    /** A node refreshes its status every half {@code handover_timeout}, which hides the bug in a round that spans that. */
    private static final int ROUND_COUNT = 10;

    @TempDir
    Path directory;

    @AfterEach
    void killAllNodes() throws IOException {
        LocalCluster.open(directory).kill();
    }

    @Test
    void changeOfAnOutdatedMemberListIsRefused() throws Exception {
        LocalCluster cluster = LocalCluster.create(
                directory,
                LocalCluster.createLoopbackMembers(1),
                Operator.ROOT_PASSWORD,
                Map.of("handover_timeout", "\"2s\"", "warm_up_timeout", "\"0s\""));
        cluster.start();
        ControlClient client = new ControlClient(cluster.getNode("node1").getConfig());

        for (int round = 0; round < ROUND_COUNT; round++) {
            // This outlasts the interval between requests to the sequencer, and shifts the round against the refresh.
            Thread.sleep(2000 + round * 370L % 1000);
            List<Member> listedMembers = listMembers(client);
            List<Member> changedMembers = replaceZone(listedMembers, "zone" + round);
            assertThat(client.changeMembers(new MemberChange(listedMembers, changedMembers, false)))
                    .isTrue();

            IOException refusal = catchIOException(() ->
                    client.changeMembers(new MemberChange(listedMembers, replaceZone(listedMembers, "other"), false)));

            assertThat(refusal).as("the refusal of the second change").hasMessageContaining("changed concurrently");
            waitUntil("the first change is listed", () -> listMembers(client).equals(changedMembers));
        }
    }

    private static List<Member> listMembers(ControlClient client) throws IOException {
        return client.fetchStatus().members().stream().map(MemberState::member).toList();
    }

    /** Unlike a weight, a zone changes no votes, so its command returns after one commit. */
    private static List<Member> replaceZone(List<Member> members, String zone) {
        return members.stream()
                .map(member ->
                        new Member(member.id(), member.name(), member.host(), member.port(), zone, member.weight()))
                .toList();
    }
}
