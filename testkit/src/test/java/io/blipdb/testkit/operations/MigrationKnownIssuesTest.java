package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeScript;
import static io.blipdb.testkit.operations.Operator.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.server.migration.MigrationCheck;
import io.blipdb.testkit.knownissue.ExpectedFailure;
import io.blipdb.testkit.operations.SourceServer.Product;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs on the way from a real MariaDB. */
class MigrationKnownIssuesTest {
    @AutoClose
    private static LocalCluster cluster;

    @AutoClose
    private static SourceServer mariaDb;

    private static LocalNode node;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws Exception {
        cluster = Operator.createCluster(directory.resolve("cluster"), 1);
        mariaDb = new SourceServer(Product.MARIADB, directory.resolve("mariadb"));
        cluster.start();
        node = cluster.getNode("node1");
    }

    @Test
    @ExpectedFailure(issue = "migrate_check_misses_view_results", message = "the findings about the view")
    void viewWithAnotherResultIsReported() throws Exception {
        String script = """
                CREATE DATABASE report;
                CREATE VIEW report.flag AS SELECT 1 / 3 = 0.3333 AS paid""";
        mariaDb.executeSql(script);
        try (Connection source = mariaDb.openConnection();
                Connection target = Operator.openConnection(node)) {
            executeScript(target, script);
            assertThat(executeSql(target, "SELECT * FROM report.flag"))
                    .isNotEqualTo(executeSql(source, "SELECT * FROM report.flag"));
        }

        assertThat(checkDatabase("report")).as("the findings about the view").contains("`flag`");
    }

    /** mydumper 0.10 takes {@code DEFAULT_GENERATED}, which MySQL 8 reports too, for a generated column. */
    @Test
    @ExpectedFailure(issue = "mydumper_omits_default_generated_columns", message = "the dump.*2001-02-03")
    void mydumperKeepsAColumnThatDefaultsToTheCurrentTime(@TempDir Path directory) throws Exception {
        try (Connection connection = Operator.openConnection(node)) {
            executeScript(connection, """
                    CREATE DATABASE shop;
                    CREATE TABLE shop.sale (id INT PRIMARY KEY, sold_at DATETIME DEFAULT CURRENT_TIMESTAMP);
                    INSERT INTO shop.sale VALUES (1, '2001-02-03')""");
        }
        var mydumper = new ProcessBuilder(
                "mydumper",
                "--host=127.0.0.1",
                "--port=" + node.getMember().getSqlAddress().getPort(),
                "--user=root",
                "--database=shop",
                "--outputdir=" + directory);
        mydumper.environment().put("MYSQL_PWD", Operator.ROOT_PASSWORD);
        Operator.runProcess(0, mydumper);

        assertThat(Files.readString(directory.resolve("shop.sale.sql")))
                .as("the dump")
                .contains("2001-02-03");
    }

    private static String checkDatabase(String database) throws Exception {
        List<String> findings = new CopyOnWriteArrayList<>();
        new MigrationCheck(
                        () -> DriverManager.getConnection(
                                "jdbc:mariadb://127.0.0.1:" + mariaDb.getPort() + "/?user=root"),
                        finding -> findings.add(finding.subject() + ": " + finding.message()))
                .checkSource(List.of(database), Long.MAX_VALUE, 1);
        return String.join("\n", findings);
    }
}
