package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;

import com.google.common.io.Closer;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.operations.SourceServer.Product;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/** A real server, and a cluster of one node that follows it by file position. */
final class FollowedSource implements AutoCloseable {
    private final Closer closer = Closer.create();
    private final LocalNode node;
    private final SourceServer source;

    FollowedSource(Product product, Path directory, String systemTimeZone) throws Exception {
        try {
            LocalCluster cluster = closer.register(Operator.createCluster(directory.resolve("cluster"), 1));
            cluster.start();
            node = cluster.getNode("node1");
            source = new SourceServer(
                    product, directory.resolve("source"), systemTimeZone, List.of("--binlog-row-metadata=FULL"));
            closer.register(source::close);
            executeSql(
                    node,
                    "CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = %d, SOURCE_SSL = 0, SOURCE_USER = 'follower', SOURCE_PASSWORD = '%s'"
                            .formatted(source.getPort(), SourceServer.PASSWORD));
            startAt(source.readLogEnd());
        } catch (Exception failure) {
            closer.close();
            throw failure;
        }
    }

    LocalNode getNode() {
        return node;
    }

    SourceServer getSource() {
        return source;
    }

    /** Continues replication at the file and offset of {@code position}. */
    void startAt(List<String> position) throws SQLException {
        try (Connection connection = Operator.openConnection(node)) {
            Operator.executeScript(
                    connection,
                    "STOP REPLICA; CHANGE REPLICATION SOURCE TO SOURCE_LOG_FILE = '%s', SOURCE_LOG_POS = %s; START REPLICA"
                            .formatted(position.get(0), position.get(1)));
        }
    }

    /** Returns the number and message of the error that stops replication before {@code position}, or else "". */
    String waitForPosition(List<String> position) throws Exception {
        try (Connection connection = Operator.openConnection(node)) {
            Operator.waitUntil("replication stops or reaches " + position, () -> {
                Map<String, String> status = SourceServer.readReplicaStatus(connection);
                return hasReached(status, position) || !status.get("Last_Error").isEmpty();
            });
            Map<String, String> status = SourceServer.readReplicaStatus(connection);
            return hasReached(status, position) ? "" : status.get("Last_Errno") + ": " + status.get("Last_Error");
        }
    }

    @Override
    public void close() throws IOException {
        closer.close();
    }

    private static boolean hasReached(Map<String, String> status, List<String> position) {
        int order = status.get("Source_Log_File").compareTo(position.get(0));
        return order > 0
                || (order == 0 && Long.parseLong(status.get("Exec_Source_Log_Pos")) >= Long.parseLong(position.get(1)));
    }
}
