package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeScript;
import static io.blipdb.testkit.operations.Operator.executeSql;

import io.blipdb.testkit.operations.SourceServer.Product;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A corpus of definitions passes through a follower and a replica, which must then give the results of the origin. */
class DefinitionTransferTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @EnumSource
    void followerGivesTheResultsOfTheSource(Product product) throws Exception {
        try (var followed = new FollowedSource(product, directory, "UTC")) {
            SourceServer source = followed.getSource();
            DefinitionCorpus.compareScenarios(
                    DefinitionCorpus.readScenarios("definition-corpus.txt", "from-" + product),
                    source::openConnection,
                    () -> Operator.openConnection(followed.getNode()),
                    () -> {
                        List<String> end = source.readLogEnd();
                        String error = followed.waitForPosition(end);
                        if (!error.isEmpty()) {
                            followed.startAt(end);
                        }
                        return error;
                    });
        }
    }

    @ParameterizedTest
    @EnumSource
    void replicaGivesTheResultsOfTheCluster(Product product) throws Exception {
        try (var servers = new FollowedSource(product, directory, "UTC");
                Connection cluster = Operator.openConnection(servers.getNode())) {
            SourceServer replica = servers.getSource();
            replica.executeSql("SET sql_log_bin = 0; CREATE USER root@'%'; GRANT ALL ON *.* TO root@'%'");
            executeScript(cluster, """
                    STOP REPLICA;
                    CREATE USER follower IDENTIFIED WITH mysql_native_password BY '%s';
                    GRANT REPLICATION SLAVE ON *.* TO follower;
                    SET GLOBAL binlog_dialect = '%s', log_bin = ON""".formatted(SourceServer.PASSWORD, product));
            startReplica(servers, executeSql(cluster, "SHOW BINARY LOG STATUS"));
            DefinitionCorpus.compareScenarios(
                    DefinitionCorpus.readScenarios("definition-corpus.txt", "to-" + product),
                    () -> Operator.openConnection(servers.getNode()),
                    replica::openConnection,
                    () -> {
                        List<String> end = executeSql(cluster, "SHOW BINARY LOG STATUS");
                        Operator.waitUntil("the replica stops or reaches " + end, () -> {
                            Map<String, String> status = replica.readReplicaStatus();
                            return SourceServer.hasReached(status, end)
                                    || !status.get("Last_SQL_Error").isEmpty();
                        });
                        String error = replica.readReplicaStatus().get("Last_SQL_Error");
                        if (!error.isEmpty()) {
                            startReplica(servers, end);
                        }
                        return error;
                    });
        }
    }

    private static void startReplica(FollowedSource servers, List<String> position) throws SQLException {
        servers.getSource().executeSql("STOP REPLICA");
        servers.getSource()
                .changeSource(
                        servers.getNode(),
                        "SOURCE_LOG_FILE = '%s', SOURCE_LOG_POS = %s".formatted(position.get(0), position.get(1)));
        servers.getSource().executeSql("START REPLICA");
    }
}
