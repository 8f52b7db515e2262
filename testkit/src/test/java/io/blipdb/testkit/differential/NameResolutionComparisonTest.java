package io.blipdb.testkit.differential;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares what the names in queries and views denote with a real MySQL 8.4. */
@Timeout(300)
class NameResolutionComparisonTest {
    @AutoClose
    private static ServerComparison servers;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException {
        servers = new ServerComparison(directory);
    }

    @Test
    void viewFailsAfterAColumnOfItsSubqueryIsRenamed() throws Exception {
        servers.assertSameResult("""
                CREATE TABLE seat (seat_id INT);
                CREATE TABLE sale (seat_id INT);
                INSERT INTO seat VALUES (1), (2);
                INSERT INTO sale VALUES (2);
                CREATE VIEW sold AS SELECT seat_id FROM seat WHERE seat_id IN (SELECT seat_id FROM sale);
                ALTER TABLE sale RENAME COLUMN seat_id TO seat_number;
                SELECT COUNT(*) FROM sold""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM seat GROUP BY id HAVING EXISTS (SELECT 1 FROM sale WHERE seat_id = id)",
                "SELECT ROW_NUMBER() OVER (ORDER BY id) AS a, RANK() OVER (ORDER BY id) AS b FROM seat, sale",
                "SELECT id + 1 FROM seat, sale GROUP BY id + 1 WITH ROLLUP",
                "SELECT * FROM (SELECT CASE WHEN seat_id > 100 THEN seat_id * 100 WHEN seat_id > 50 THEN 0 ELSE id END FROM seat, sale) d",
                "SELECT (SELECT MAX(id) FROM sale) FROM seat",
                "SELECT id, (SELECT SUM(seat_id + id) + SUM(seat_id + id) FROM sale) FROM seat",
                "SELECT id AS number, 0 AS id FROM seat HAVING EXISTS (SELECT 1 FROM sale WHERE seat_id = id)",
                "SELECT GROUPING(id) FROM seat, sale GROUP BY id WITH ROLLUP"
            })
    void addedColumnDoesNotChangeAView(String viewQuery) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE seat (id INT);
                CREATE TABLE sale (seat_id INT);
                INSERT INTO seat VALUES (3);
                INSERT INTO sale VALUES (3);
                CREATE VIEW report AS %s;
                ALTER TABLE sale ADD id INT;
                SELECT * FROM report ORDER BY 1""".formatted(viewQuery));
    }

    @Test
    void mySqlAcceptsTheDumpOfAViewWithALongQualifiedItem() throws Exception {
        String table = "CREATE TABLE seat (id INT); ";
        String shown = servers.executeOnNode("CREATE DATABASE venue; USE venue; " + table + """
                CREATE VIEW report AS SELECT * FROM (
                    SELECT CASE WHEN id > 100 THEN id * 100 WHEN id > 50 THEN 0 ELSE venue.seat.id END FROM seat) d;
                SHOW CREATE VIEW report""");
        String query = shown.substring(shown.indexOf("SELECT"), shown.lastIndexOf(") d")) + ") d";

        servers.assertSameResult(table + "CREATE VIEW report AS " + query);
    }

    @Test
    void columnWithADatabaseResolvesToTheNearestAlias() throws Exception {
        servers.assertSameResult("mysql", "", connector -> {
            var session = connector.openSession();
            return session.executeScript("""
                    CREATE TABLE seat (id INT); INSERT INTO seat VALUES (1);
                    SELECT (SELECT %s.seat.id FROM (SELECT 2 AS id) seat) FROM seat""".formatted(session.connection().getCatalog()));
        });
    }

    @Test
    void tableAndDerivedTableCanShareAName() throws Exception {
        servers.assertSameResult("CREATE TABLE seat (id INT); SELECT COUNT(*) FROM seat, (SELECT 1 AS price) seat");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"id + 1, id + 1", "1, 1, 1", "'id', seat.*", "*, 'ID'", "1, 1, 3 AS Name_exp_1", "'', '', 1, 1"})
    void viewGetsDistinctNamesForRepeatedLabels(String items) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE seat (id INT, price INT);
                CREATE VIEW report AS SELECT %s FROM seat;
                SELECT column_name FROM information_schema.columns
                WHERE table_schema = DATABASE() AND table_name = 'report' ORDER BY ordinal_position""".formatted(items));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM seat FOR UPDATE OF seat, seat",
                "SELECT * FROM ``.seat",
                "SELECT ``.seat.id FROM seat",
                "DROP TABLE IF EXISTS `shop `.seat",
                "DROP DATABASE IF EXISTS ``",
                "SHOW TABLES FROM ``",
                "CREATE VIEW report AS SELECT id, id FROM seat"
            })
    void invalidOrRepeatedNameIsRefused(String statement) throws Exception {
        servers.assertSameResult("CREATE TABLE seat (id INT); " + statement);
    }
}
