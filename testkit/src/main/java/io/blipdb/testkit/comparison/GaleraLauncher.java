package io.blipdb.testkit.comparison;

import io.blipdb.testkit.fault.ClusterUnderTest;
import io.blipdb.testkit.fault.host.SystemCommands;
import io.blipdb.testkit.fault.host.TestHosts;
import java.io.IOException;

/** Starts Debian's MariaDB Galera with the tuned settings of {@code galera.cnf}. */
final class GaleraLauncher implements ClusterUnderTest.Launcher {
    @Override
    public ClusterUnderTest startCluster(TestHosts hosts, boolean separateVolumes)
            throws IOException, InterruptedException {
        InnoDbServers servers = new InnoDbServers(hosts, "galera.cnf", separateVolumes);
        for (int nodeIndex = 0; nodeIndex < hosts.getNodeCount(); nodeIndex++) {
            SystemCommands.runCommand("mariadb-install-db", servers.getDefaultsOption(nodeIndex), "--skip-test-db");
            servers.startServer(nodeIndex, "mariadbd", "--wsrep-new-cluster=" + (nodeIndex == 0));
        }
        servers.executeAsRoot(0, servers.formatCreateUser());
        return servers.describeCluster();
    }
}
