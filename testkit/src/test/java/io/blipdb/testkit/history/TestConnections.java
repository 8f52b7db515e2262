package io.blipdb.testkit.history;

import io.blipdb.bench.client.Target;
import io.blipdb.testkit.client.ClientDatabase;
import io.blipdb.testkit.fault.BlipDbLauncher;
import io.blipdb.testkit.history.client.JdbcConnection;
import io.blipdb.testkit.history.client.SqlConnection;
import java.io.IOException;

/** Connects the history checker to the cluster that tests share. */
final class TestConnections {
    private TestConnections() {}

    static SqlConnection.Factory createFactory(ClientDatabase database) throws IOException {
        Target target = BlipDbLauncher.describeCluster(database.getCluster()).target();
        return nodeIndex -> new JdbcConnection(target, nodeIndex, database.getName());
    }
}
