package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.operations.SourceServer.Product;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs {@code migrate copy} and {@code migrate verify} against real servers that keep committing. */
class MigrationCopyTest {
    private static final String SCHEMA = """
            CREATE DATABASE shop; USE shop;
            CREATE TABLE digit (d INT);
            INSERT INTO digit VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9), (9), (NULL);
            CREATE TABLE seat (id BIGINT UNSIGNED PRIMARY KEY, sold_count INT NOT NULL);
            INSERT INTO seat SELECT DISTINCT 18000000000000000000 + a.d + 10 * b.d + 100 * c.d + 1000 * e.d + 10000 * f.d, 0
                FROM digit a, digit b, digit c, digit e, digit f WHERE a.d + b.d + c.d + e.d >= 0 AND f.d < 5;
            CREATE TABLE `code'``?` (code VARCHAR(40) COLLATE utf8mb4_general_ci, part INT, PRIMARY KEY (code, part));
            INSERT INTO `code'``?` SELECT CONCAT(IF(id % 2, 'é''\\\\', 'E'), LEFT(MD5(id), 3)), id % 100000 FROM seat;
            CREATE TABLE sale (id INT AUTO_INCREMENT PRIMARY KEY, seat_id BIGINT UNSIGNED, FOREIGN KEY (seat_id) REFERENCES seat (id));
            CREATE TABLE sample (
                id INT AUTO_INCREMENT PRIMARY KEY, ratio FLOAT, amount DOUBLE, price DECIMAL(30, 10), flags BIT(12), image LONGBLOB,
                note TEXT CHARACTER SET latin1, details JSON, kind ENUM('2', '1'), tags SET('a', 'b'), founded YEAR, sold TIMESTAMP(6) NULL,
                duration TIME(3), token BINARY(4), location POINT, hidden INT INVISIBLE, doubled INT AS (hidden * 2) STORED, tripled INT AS (hidden * 3) VIRTUAL);
            SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO';
            INSERT INTO sample (id, ratio, amount, price, flags, image, note, details, kind, tags, founded, sold, duration, token, location, hidden) VALUES
                (0, 1.2345678, 1e-300, -1.5, b'101000000001', REPEAT(X'00FF275C', 2000000), 'Grüße €', '{"a": [1, "😀"]}', '1', 'a,b', 0,
                    '2027-03-28 01:30:00.000001', '-800:00:00.5', X'00', POINT(1, 2), 7);
            INSERT INTO sample (id) VALUES (5);
            CREATE TABLE audit (id INT AUTO_INCREMENT PRIMARY KEY, line VARCHAR(20));
            CREATE FUNCTION format_sale(id INT) RETURNS VARCHAR(20) DETERMINISTIC RETURN CONCAT('sale ', id);
            CREATE TRIGGER record_sale AFTER INSERT ON sale FOR EACH ROW INSERT INTO audit (line) VALUES (format_sale(NEW.id));
            CREATE PROCEDURE count_audit_lines() SQL SECURITY INVOKER SELECT COUNT(*), COUNT(DISTINCT line) FROM audit;
            CREATE VIEW z_sold AS SELECT id FROM seat WHERE sold_count > 0;
            CREATE VIEW a_total AS SELECT COUNT(*) AS seat_count FROM z_sold""";

    @TempDir
    Path directory;

    @ParameterizedTest
    @EnumSource
    void copyUnderWritesIsFollowedAndEveryLaterDifferenceIsFound(Product product) throws Exception {
        try (var followed = new FollowedSource(product, directory, "Europe/Berlin")) {
            SourceServer source = followed.getSource();
            LocalNode node = followed.getNode();
            assertThat(runMigrate(1, "copy", followed)).contains("run STOP REPLICA first");
            executeSql(node, "STOP REPLICA");
            source.executeSql(SCHEMA);
            if (product == Product.MARIADB) {
                source.executeSql("CREATE SEQUENCE shop.ticket_number CACHE 10; DO NEXTVAL(shop.ticket_number)");
            }
            source.executeSql("CREATE TABLE shop.old (id INT) ENGINE = MyISAM");
            assertThat(runMigrate(1, "copy", followed)).contains("only InnoDB has snapshots", "old");
            source.executeSql("DROP TABLE shop.old");

            var isSelling = new AtomicBoolean(true);
            CompletableFuture<Void> sales =
                    CompletableFuture.runAsync(() -> sellSeats(source, isSelling), Thread::startVirtualThread);
            try {
                assertThat(runMigrate(0, "copy", followed)).contains("with 0 findings", "START REPLICA continues");
                assertThat(executeSql(node, "SELECT SUM(sold_count) = (SELECT COUNT(*) FROM shop.sale) FROM shop.seat"))
                        .containsExactly("1");
                assertThat(runMigrate(1, "copy", followed)).contains("already has [shop]");
                executeSql(node, "START REPLICA");
                assertThat(runMigrate(0, "verify", followed)).contains("0 tables differ");
            } finally {
                isSelling.set(false);
                sales.join();
            }
            assertThat(followed.waitForPosition(source.readLogEnd())).isEmpty();
            try (Connection connection = source.openConnection()) {
                for (String query : new String[] {
                    "SELECT * FROM shop.a_total",
                    "CALL shop.count_audit_lines()",
                    "SELECT COUNT(*), SUM(CRC32(CONCAT(code, part))) FROM shop.`code'``?`",
                    "SELECT id, ratio + 0e0 = 1.2345677614212036e0, MD5(image), HEX(note), kind, UNIX_TIMESTAMP(sold), hidden, tripled FROM shop.sample"
                }) {
                    assertThat(executeSql(node, query)).isEqualTo(executeSql(connection, query));
                }
            }
            if (product == Product.MARIADB) {
                assertThat(executeSql(node, "SELECT NEXTVAL(shop.ticket_number)"))
                        .containsExactly("11");
            }

            executeSql(node, "UPDATE shop.seat SET sold_count = -1 WHERE id = 18000000000000045678");
            executeSql(node, "DELETE FROM shop.digit WHERE d = 9 LIMIT 1");
            executeSql(node, "INSERT INTO shop.`code'``?` VALUES ('zzz', 1)");
            executeSql(node, "ALTER TABLE shop.sample DROP token");
            executeSql(node, "CREATE TABLE shop.extra (id INT)");
            assertThat(runMigrate(1, "verify", followed))
                    .contains(
                            "`id` = 18000000000000045678",
                            "its 12 rows on the source are not the 11 on the target, as at `d` = 9",
                            "`code` = 'zzz'",
                            "`sample`: error 1054",
                            "`extra`: exists only on the target",
                            "5 tables differ");
        }
    }

    private static void sellSeats(SourceServer source, AtomicBoolean isSelling) {
        try (Connection connection = source.openConnection()) {
            for (long count = 0; isSelling.get(); count++) {
                String seatId = "18000000000000000000 + " + count * 7919 % 50_000;
                Operator.executeScript(
                        connection,
                        "BEGIN; INSERT INTO shop.sale (seat_id) VALUES (%s); UPDATE shop.seat SET sold_count = sold_count + 1 WHERE id = %s; COMMIT; DO SLEEP(0.005)"
                                .formatted(seatId, seatId));
            }
        } catch (SQLException error) {
            throw new IllegalStateException(error);
        }
    }

    private static String runMigrate(int expectedExitCode, String command, FollowedSource followed) throws Exception {
        return Operator.runBlipDb(
                expectedExitCode,
                "migrate",
                command,
                "--source=127.0.0.1:" + followed.getSource().getPort(),
                "--target=" + followed.getNode().getMember().getSqlAddress());
    }
}
