package io.blipdb.testkit.comparison;

import io.blipdb.testkit.fault.ClusterUnderTest;
import io.blipdb.testkit.fault.host.SystemCommands;
import io.blipdb.testkit.fault.host.TestHosts;
import java.io.IOException;
import java.nio.file.Path;

/** Starts multi-primary MySQL Group Replication from the server that {@code scripts/setup} installs. */
final class GroupReplicationLauncher implements ClusterUnderTest.Launcher {
    private static final int ONLINE_TIMEOUT_SECONDS = 120;

    @Override
    public ClusterUnderTest startCluster(TestHosts hosts, boolean separateVolumes)
            throws IOException, InterruptedException {
        String program = Path.of(System.getProperty("blipdb.home"), "build/tools/mysql/bin/mysqld")
                .toString();
        InnoDbServers servers = new InnoDbServers(hosts, "group-replication.cnf", separateVolumes);
        for (int nodeIndex = 0; nodeIndex < hosts.getNodeCount(); nodeIndex++) {
            SystemCommands.runCommand(program, servers.getDefaultsOption(nodeIndex), "--initialize-insecure");
            servers.startServer(nodeIndex, program);
            servers.executeAsRoot(
                    nodeIndex,
                    servers.formatCreateUser() + "RESET BINARY LOGS AND GTIDS;"
                            + "SET GLOBAL group_replication_bootstrap_group = " + (nodeIndex == 0) + ";"
                            + "START GROUP_REPLICATION USER = '" + InnoDbServers.USER + "', PASSWORD = '"
                            + servers.getPassword() + "';"
                            + "SET GLOBAL group_replication_bootstrap_group = OFF, GLOBAL group_replication_consistency = 'BEFORE'");
        }
        String countOnline =
                "SELECT COUNT(*) FROM performance_schema.replication_group_members WHERE member_state = 'ONLINE'";
        for (int second = 0; second < ONLINE_TIMEOUT_SECONDS; second++) {
            Thread.sleep(1000);
            if (Integer.parseInt(servers.executeAsRoot(0, countOnline)) == hosts.getNodeCount()) {
                return servers.describeCluster();
            }
        }
        throw new IOException("Group Replication was not online within " + ONLINE_TIMEOUT_SECONDS + " s");
    }
}
