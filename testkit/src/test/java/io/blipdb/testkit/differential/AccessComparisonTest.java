package io.blipdb.testkit.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.differential.ServerComparison.ClientSession;
import io.blipdb.testkit.differential.ServerComparison.Connector;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares account, role and routine statements with a real MySQL 8.4, as sent by a client and within stored programs. */
@Execution(ExecutionMode.SAME_THREAD)
@Timeout(300)
class AccessComparisonTest {
    private static final String DRIVER_OPTIONS = "sslMode=REQUIRED";

    /** The account {@code admin} has every privilege, {@code manager} manages accounts, and {@code clerk} owns the database. */
    private static final String SETUP = """
            DROP DATABASE IF EXISTS app; DROP USER IF EXISTS admin, manager, clerk, other, renamed, reader; CREATE DATABASE app;
            USE app; CREATE USER admin, manager, clerk, other; CREATE ROLE reader; GRANT ALL ON *.* TO admin WITH GRANT OPTION;
            GRANT CREATE USER, UPDATE ON *.* TO manager; GRANT EXECUTE, SELECT ON app.* TO manager WITH GRANT OPTION;
            GRANT ALL ON app.* TO clerk; CREATE TABLE seat (id INT PRIMARY KEY, price INT); INSERT INTO seat VALUES (1, 1);
            GRANT EXECUTE ON app.* TO other; GRANT reader TO admin, manager, clerk""";

    private static final String OBJECTS = """
            CREATE DEFINER = %1$s PROCEDURE %1$s_procedure() SQL SECURITY INVOKER SELECT CURRENT_USER();
            CREATE DEFINER = %1$s FUNCTION %1$s_function() RETURNS TEXT SQL SECURITY INVOKER RETURN CURRENT_USER();
            CREATE DEFINER = %1$s TRIGGER %1$s_trigger BEFORE UPDATE ON seat FOR EACH ROW SET @updater = CURRENT_USER();
            CREATE DEFINER = %1$s SQL SECURITY INVOKER VIEW %1$s_view AS SELECT id FROM seat""";

    private static final String DESCRIBE_STATE = """
            SELECT (SELECT GROUP_CONCAT(routine_name, security_type, definer ORDER BY routine_name)
                    FROM information_schema.routines WHERE routine_schema = 'app'),
                   (SELECT GROUP_CONCAT(trigger_name, definer ORDER BY trigger_name)
                    FROM information_schema.triggers WHERE trigger_schema = 'app'),
                   (SELECT GROUP_CONCAT(table_name, security_type, definer ORDER BY table_name)
                    FROM information_schema.views WHERE table_schema = 'app')""";

    @AutoClose
    private static ServerComparison servers;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException {
        servers = new ServerComparison(directory);
    }

    static Stream<Arguments> listAccountCases() {
        List<String> statements = List.of(
                "SET PASSWORD = 'new'",
                "SET PASSWORD FOR CURRENT_USER() = 'new'",
                "SET PASSWORD FOR other = 'new'",
                "SET PASSWORD FOR admin = 'new'",
                "SET PASSWORD FOR clerk = 'new'",
                "ALTER USER USER() IDENTIFIED BY 'new'",
                "ALTER USER CURRENT_USER() IDENTIFIED BY 'new'",
                "ALTER USER manager IDENTIFIED BY 'new'",
                "ALTER USER clerk IDENTIFIED BY 'new'",
                "ALTER USER CURRENT_USER() ACCOUNT LOCK",
                "CREATE USER renamed",
                "RENAME USER other TO renamed",
                "DROP USER other",
                "GRANT SELECT ON app.seat TO other",
                "GRANT SELECT ON app.seat TO CURRENT_USER",
                "REVOKE SELECT ON app.* FROM manager",
                "GRANT reader TO other",
                "REVOKE reader FROM clerk",
                "SET DEFAULT ROLE reader TO clerk",
                "SET DEFAULT ROLE reader TO manager",
                "SET ROLE reader",
                "SET ROLE ALL",
                "SHOW GRANTS FOR other");
        return statements.stream()
                .flatMap(
                        statement -> Stream.of("", "INVOKER admin", "DEFINER admin", "DEFINER manager", "DEFINER other")
                                .map(scope -> Arguments.of(statement, scope)));
    }

    /** {@code scope} has the SQL SECURITY and the definer of the procedure, or is empty if the client sends the statement. */
    @ParameterizedTest
    @MethodSource("listAccountCases")
    void accountStatementHasTheSameEffect(String statement, String scope) throws SQLException {
        servers.assertSameResult("mysql", DRIVER_OPTIONS, connector -> {
            ClientSession root = createAccounts(connector);
            ClientSession clerk = openSession(connector, "clerk");
            if (!scope.isEmpty()) {
                String[] words = scope.split(" ", -1);
                root.executeStatement("CREATE DEFINER = %s PROCEDURE run_statement() SQL SECURITY %s %s"
                        .formatted(words[1], words[0], statement));
            }
            List<String> results = new ArrayList<>();
            results.add(mergeDenials(clerk.executeScript(scope.isEmpty() ? statement : "CALL run_statement()")));
            results.add(clerk.executeScript("SELECT CURRENT_ROLE()"));
            for (String user : List.of("admin", "manager", "clerk", "other", "renamed")) {
                results.add(user + ": " + describeLogin(connector, user));
                results.add(user.equals("admin") ? "" : listGrants(root, user));
            }
            return results.toString();
        });
    }

