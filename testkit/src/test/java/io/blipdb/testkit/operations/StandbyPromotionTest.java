package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.formatConfigOption;
import static io.blipdb.testkit.operations.Operator.openConnection;
import static io.blipdb.testkit.operations.Operator.runBlipDb;
import static io.blipdb.testkit.operations.Operator.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.group.LearnerRole;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.storage.Directories;
import io.blipdb.testkit.fault.LocalRouters;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StandbyPromotionTest {
    private static final String COUNT_QUERY = "SELECT COUNT(*) FROM shop.bookings";
    private static final String STANDBY_NAMES = "standby1,standby2";

    @Test
    void standbysArePromotedWithTheLongestLogAndTheOldMachineReturnsAsAStandby(@TempDir Path directory)
            throws Exception {
        try (LocalCluster original = Operator.createCluster(directory, 1, 1)) {
            LocalNode member = original.getNode("node1");
            LocalNode behind = original.addLearner(LearnerRole.STANDBY, "standby1", "");
            LocalNode ahead = original.addLearner(LearnerRole.STANDBY, "standby2", "");
            original.start();
            BookingWriter.createTable(member);
            waitForStandby(behind, member);
            behind.kill();
            executeSql(member, "INSERT INTO shop.bookings VALUES (1), (2)");
            executeSql(member, "CREATE USER app IDENTIFIED BY 'secret'");
            waitForStandby(ahead, member);
            assertThatThrownBy(() -> executeSql(ahead, COUNT_QUERY)).hasFieldOrPropertyWithValue("errorCode", 1047);
            assertThat(promote(1, ahead, STANDBY_NAMES)).contains("in use by a running node");
            ahead.kill();
            assertThat(promote(1, ahead, STANDBY_NAMES)).contains("[node1] are running and have a quorum");

            member.kill();
            assertThat(runBlipDb(1, "standby", "promote", formatConfigOption(behind), "--standbys", STANDBY_NAMES))
                    .contains("The log of standby1 ends at seqno", "Nothing was changed");
            // As if standby3 had been added after the end of this log.
            assertThat(promote(1, behind, STANDBY_NAMES + ",standby3")).contains("promote the others without standby1");
            promote(0, behind, STANDBY_NAMES);
            promote(0, ahead, STANDBY_NAMES);
        }
        // The old member must stay stopped.
        Directories.deleteRecursively(directory.resolve("node1"));
        runBlipDb(0, "config", "promote-standbys", "--output-dir", directory);

        try (LocalCluster promoted = LocalCluster.open(directory)) {
            promoted.start();
            LocalNode member = promoted.getNode("standby1");
            assertThat(executeSql(member, COUNT_QUERY)).containsExactly("2");
            assertThat(executeSql(member, "SHOW GRANTS FOR app")).isNotEmpty();
            assertThat(executeSql(member, "SHOW STATUS LIKE 'blipdb_snapshot_transfers'"))
                    .contains("0");

            LocalNode returned = promoted.addLearner(LearnerRole.STANDBY, "node1", "");
            promoted.start();
            executeSql(member, "INSERT INTO shop.bookings VALUES (3)");
            waitForStandby(returned, member);
            promoted.stop();
            promote(0, returned, "node1");
        }
        Directories.deleteRecursively(directory.resolve("standby1"));
        Directories.deleteRecursively(directory.resolve("standby2"));
        runBlipDb(0, "config", "promote-standbys", "--output-dir", directory);

        try (LocalCluster back = LocalCluster.open(directory);
                LocalRouters routers = new LocalRouters(back, 1)) {
            back.start();
            routers.start();
            try (Connection session =
                    openConnection(routers.listClientEndpoints().getFirst())) {
                assertThat(executeSql(session, COUNT_QUERY)).containsExactly("3");
            }
        }
    }

    private static void waitForStandby(LocalNode standby, LocalNode member) throws Exception {
        long seqno = Long.parseLong(
                executeSql(member, "SHOW STATUS LIKE 'wsrep_last_committed'").getLast());
        waitUntil(
                standby.getName() + " has applied seqno " + seqno,
                () -> member.getAdminClient().fetchStatus().learners().stream()
                        .anyMatch(state ->
                                state.node().name().equals(standby.getName()) && state.appliedSeqno() >= seqno));
    }

    private static String promote(int expectedExitCode, LocalNode standby, String standbyNames) throws Exception {
        return runBlipDb(
                expectedExitCode,
                "standby",
                "promote",
                formatConfigOption(standby),
                "--standbys",
                standbyNames,
                "--confirm-primary-stopped");
    }
}
