package io.blipdb.testkit.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.mysql.cj.NativeSession;
import com.mysql.cj.jdbc.JdbcConnection;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the session status that a statement leaves with that of a real MySQL 8.4. */
@Execution(ExecutionMode.SAME_THREAD)
@Timeout(300)
class SessionStatusComparisonTest {
    private static final String FIND_FIVE_ROWS = """
            CREATE TABLE seat (id INT PRIMARY KEY, price INT);
            INSERT INTO seat VALUES (1, 1), (2, 2), (3, 3), (4, 4), (5, 5); SELECT * FROM seat""";

    @AutoClose
    private static ServerComparison servers;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException {
        servers = new ServerComparison(directory);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DO 1",
                "UPDATE seat SET price = 1 WHERE id < 3",
                "UPDATE seat SET price = price + 1 WHERE id = 1",
                "UPDATE seat SET price = 0 WHERE id = 9",
                "UPDATE seat, seat other SET seat.price = 0 WHERE seat.id < 3 AND other.id = 1",
                "UPDATE seat JOIN seat other USING (id) SET seat.price = 0",
                "UPDATE seat SET price = 0 WHERE 0",
                "UPDATE seat SET price = 0 WHERE 1 = 0",
                "UPDATE seat SET price = price + 1 WHERE id = 1 AND FALSE",
                "UPDATE seat SET price = price - 1 WHERE id = 1 AND price > 1",
                "UPDATE seat SET price = 0 WHERE id = 1 AND price = 7 LIMIT 1",
                "UPDATE seat SET price = 0 LIMIT 0",
                "UPDATE seat SET price = (SELECT 7) WHERE id < 3",
                "UPDATE seat, seat other SET seat.price = 0 WHERE 0",
                "DELETE FROM seat WHERE id < 3",
                "DELETE FROM seat WHERE 0",
                "SET @id = (SELECT MAX(id) FROM seat)",
                "INSERT INTO seat SELECT id + 5, (SELECT 1) FROM seat WHERE id < 3",
                "DELETE seat FROM seat WHERE id < 3",
                "DELETE seat FROM seat JOIN seat other USING (id)",
                "CREATE TABLE copy SELECT * FROM seat WHERE id < 3",
                "SHOW TABLES",
                "SHOW COLUMNS FROM seat",
                "SHOW INDEXES FROM seat",
                "SHOW VARIABLES LIKE 'autocommit'",
                "SHOW STATUS LIKE 'Uptime'",
                "SHOW CREATE TABLE seat",
                "SHOW WARNINGS",
                "SELECT (SELECT id FROM seat) FROM seat",
                "SELECT missing FROM seat",
                "UPDATE seat SET id = 5 WHERE id < 3"
            })
    void statementLeavesTheFoundRowsOfMySql(String sql) throws Exception {
        // Without its local state, the driver sends a query before each write.
        servers.assertSameResult("mysql", "useLocalSessionState=true", connector -> {
            var session = connector.openSession();
            session.executeScript(FIND_FIVE_ROWS + "; " + sql);
            return session.executeStatement("SELECT FOUND_ROWS()");
        });
    }

    /** MySQL's plan decides the value after these statements. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE seat SET price = 0 WHERE NULL",
                "UPDATE seat SET price = 0 WHERE @unset",
                "UPDATE seat SET price = 0 WHERE id = NULL",
                "UPDATE seat SET price = 0 WHERE id IS NULL",
                "UPDATE seat SET price = 0 WHERE id = 1.5",
                "UPDATE seat SET price = 0 WHERE id <> id",
                "UPDATE seat SET price = 0 WHERE id = 3000000000",
                "UPDATE seat SET price = 0 WHERE id > 2147483647",
                "UPDATE seat SET price = 0 WHERE id BETWEEN 9 AND 7",
                "UPDATE seat SET price = 0 WHERE price = 1 AND price = 2",
                "UPDATE seat SET price = 0 WHERE id IN (SELECT id FROM copy)",
                "UPDATE seat SET price = 0 WHERE id = (SELECT MAX(id) + 9 FROM copy)",
                "CREATE VIEW no_seat AS SELECT * FROM seat WHERE 0; UPDATE no_seat SET price = 0",
                "DELETE FROM seat WHERE id IN (SELECT id FROM copy)",
                "DELETE FROM seat WHERE id = (SELECT MAX(id) FROM copy)",
                "INSERT INTO seat VALUES (9, (SELECT MAX(id) FROM copy))"
            })
    void foundRowsThatDependsOnThePlanIsRefused(String sql) throws Exception {
        String result = servers.runOnNode("useLocalSessionState=true", connector -> {
            var session = connector.openSession();
            return session.executeScript(FIND_FIVE_ROWS + "; CREATE TABLE copy SELECT * FROM seat WHERE id < 3; " + sql
                    + "; SELECT FOUND_ROWS()");
        });

        assertThat(result).endsWith("error 1235").containsOnlyOnce("error");
    }

    /** SET TRANSACTION gets error 1568 in an open transaction. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT get_one()",
                "DO get_one()",
                "SET @one = get_one()",
                "SELECT raise_error()",
                "SELECT get_one() FROM seat",
                "SELECT IF(0, count_seats(), 1)"
            })
    void functionStartsATransactionOnlyIfItUsesATable(String sql) throws Exception {
        servers.assertSameResult("mysql", "", connector -> {
            var session = connector.openSession();
            session.executeScript(FIND_FIVE_ROWS + """
                    ; CREATE FUNCTION get_one() RETURNS INT NO SQL RETURN 1;
                    CREATE FUNCTION count_seats() RETURNS INT READS SQL DATA RETURN (SELECT COUNT(*) FROM seat)""");
            session.executeStatement(
                    "CREATE FUNCTION raise_error() RETURNS INT NO SQL BEGIN SIGNAL SQLSTATE '45000'; RETURN 1; END");
            return session.executeScript("SET autocommit = 0; " + sql)
                    + session.executeScript("SET TRANSACTION READ ONLY");
        });
    }

    @Test
    void callOfAFunctionWithoutTablesStartsNoTransaction() throws Exception {
        functionStartsATransactionOnlyIfItUsesATable(
                "CREATE PROCEDURE ignore_value(value INT) DO 1; CALL ignore_value(get_one())");
    }

    @Test
    void pingClearsRowCount() throws Exception {
        servers.assertSameResult("mysql", "", connector -> {
            var session = connector.openSession();
            session.executeStatement("SELECT 1");
            session.connection().unwrap(JdbcConnection.class).ping();
            return session.executeStatement("SELECT ROW_COUNT()");
        });
    }

    @Test
    void resetKeepsFoundRows() throws Exception {
        servers.assertSameResult("mysql", "", connector -> {
            var session = connector.openSession();
            session.executeScript(FIND_FIVE_ROWS);
            ((NativeSession) session.connection().unwrap(JdbcConnection.class).getSession()).resetSessionState();
            return session.executeStatement("SELECT FOUND_ROWS()");
        });
    }

    /** SET TRANSACTION gets error 1568 in an open transaction. */
    @ParameterizedTest
    @ValueSource(strings = {"SELECT * FROM hidden", "UPDATE hidden SET id = 1", "SELECT * FROM seat, hidden"})
    void deniedStatementStartsNoTransaction(String sql) throws Exception {
        servers.assertSameResult("mysql", "", connector -> {
            connector.openSession().executeScript(FIND_FIVE_ROWS + """
                    ; CREATE TABLE hidden (id INT); CREATE USER IF NOT EXISTS clerk; GRANT SELECT ON seat TO clerk""");
            var session = connector.openSession("clerk");
            return session.executeScript("SET autocommit = 0; " + sql)
                    + session.executeScript("SET TRANSACTION READ ONLY");
        });
    }
}
