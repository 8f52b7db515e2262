package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeScript;
import static io.blipdb.testkit.operations.Operator.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.server.migration.MigrationCheck;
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

/** Definitions of a real MariaDB that behave differently here, as in MySQL, and that the migration check reports. */
class ReportedDifferencesTest {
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
    void columnThatMydumperOmitsAsOnMySqlIsReported(@TempDir Path directory) throws Exception {
        String script = """
                CREATE DATABASE shop;
                CREATE TABLE shop.sale (id INT PRIMARY KEY, fee INT DEFAULT 1, sold_at DATETIME DEFAULT CURRENT_TIMESTAMP);
                INSERT INTO shop.sale VALUES (1, 4711, '2001-02-03')""";
        mariaDb.executeSql(script);
        try (Connection connection = Operator.openConnection(node)) {
            executeScript(connection, script);
        }
        try (var mySql = new SourceServer(Product.MYSQL, directory.resolve("mysql"))) {
            mySql.executeSql(script);
            assertThat(dumpSales(mySql.getPort(), "", directory))
                    .contains("4711")
                    .doesNotContain("2001-02-03");
        }

        assertThat(dumpSales(mariaDb.getPort(), "", directory)).contains("4711", "2001-02-03");
        assertThat(dumpSales(node.getMember().getSqlAddress().getPort(), Operator.ROOT_PASSWORD, directory))
                .contains("4711")
                .doesNotContain("2001-02-03");
        assertThat(checkDatabase("shop"))
                .contains("table `shop`.`sale`: mydumper 0.10 omits column `sold_at`")
                .doesNotContain("`fee`");
    }

    private static String dumpSales(int port, String password, Path directory) throws Exception {
        Path outputDirectory = Files.createTempDirectory(directory, "dump");
        var mydumper = new ProcessBuilder(
                "mydumper",
                "--host=127.0.0.1",
                "--port=" + port,
                "--user=root",
                "--database=shop",
                "--outputdir=" + outputDirectory);
        mydumper.environment().put("MYSQL_PWD", password);
        Operator.runProcess(0, mydumper);
        return Files.readString(outputDirectory.resolve("shop.sale.sql"));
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
