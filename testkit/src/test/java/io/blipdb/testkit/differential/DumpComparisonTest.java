package io.blipdb.testkit.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.differential.ServerComparison.ClientSession;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Executes the result of SHOW CREATE in another database, and compares the copy with the one that MySQL creates. */
@Execution(ExecutionMode.SAME_THREAD)
@Timeout(300)
class DumpComparisonTest {
    @AutoClose
    private static ServerComparison servers;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws Exception {
        servers = new ServerComparison(directory);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "line TEXT AS (CONCAT('it''s\\\\', '\\r\\n')) STORED",
                "`it's` INT, line ENUM('`\\r\\n') NOT NULL",
                "line TEXT DEFAULT ('\\0\\r\\n')",
                "line INT DEFAULT 2 CHECK (line = LENGTH('\\r\\n'))"
            })
    void copiedTableKeepsCarriageReturns(String columns) throws Exception {
        servers.assertSameResult("mysql", "", connector -> {
            ClientSession session = connector.openSession();
            session.executeStatement("CREATE TABLE note (id INT, " + columns + ")");
            copyDefinitions(session, "note");
            return session.executeScript("INSERT INTO note (id) VALUES (1); SELECT HEX(line) FROM note");
        });
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT HEX('\\r\\n') AS line FROM seat",
                "SELECT id FROM shop.seat",
                "SELECT id FROM shop.seat FOR UPDATE OF shop.seat",
                "SELECT s.id FROM shop.seat`s`",
                "SELECT shop.seat.* FROM `shop` . `seat` WHERE shop.seat.id > 0",
                "SELECT shop.seat.id, shop.seat.id + 1 FROM seat ORDER BY shop.seat.id",
                "SELECT * FROM (SELECT (SELECT MAX(id) FROM shop.seat)) d",
                "SELECT (SELECT MAX(id) FROM shop.seat WHERE shop.seat.id > 0 AND shop.seat.id < 100 AND shop.seat.id <> 50)",
                "SELECT seat.id FROM shop.seat NATURAL JOIN shop.order",
                "WITH seat AS (SELECT id + 1 AS id FROM shop.seat) SELECT id FROM seat",
                "WITH seat AS (SELECT 9 AS id) SELECT id FROM shop.seat",
                "SELECT (WITH seat AS (SELECT 9 AS id) SELECT id FROM seat) + id AS total FROM shop.seat",
                "WITH sold AS (SELECT id FROM shop.seat) SELECT id FROM sold UNION ALL TABLE shop.seat"
            })
    void copiedViewReadsTheCopiedTables(String query) throws Exception {
        servers.assertSameResult("mysql", "", connector -> {
            ClientSession session = connector.openSession();
            session.executeScript("CREATE TABLE seat (id INT); CREATE TABLE `order` (id INT); CREATE VIEW report AS "
                    + query.replace("shop", session.connection().getCatalog()));
            copyDefinitions(session, "seat", "`order`", "report");
            return session.executeScript(
                            "INSERT INTO seat VALUES (7); INSERT INTO `order` VALUES (7); SELECT * FROM report")
                    + session.executeStatement("""
                            SELECT column_name FROM information_schema.columns
                            WHERE table_schema = DATABASE() AND table_name = 'report' ORDER BY ordinal_position""");
        });
    }

    /** MySQL's copy of such a view reads only the common table expression. */
    @Test
    void dumpedViewReadsBothATableAndTheCommonTableOfItsName() throws Exception {
        String table = "CREATE TABLE seat (id INT); ";
        String shown = servers.executeOnNode("CREATE DATABASE venue; USE venue; " + table + """
                CREATE VIEW report AS WITH seat AS (SELECT 9 AS id) SELECT seat.id + stored_seat.id FROM seat, venue.seat stored_seat LIMIT 1;
                SHOW CREATE VIEW report""");
        String query = shown.substring(shown.indexOf("WITH"), shown.indexOf(" LIMIT"));
        assertThat(servers.executeOnNode(table + "INSERT INTO seat VALUES (7); " + query))
                .isEqualTo("[16]");
    }

    /** Makes a new database the default one. Like the mysql client, it converts each CR LF of a statement to LF. */
    static void copyDefinitions(ClientSession session, String... tableNames) throws SQLException {
        String source = session.connection().getCatalog();
        session.executeStatement("CREATE DATABASE " + source + "_copy");
        for (String tableName : tableNames) {
            session.executeStatement("USE " + source);
            try (Statement statement = session.connection().createStatement();
                    ResultSet rows = statement.executeQuery("SHOW CREATE TABLE " + tableName)) {
                rows.next();
                session.executeStatement("USE " + source + "_copy");
                session.executeStatement(rows.getString(2).replace("\r\n", "\n"));
            }
        }
    }

    @Test
    void copiedViewKeepsALabelWithALineBreak() throws Exception {
        servers.assertSameResult("mysql", "", connector -> {
            var session = connector.openSession();
            String labelQuery =
                    "SELECT column_name FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name = 'report'";
            String label = session.executeScript(
                    "CREATE TABLE seat (id INT); CREATE VIEW report AS SELECT CONCAT(%s.seat.id, '\\r\\n') FROM seat; %s"
                            .formatted(session.connection().getCatalog(), labelQuery));
            copyDefinitions(session, "seat", "report");
            return String.valueOf(label.equals(session.executeStatement(labelQuery)));
        });
    }
}
