package io.blipdb.testkit.comparison;

import io.blipdb.testkit.fault.ClusterUnderTest;
import io.blipdb.testkit.fault.host.SystemCommands;
import io.blipdb.testkit.fault.host.TestHosts;
import java.io.IOException;
import java.nio.file.Files;
import java.util.UUID;

/** Starts Debian's MariaDB Galera with the tuned settings of {@code galera.cnf}. */
final class GaleraLauncher implements ClusterUnderTest.Launcher {
    @Override
    public ClusterUnderTest startCluster(TestHosts hosts, boolean separateVolumes)
            throws IOException, InterruptedException {
        InnoDbServers servers = new InnoDbServers(hosts, "galera.cnf", separateVolumes);
        // Identical empty nodes that claim one initial position join from the writeset cache, with no full copy.
        UUID history = UUID.randomUUID();
        for (int nodeIndex = 0; nodeIndex < hosts.getNodeCount(); nodeIndex++) {
            SystemCommands.runCommand("mariadb-install-db", servers.getDefaultsOption(nodeIndex), "--skip-test-db");
            Files.writeString(
                    servers.getDirectory(nodeIndex).resolve("data/grastate.dat"),
                    "version: 2.1\nuuid: " + history + "\nseqno: 0\nsafe_to_bootstrap: 1\n");
            String position = "--wsrep-start-position=" + history + ":0";
            servers.startServer(
                    nodeIndex,
                    "mariadbd",
                    nodeIndex == 0 ? new String[] {position, "--wsrep-new-cluster"} : new String[] {position});
        }
        servers.executeAsRoot(0, servers.formatCreateUser());
        return servers.describeCluster();
    }
}
