package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeScript;
import static io.blipdb.testkit.operations.Operator.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.operations.SourceServer.Product;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The filters of a real replica select the same statements as with a MySQL source. */
class FilteredReplicaTest {
    @ParameterizedTest
    @EnumSource
    void databaseStatementIsFilteredByTheDatabaseThatItNames(Product product, @TempDir Path directory)
            throws Exception {
        try (LocalCluster cluster = Operator.createCluster(directory.resolve("cluster"), 1);
                var replica =
                        new SourceServer(product, directory.resolve("replica"), "--replicate-wild-do-table=shop%.%")) {
            cluster.start();
            LocalNode node = cluster.getNode("node1");
            replica.executeSql("CREATE DATABASE report");
            try (Connection source = Operator.openConnection(node);
                    Connection target = replica.openConnection()) {
                executeScript(
                        source,
                        "CREATE USER follower IDENTIFIED WITH mysql_native_password BY '%s'; GRANT REPLICATION SLAVE ON *.* TO follower; SET GLOBAL binlog_dialect = '%s', log_bin = ON"
                                .formatted(SourceServer.PASSWORD, product));
                List<String> start = executeSql(source, "SHOW BINARY LOG STATUS");
                replica.changeSource(
                        node, "SOURCE_LOG_FILE = '%s', SOURCE_LOG_POS = %s".formatted(start.get(0), start.get(1)));
                replica.executeSql("START REPLICA");

                executeScript(source, """
                        CREATE DATABASE shop;
                        CREATE DATABASE report;
                        USE report;
                        CREATE DATABASE shop_2027;
                        CREATE DATABASE shop_draft;
                        DROP DATABASE shop_draft;
                        ALTER DATABASE shop_2027 CHARSET latin1;
                        USE shop;
                        ALTER DATABASE CHARACTER SET ascii;
                        DROP DATABASE report""");
                replica.waitForPosition(executeSql(source, "SHOW BINARY LOG STATUS"));

                assertThat(
                                executeSql(
                                        target,
                                        "SELECT schema_name, default_character_set_name FROM information_schema.schemata WHERE schema_name REGEXP '^(shop|report)' ORDER BY 1"))
                        .containsExactly("report", "utf8mb4", "shop", "ascii", "shop_2027", "latin1");
            }
        }
    }
}
