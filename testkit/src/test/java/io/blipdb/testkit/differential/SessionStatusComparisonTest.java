package io.blipdb.testkit.differential;

import com.mysql.cj.NativeSession;
import com.mysql.cj.jdbc.JdbcConnection;
import io.blipdb.testkit.knownissue.ExpectedFailure;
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
                "DELETE FROM seat WHERE id < 3",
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

    @Test
    @ExpectedFailure(issue = "impossible_update_clears_found_rows", message = "MySQL: .5., BlipDB: .0.")
    void updateWithAnImpossibleConditionKeepsFoundRows() throws Exception {
        statementLeavesTheFoundRowsOfMySql("UPDATE seat SET price = 0 WHERE 0");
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
