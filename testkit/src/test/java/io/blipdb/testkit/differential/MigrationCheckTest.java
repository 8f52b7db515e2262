package io.blipdb.testkit.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.server.migration.MigrationCheck;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MigrationCheckTest {
    private static final String SOURCE_SCRIPT = """
            CREATE DATABASE shop; USE shop; SET sql_mode = 'ALLOW_INVALID_DATES';
            CREATE TABLE plain (id INT AUTO_INCREMENT PRIMARY KEY, a FLOAT, b BIT(9), c BLOB, d JSON, e TIMESTAMP(3),
                f CHAR(3) CHARSET latin1, h ENUM('2', '1'), `i?` DECIMAL(9, 2), j DATE, g INT AS (`i?` + 1));
            INSERT INTO plain VALUES (1, 1e20, 257, X'00FF27', '{"a": [1.5]}', NOW(3), '''é', '1', 1.5, '0000-00-00', DEFAULT);
            INSERT INTO plain VALUES ();
            CREATE TABLE birthday (id INT PRIMARY KEY, day DATE);
            INSERT INTO birthday WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 900)
                SELECT id, IF(id % 400 = 0, '1980-02-31', '1980-01-00') FROM ids;
            CREATE TABLE computed (id INT PRIMARY KEY, text CHAR(1), n VARCHAR(5) AS (INSERT(text, 2, 1, 'a')));
            INSERT INTO computed (id, text) VALUES (1, 'é');
            CREATE TABLE legacy (id INT) ENGINE = MyISAM;
            CREATE TABLE article (body TEXT, FULLTEXT KEY (body));
            CREATE VIEW z_inner AS SELECT id FROM plain;
            CREATE VIEW a_outer AS SELECT id FROM z_inner;
            CREATE PROCEDURE release_holds() DO BENCHMARK(1, 1);
            CREATE TRIGGER shift BEFORE INSERT ON plain FOR EACH ROW SET NEW.id = NEW.id + 1;
            SET sql_mode = 'ANSI_QUOTES';
            CREATE FUNCTION "twice"("x" INT) RETURNS INT DETERMINISTIC RETURN 2 * "x";
            CREATE TRIGGER audit BEFORE INSERT ON legacy FOR EACH ROW SAVEPOINT a;
            CREATE EVENT nightly ON SCHEDULE EVERY 1 DAY DO DO 1;
            CREATE USER support IDENTIFIED BY 'secret';
            SET GLOBAL sql_mode = 'HIGH_NOT_PRECEDENCE', GLOBAL group_concat_max_len = 5000""";

    @Test
    void reportsExactlyWhatWouldNotCarryOver(@TempDir Path directory) throws Exception {
        try (ReferenceServer mysql = ReferenceServer.start(directory)) {
            String url = "jdbc:mariadb://127.0.0.1:" + mysql.port() + "/?user=root&allowMultiQueries=true";
            try (Connection connection = DriverManager.getConnection(url);
                    Statement statement = connection.createStatement()) {
                statement.execute(SOURCE_SCRIPT);
            }
            List<String> findings = new CopyOnWriteArrayList<>();
            MigrationCheck check = new MigrationCheck(
                    () -> DriverManager.getConnection(url),
                    finding -> findings.add(finding.severity() + " " + finding.subject() + ": " + finding.message()));

            assertThat(check.checkSource(List.of(), Long.MAX_VALUE, 2)).isEqualTo(903);

            assertThat(findings).noneMatch(finding -> finding.contains("$A$"));
            assertThat(findings.stream().map(finding -> finding.substring(0, finding.indexOf(':'))))
                    .as("%s", findings)
                    .containsExactlyInAnyOrder(
                            "FAILS table `shop`.`article`",
                            "DIFFERS procedure `shop`.`release_holds`",
                            "FAILS trigger `shop`.`audit`",
                            "FAILS event `shop`.`nightly`",
                            "FAILS account `support`@`%`",
                            "DIFFERS 2 row(s) of `shop`.`birthday`",
                            "FAILS setting sql_mode",
                            "DIFFERS table `shop`.`legacy`",
                            "DIFFERS 1 row(s) of `shop`.`computed`",
                            "DIFFERS setting transaction_isolation",
                            "DIFFERS setting group_concat_max_len");
        }
    }
}
