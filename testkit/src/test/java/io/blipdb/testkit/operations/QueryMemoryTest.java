package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeScript;
import static io.blipdb.testkit.operations.Operator.executeSql;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reports on a node whose heap cannot hold their state. */
class QueryMemoryTest {
    private static final int VISITS_PER_INSERT = 10_000;

    @TempDir
    Path directory;

    @Test
    void distinctCountOfManyGroupsSpills() throws Exception {
        try (LocalCluster cluster = Operator.createCluster(directory, 1)) {
            LocalNode node = cluster.getNode("node1");
            node.setEnvironment(Map.of("JDK_JAVA_OPTIONS", "-Xmx300m"));
            cluster.start();
            try (Connection connection = Operator.openConnection(node)) {
                executeScript(connection, """
                        CREATE DATABASE shop;
                        CREATE TABLE shop.visit (id INT PRIMARY KEY, day INT, visitor CHAR(32));
                        SET cte_max_recursion_depth = 100000""");
                for (int firstId = 0; firstId < 400_000; firstId += VISITS_PER_INSERT) {
                    executeSql(connection, """
                            INSERT INTO shop.visit
                            WITH RECURSIVE ids (id) AS (SELECT %d UNION ALL SELECT id + 1 FROM ids LIMIT %d)
                            SELECT id, id MOD 100, MD5(id) FROM ids""".formatted(firstId, VISITS_PER_INSERT));
                }

                assertThatCode(() ->
                                executeSql(connection, "SELECT COUNT(DISTINCT visitor) FROM shop.visit GROUP BY day"))
                        .as("the report")
                        .doesNotThrowAnyException();
            }
        }
    }
}
