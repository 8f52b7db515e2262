package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.formatConfigOption;
import static io.blipdb.testkit.operations.Operator.runBlipDb;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.server.config.MemberConfig;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoredMembersTest {
    @Test
    void restoredClusterFormsIfAnIdHadAnotherNameInTheBackup(@TempDir Path directory) throws Exception {
        Path backup = directory.resolve("backup");
        try (LocalCluster original = Operator.createCluster(directory.resolve("original"), 2)) {
            original.start();
            LocalNode node = original.getNode("node1");
            BookingWriter.createTable(node);
            executeSql(node, "INSERT INTO shop.bookings VALUES (1)");
            runBlipDb(0, "backup", "create", formatConfigOption(node), backup);
        }
        List<MemberConfig> members = LocalCluster.createLoopbackMembers(2);
        MemberConfig last = members.getLast();
        var renamed = new MemberConfig(last.id(), "node3", last.host(), last.zone(), last.weight(), last.ports());
        try (LocalCluster restored = LocalCluster.create(
                directory.resolve("restored"),
                List.of(members.getFirst(), renamed),
                Operator.ROOT_PASSWORD,
                Map.of("warm_up_timeout", "'0s'"))) {
            LocalNode origin = restored.getNode("node3");
            runBlipDb(0, "backup", "restore", formatConfigOption(origin), backup);
            restored.start();

            assertThat(executeSql(restored.getNode("node1"), "SELECT id FROM shop.bookings"))
                    .containsExactly("1");
        }
    }
}
