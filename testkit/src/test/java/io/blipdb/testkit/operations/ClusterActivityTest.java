package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.fault.LocalRouters;
import io.blipdb.testkit.fault.host.TestHosts;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterActivityTest {
    private static final String NODE_QUERY =
            "SELECT CONCAT(node, ':', COUNT(*)) FROM information_schema.processlist WHERE user = 'buyer' GROUP BY node ORDER BY node";
    private static final String DIGEST_QUERY = """
            SELECT CONCAT_WS(' ', count_star, sum_rows_examined, sum_rows_sent)
            FROM performance_schema.events_statements_summary_by_digest WHERE digest_text LIKE 'SELECT id FROM shop.seat%'""";
    private static final int SESSIONS_PER_NODE = 120;

    @TempDir
    Path directory;

    @Test
    void routedSessionSeesAllNodesThatReplyAndADirectOneItsOwn() throws Exception {
        List<Connection> buyers = new ArrayList<>();
        try (LocalCluster cluster = Operator.createCluster(directory, 3);
                LocalRouters routers = new LocalRouters(cluster, 1)) {
            cluster.start();
            routers.start();
            LocalNode first = cluster.getNode("node1");
            try (Connection routed =
                    Operator.openConnection(routers.listClientEndpoints().getFirst())) {
                Operator.executeScript(routed, """
                        CREATE DATABASE shop; CREATE TABLE shop.seat (id INT PRIMARY KEY, price INT); INSERT INTO shop.seat VALUES (1, 5), (2, 7), (3, 9);
                        CREATE USER buyer; GRANT SELECT ON shop.* TO buyer""");
                for (LocalNode node : cluster.getNodes()) {
                    for (int index = 0; index < SESSIONS_PER_NODE; index++) {
                        buyers.add(DriverManager.getConnection(
                                "jdbc:mysql://" + node.getMember().getSqlAddress() + "/?sslMode=DISABLED",
                                "buyer",
                                ""));
                    }
                    Operator.executeScript(buyers.getLast(), "BEGIN; SELECT id FROM shop.seat WHERE price = 7");
                }

                Operator.waitUntil(
                        "all nodes reply in time",
                        () -> executeSql(routed, NODE_QUERY).equals(List.of("node1:120", "node2:120", "node3:120")));
                Operator.waitUntil(
                        "SHOW lists all buyers",
                        () -> Collections.frequency(executeSql(routed, "SHOW PROCESSLIST"), "buyer") == buyers.size());
                Operator.waitUntil(
                        "all digests are merged",
                        () -> executeSql(routed, DIGEST_QUERY).equals(List.of("3 9 3")));
                Operator.waitUntil(
                        "all transactions are listed",
                        () -> executeSql(
                                                routed,
                                                "SELECT trx_state FROM information_schema.innodb_trx WHERE trx_mysql_thread_id <> CONNECTION_ID()")
                                        .size()
                                == 3);
                assertThat(executeSql(first, NODE_QUERY)).containsExactly("node1:120");
                assertThat(executeSql(first, DIGEST_QUERY)).containsExactly("1 3 1");

                try (var _ = TestHosts.pauseProcess(first.getPid())) {
                    assertThat(executeSql(routed, NODE_QUERY)).isNotEmpty().doesNotContain("node1:120");
                    assertThat(executeSql(routed, "SHOW WARNINGS").getLast()).contains("did not reply");
                }
            }
        } finally {
            for (Connection buyer : buyers) {
                buyer.abort(Runnable::run);
            }
        }
    }
}
