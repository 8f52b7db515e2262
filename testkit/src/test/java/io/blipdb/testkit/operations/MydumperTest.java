package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.operations.SourceServer.Product;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MydumperTest {
    private static final String SCRIPT = """
            CREATE USER root@'%'; GRANT ALL ON *.* TO root@'%'; CREATE DATABASE shop; USE shop;
            CREATE TABLE customer (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(40) COLLATE utf8mb4_uca1400_ai_ci,
                town VARCHAR(20) CHARSET latin1, photo BLOB, preferences JSON, seen TIMESTAMP(3) NULL, token UUID,
                address INET6, born DATE, home POINT,
                kind ENUM('a', 'A') CHARSET binary, twice INT AS (LENGTH(name) * 2), CHECK (name <> ''));
            CREATE TABLE booking (id INT PRIMARY KEY, customer_id INT, total DECIMAL(10, 2),
                FOREIGN KEY (customer_id) REFERENCES customer (id));
            CREATE VIEW revenue AS SELECT customer_id, SUM(total) AS total FROM booking GROUP BY customer_id;
            INSERT INTO customer VALUES (1, 'Zoë ''😀"', 'Köln', X'00FF275C0A', '{"a": "é"}', '2026-05-01 01:02:03.456',
                UUID(), '::1', '1980-00-00', POINT(1.5, -2), 'A', DEFAULT);
            INSERT INTO customer () VALUES ();
            INSERT INTO booking SELECT seq, 1 + seq % 2, seq / 4 FROM seq_1_to_2000""";

    private static final List<String> QUERIES = List.of(
            "SELECT id, name, town, HEX(photo), preferences, UNIX_TIMESTAMP(seen), CONCAT(token), CONCAT(address),"
                    + " CONCAT(born), HEX(home), HEX(kind), twice FROM shop.customer ORDER BY id",
            "SELECT * FROM shop.booking ORDER BY id",
            "SELECT * FROM shop.revenue ORDER BY customer_id");

    @TempDir
    Path directory;

    @Test
    void defaultsCopyADatabaseFromMariaDbAndBack() throws Exception {
        try (LocalCluster cluster = Operator.createCluster(directory.resolve("cluster"), 1);
                var mariaDb = new SourceServer(Product.MARIADB, directory.resolve("mariadb"));
                Connection mariaDbConnection = mariaDb.openConnection()) {
            cluster.start();
            LocalNode node = cluster.getNode("node1");
            int nodePort = node.getMember().getSqlAddress().getPort();
            mariaDb.executeSql(SCRIPT);
            List<String> expectedValues = readValues(mariaDbConnection);

            runProgram("mydumper", mariaDb.getPort(), "", "--outputdir=" + directory.resolve("in"));
            runProgram("myloader", nodePort, Operator.ROOT_PASSWORD, "--directory=" + directory.resolve("in"));
            try (Connection connection = Operator.openConnection(node)) {
                assertThat(readValues(connection)).isEqualTo(expectedValues);
            }

            // MariaDB itself loads mydumper's UUID and INET6 values as NULL, also those of its own dump.
            String clearSql = "UPDATE shop.customer SET token = NULL, address = NULL";
            executeSql(node, clearSql);
            mariaDb.executeSql(clearSql);
            expectedValues = readValues(mariaDbConnection);
            mariaDb.executeSql("DROP DATABASE shop");
            runProgram("mydumper", nodePort, Operator.ROOT_PASSWORD, "--outputdir=" + directory.resolve("out"));
            runProgram("myloader", mariaDb.getPort(), "", "--directory=" + directory.resolve("out"));
            assertThat(readValues(mariaDbConnection)).isEqualTo(expectedValues);
        }
    }

    private static void runProgram(String program, int port, String password, String directoryOption) throws Exception {
        var builder = new ProcessBuilder(program, "--host=127.0.0.1", "--port=" + port, "--user=root", directoryOption);
        if (program.equals("mydumper")) {
            builder.command().add("--database=shop");
        }
        builder.environment().put("MYSQL_PWD", password);
        assertThat(Operator.runProcess(0, builder)).doesNotContain("CRITICAL", "WARNING");
    }

    private static List<String> readValues(Connection connection) throws SQLException {
        List<String> values = new ArrayList<>();
        for (String query : QUERIES) {
            values.addAll(executeSql(connection, query));
        }
        return values;
    }
}