    static Stream<Arguments> listDefinitionCases() {
        List<String> statements = List.of(
                "ALTER PROCEDURE %s_procedure SQL SECURITY INVOKER",
                "ALTER PROCEDURE %s_procedure COMMENT 'changed'",
                "ALTER FUNCTION %s_function SQL SECURITY INVOKER",
                "DROP PROCEDURE %s_procedure",
                "DROP FUNCTION IF EXISTS %s_function",
                "DROP TRIGGER %s_trigger",
                "DROP VIEW %s_view",
                "ALTER SQL SECURITY DEFINER VIEW %s_view AS SELECT id FROM seat",
                "ALTER DEFINER = clerk VIEW %s_view AS SELECT id FROM seat",
                "CREATE OR REPLACE VIEW %s_view AS SELECT id FROM seat",
                "CREATE DEFINER = %s PROCEDURE created() SELECT 1",
                "RENAME TABLE %s_view TO renamed_view",
                "DROP TABLE seat",
                "DROP DATABASE app");
        return statements.stream()
                .flatMap(statement ->
                        Stream.of("admin", "manager", "clerk").map(definer -> Arguments.of(statement, definer)));
    }

    @ParameterizedTest
    @MethodSource("listDefinitionCases")
    void ownerOfTheDatabaseChangesTheSameDefinitions(String statement, String definer) throws SQLException {
        servers.assertSameResult("mysql", DRIVER_OPTIONS, connector -> {
            ClientSession root = createAccounts(connector);
            root.executeScript(OBJECTS.formatted(definer) + "; DO 0");
            return openSession(connector, "clerk").executeScript(statement.formatted(definer))
                    + root.executeStatement(DESCRIBE_STATE);
        });
    }

    /** MySQL refuses this only if the definer has SYSTEM_USER. */
    @ParameterizedTest
    @CsvSource({"PROCEDURE, admin, error 1227", "FUNCTION, manager, error 1227", "PROCEDURE, clerk, 0 affected"})
    void routineDoesNotGainThePrivilegesOfAnotherDefiner(String kind, String definer, String expected)
            throws SQLException {
        String result = servers.runOnNode(DRIVER_OPTIONS, connector -> {
            createAccounts(connector).executeScript(OBJECTS.formatted(definer) + "; DO 0");
            return openSession(connector, "clerk")
                    .executeScript("ALTER %s %s_%1$s SQL SECURITY DEFINER".formatted(kind, definer));
        });

        assertThat(result).isEqualTo(expected);
    }

    static Stream<Arguments> listChangedProgramCases() {
        return Stream.of(
                        "DROP PROCEDURE pay_out",
                        "ALTER PROCEDURE pay_out SQL SECURITY INVOKER",
                        "REVOKE EXECUTE ON app.* FROM other",
                        "REVOKE UPDATE ON app.* FROM clerk")
                .flatMap(change -> Stream.of(
                                "START TRANSACTION; UPDATE seat SET price = 0; COMMIT",
                                "COMMIT; UPDATE seat SET price = 0; COMMIT",
                                "ROLLBACK; UPDATE seat SET price = 0; COMMIT",
                                "UPDATE seat SET price = 0; COMMIT",
                                "TRUNCATE TABLE seat",
                                "SET autocommit = 1; UPDATE seat SET price = 0")
                        .map(body -> Arguments.of(change, body)));
    }

