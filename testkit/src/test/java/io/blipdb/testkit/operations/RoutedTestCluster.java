package io.blipdb.testkit.operations;

import com.google.common.net.HostAndPort;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.fault.LocalRouters;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Three running nodes and a router. */
record RoutedTestCluster(LocalCluster cluster, LocalRouters routers) implements AutoCloseable {
    static RoutedTestCluster start(Path directory) throws IOException {
        LocalCluster cluster = Operator.createCluster(directory, 3);
        var started = new RoutedTestCluster(cluster, new LocalRouters(cluster, 1));
        try {
            cluster.start();
            started.routers.start();
        } catch (IOException | RuntimeException failure) {
            started.close();
            throw failure;
        }
        return started;
    }

    HostAndPort getRouterAddress() {
        return routers.listClientEndpoints().getFirst();
    }

    Connection connect(String user, String password, String options) throws SQLException {
        return DriverManager.getConnection("jdbc:mysql://" + getRouterAddress() + "/?" + options, user, password);
    }

    void executeAsRoot(String script) throws SQLException {
        try (Connection connection = Operator.openConnection(getRouterAddress())) {
            Operator.executeScript(connection, script);
        }
    }

    /** Returns the node that has the session that meets {@code condition}. */
    LocalNode findNode(String condition) throws Exception {
        List<String> names = new ArrayList<>();
        try (Connection connection = Operator.openConnection(getRouterAddress())) {
            String query = "SELECT NODE FROM information_schema.PROCESSLIST WHERE " + condition;
            // The list omits a node that answers late.
            Operator.waitUntil(
                    "a session has " + condition, () -> names.addAll(Operator.executeSql(connection, query)));
        }
        return cluster.getNode(names.getFirst());
    }

    @Override
    public void close() throws IOException {
        routers.close();
        cluster.close();
    }
}
