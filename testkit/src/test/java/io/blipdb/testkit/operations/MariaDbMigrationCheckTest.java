package io.blipdb.testkit.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.server.migration.MigrationCheck;
import io.blipdb.testkit.operations.SourceServer.Product;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MariaDbMigrationCheckTest {
    @Test
    void onlyDefinitionsThatDifferAreReported(@TempDir Path directory) throws Exception {
        try (var source = new SourceServer(Product.MARIADB, directory.resolve("source"))) {
            source.executeSql("""
                    CREATE DATABASE shop;
                    CREATE TABLE shop.pass (`owner's` BINARY(4) DEFAULT 0xFF275C80 COMMENT ' COMPRESSED*/');
                    CREATE TABLE shop.mail (body TEXT COMPRESSED);
                    CREATE TABLE shop.cart (document JSON);
                    CREATE TABLE shop.sale (document TEXT CHECK (JSON_VALID(document)));
                    CREATE TABLE shop.bundle (document JSON, list TEXT AS (JSON_ARRAY(document)));
                    CREATE VIEW shop.label AS SELECT 'json_value(' AS json_text;
                    CREATE VIEW shop.message (text) AS SELECT body FROM shop.mail LIMIT 5;
                    CREATE VIEW shop.numeric_mail AS SELECT body FROM shop.mail WHERE body = 1;
                    CREATE VIEW shop.sale_time AS SELECT CAST('2020-01-01 10:00:00.9' AS DATETIME) AS sold_at;
                    CREATE VIEW shop.pattern AS SELECT document REGEXP 'a' AS is_match FROM shop.cart;
                    CREATE VIEW shop.summary AS WITH part (body) AS (SELECT body FROM shop.mail)
                        SELECT COUNT(*) AS row_count, RANK() OVER (ORDER BY UPPER(body)) AS position
                        FROM part LEFT JOIN shop.cart ON body = document
                        WHERE EXISTS (SELECT 1 FROM shop.sale) AND NOT (body IN ('a', 'b') AND body = ANY (SELECT 'c' UNION SELECT 'd'))
                        GROUP BY body;
                    CREATE VIEW shop.flag AS SELECT JSON_VALUE('{"paid": true}', '$.paid') AS paid""");
            List<String> findings = new CopyOnWriteArrayList<>();
            var check = new MigrationCheck(
                    () -> DriverManager.getConnection("jdbc:mariadb://127.0.0.1:" + source.getPort() + "/", "root", ""),
                    finding -> findings.add(finding.severity() + " " + finding.subject()));

            assertThat(check.checkSource(List.of("shop"), Long.MAX_VALUE, 1)).isZero();

            assertThat(findings)
                    .filteredOn(finding -> finding.contains("`shop`."))
                    .containsExactlyInAnyOrder(
                            "FAILS table `shop`.`bundle`",
                            "DIFFERS table `shop`.`mail`",
                            "DIFFERS table `shop`.`sale`",
                            "DIFFERS view `shop`.`flag`",
                            "DIFFERS view `shop`.`numeric_mail`",
                            "DIFFERS view `shop`.`summary`",
                            "DIFFERS view `shop`.`sale_time`",
                            "DIFFERS view `shop`.`pattern`");
        }
    }

    @Test
    void rowWithASurrogatePairFails(@TempDir Path directory) throws Exception {
        try (var source = new SourceServer(Product.MARIADB, directory.resolve("source"))) {
            source.executeSql("""
                    CREATE DATABASE shop; CREATE TABLE shop.guests (id INT PRIMARY KEY, name VARCHAR(9) CHARSET utf8mb3);
                    INSERT INTO shop.guests VALUES (1, 'é'), (2, 0x61EDA0BDEDB88062)""");
            List<String> findings = new CopyOnWriteArrayList<>();
            var check = new MigrationCheck(
                    () -> DriverManager.getConnection("jdbc:mariadb://127.0.0.1:" + source.getPort() + "/", "root", ""),
                    finding -> findings.add(finding.severity() + " " + finding.subject() + ": " + finding.message()));

            assertThat(check.checkSource(List.of("shop"), Long.MAX_VALUE, 1)).isEqualTo(2);

            assertThat(findings)
                    .filteredOn(finding -> finding.contains("guests"))
                    .singleElement()
                    .asString()
                    .contains("FAILS 1 row(s)", "id = '2'");
        }
    }
}