    @ParameterizedTest
    @MethodSource("listChangedProgramCases")
    void openTransactionCannotUseAChangedProcedure(String change, String body) throws SQLException {
        servers.assertSameResult("mysql", DRIVER_OPTIONS, connector -> {
            ClientSession root = createAccounts(connector);
            root.executeScript("CREATE TABLE news (id INT); GRANT SELECT ON news TO other");
            root.executeStatement("CREATE DEFINER = clerk PROCEDURE pay_out() BEGIN " + body + "; END");
            ClientSession caller = openSession(connector, "other");
            caller.executeScript("SET autocommit = 0; SELECT * FROM news");
            root.executeStatement(change);
            // MySQL applies a database's grants at the next USE.
            caller.executeStatement("USE app");
            String result = caller.executeScript("CALL pay_out()");
            return result.startsWith("error") + root.executeStatement("SELECT * FROM seat");
        });
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET ROLE reader; SELECT CURRENT_ROLE(), COUNT(*) FROM payroll.salary",
                "SET ROLE reader; CALL count_salaries()",
                "SET ROLE reader; SET ROLE NONE; SELECT * FROM payroll.salary",
                "CALL activate_role(); SELECT * FROM payroll.salary"
            })
    void roleOfADefinerLastsUntilItsProcedureEnds(String body) throws SQLException {
        servers.assertSameResult("mysql", DRIVER_OPTIONS, connector -> {
            ClientSession root = createAccounts(connector);
            root.executeScript("""
                    CREATE DATABASE IF NOT EXISTS payroll; CREATE TABLE IF NOT EXISTS payroll.salary (amount INT);
                    GRANT SELECT ON payroll.* TO reader; CREATE DEFINER = admin PROCEDURE activate_role() SET ROLE reader;
                    CREATE PROCEDURE count_salaries() SQL SECURITY INVOKER SELECT COUNT(*) FROM payroll.salary; DO 0""");
            root.executeStatement("CREATE DEFINER = manager PROCEDURE report() BEGIN " + body + "; END");
            ClientSession clerk = openSession(connector, "clerk");
            return mergeDenials(
                    clerk.executeScript("CALL report()") + clerk.executeScript("SELECT * FROM payroll.salary"));
        });
    }

    static Stream<Arguments> listPrivilegeCases() {
        return Stream.of(
                Arguments.of("DO 0", "EXPLAIN INSERT INTO app.seat VALUES (2, 2)"),
                Arguments.of("DO 0", "EXPLAIN INSERT INTO secret.missing VALUES (2, 2)"),
                Arguments.of("GRANT SELECT ON seat TO other", "EXPLAIN INSERT INTO app.seat VALUES (2, 2)"),
                Arguments.of("GRANT SELECT ON seat TO other", "EXPLAIN UPDATE app.seat SET price = 2"),
                Arguments.of("GRANT SELECT ON seat TO other", "EXPLAIN DELETE FROM app.seat"),
                Arguments.of(
                        "CREATE DEFINER = nobody VIEW seats AS SELECT * FROM seat; GRANT ALL ON *.* TO other",
                        "SELECT * FROM app.seats"),
                Arguments.of(
                        "CREATE DEFINER = nobody VIEW seats AS SELECT * FROM seat; GRANT ALL ON app.* TO other",
                        "SELECT * FROM app.seats"),
                Arguments.of(
                        "CREATE TABLE sold (id INT); GRANT DELETE ON seat TO other; GRANT SELECT ON sold TO other",
                        "DELETE app.seat FROM app.seat, app.sold"),
                Arguments.of("GRANT DELETE ON seat TO other", "DELETE app.seat FROM app.seat"),
                Arguments.of("GRANT DELETE ON seat TO other", "DELETE FROM app.seat USING app.seat"),
                Arguments.of("GRANT DELETE, SELECT (id) ON seat TO other", "DELETE app.seat FROM app.seat"),
                Arguments.of("GRANT DELETE ON seat TO other", "DELETE FROM app.seat"),
                Arguments.of(
                        "GRANT INSERT, UPDATE ON seat TO other",
                        "INSERT INTO app.seat VALUES (1, 2) ON DUPLICATE KEY UPDATE price = VALUES(price)"),
                Arguments.of(
                        "GRANT INSERT, UPDATE ON seat TO other",
                        "INSERT INTO app.seat VALUES (1, 2) AS added ON DUPLICATE KEY UPDATE price = added.price"),
                Arguments.of(
                        "GRANT INSERT, UPDATE ON seat TO other",
                        "INSERT INTO app.seat VALUES (1, 2) ON DUPLICATE KEY UPDATE price = 3"));
    }

    @ParameterizedTest
    @MethodSource("listPrivilegeCases")
    void statementNeedsTheSamePrivileges(String grants, String statement) throws SQLException {
        servers.assertSameResult("mysql", DRIVER_OPTIONS, connector -> {
            createAccounts(connector).executeScript(grants + "; DO 0");
            return mergeDenials(connector.openSession("other").executeScript(statement));
        });
    }

    private static ClientSession createAccounts(Connector connector) throws SQLException {
        ClientSession root = connector.openSession();
        root.executeScript(SETUP + "; GRANT SHOW VIEW ON `case%`.* TO clerk, manager, other; DO 0");
        return root;
    }

    private static ClientSession openSession(Connector connector, String user) throws SQLException {
        ClientSession session = connector.openSession(user);
        session.executeStatement("USE app");
        return session;
    }

    /** The servers order the grants of an account differently. */
    private static String listGrants(ClientSession root, String user) throws SQLException {
        return Stream.of(root.executeScript("SHOW GRANTS FOR " + user).split("\\[|]|, (?=GRANT)", -1))
                .sorted()
                .toList()
                .toString();
    }

    /** The servers name different missing privileges, because BlipDB has no grant tables and few grants on columns. */
    private static String mergeDenials(String result) {
        return result.replaceAll("error (1044|1142|1143|1227)", "denied");
    }

    /** Logs in without a password. */
    private static String describeLogin(Connector connector, String user) {
        try {
            return connector.openSession(user).executeStatement("SELECT CURRENT_ROLE()");
        } catch (SQLException refusal) {
            // MySQL answers a missing account with the error of a randomly chosen plugin.
            return "error " + (refusal.getErrorCode() == 1524 ? 1045 : refusal.getErrorCode());
        }
    }
}
