package io.blipdb.testkit.differential;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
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

/** Open bugs in which transaction state, name resolution or an import differs from a real MySQL 8.4. */
@Execution(ExecutionMode.SAME_THREAD)
@Timeout(300)
class SessionKnownIssuesTest {
    @AutoClose
    private static ServerComparison servers;

    @TempDir
    Path inputDirectory;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException {
        servers = new ServerComparison(directory);
    }

    @Test
    @ExpectedFailure(issue = "autocommit_toggle_does_not_commit", message = "MySQL: \\[1], BlipDB: \\[]")
    void enablingAndDisablingAutocommitInOneStatementCommits() throws Exception {
        servers.assertSameResult("""
                CREATE TABLE seat (id INT); SET autocommit = 0; INSERT INTO seat VALUES (1);
                SET autocommit = 1, autocommit = 0; ROLLBACK; SELECT id FROM seat""");
    }

    @ParameterizedTest
    @ValueSource(strings = {"COMMIT", "ROLLBACK"})
    @ExpectedFailure(issue = "transaction_state_differences", message = "MySQL: \\[], BlipDB: error 1100")
    void chainedTransactionReleasesTableLocks(String statement) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE seat (id INT); CREATE TABLE sale (id INT);
                LOCK TABLES seat WRITE; %s AND CHAIN; SELECT id FROM sale""".formatted(statement));
    }

    @Test
    @ExpectedFailure(issue = "transaction_state_differences", message = "MySQL: error 1568, BlipDB: 0 affected")
    void lockTablesOpensATransactionWithoutAutocommit() throws Exception {
        servers.assertSameResult(
                "CREATE TABLE seat (id INT); SET autocommit = 0; LOCK TABLES seat WRITE; SET TRANSACTION READ ONLY");
    }

    @Test
    @ExpectedFailure(issue = "transaction_state_differences", message = "MySQL: 0 affected, BlipDB: error 1305")
    void savepointNamesIgnoreAccents() throws Exception {
        servers.assertSameResult("BEGIN; SAVEPOINT café; ROLLBACK TO cafe");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN; BEGIN",
                "SET autocommit = 0; BEGIN; SET autocommit = 1",
                "SHOW CREATE TABLE seat",
                "SHOW GRANTS"
            })
    @ExpectedFailure(issue = "access_mode_ends_early", message = "MySQL: error 1792, BlipDB: 1 affected")
    void readOnlyModeLastsAsInMySql(String script) throws Exception {
        servers.assertSameResult(
                "CREATE TABLE seat (id INT); SET TRANSACTION READ ONLY; " + script + "; INSERT INTO seat VALUES (1)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "START TRANSACTION READ ONLY; CREATE TEMPORARY TABLE sale (id INT)",
                "START TRANSACTION READ ONLY; DROP TEMPORARY TABLE seat",
                "SET SESSION TRANSACTION READ ONLY; ALTER TABLE seat ADD price INT",
                "SET SESSION TRANSACTION READ ONLY; TRUNCATE seat"
            })
    @ExpectedFailure(issue = "access_mode_ends_early", message = "MySQL: error 1792, BlipDB: 0 affected")
    void readOnlyModeRefusesTemporaryTableDdl(String script) throws Exception {
        // Without useLocalSessionState, the driver queries the access mode and refuses the statement itself.
        servers.assertSameResult(
                "mysql",
                "useLocalSessionState=true",
                connector -> connector.openSession().executeScript("CREATE TEMPORARY TABLE seat (id INT); " + script));
    }

    @Test
    @ExpectedFailure(issue = "load_data_substitutes_other_values", message = "MySQL: \\[], BlipDB: \\[free]")
    void missingEnumFieldIsLoadedAsTheEmptyString() throws Exception {
        compareLoadedValue("ENUM('free', 'sold') NOT NULL", "1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1e3", ":10", "99999999999"})
    @ExpectedFailure(
            issue = "load_data_substitutes_other_values",
            message = "MySQL: \\[00:[01]0:00], BlipDB: \\[[\\d:]+]")
    void malformedTimeIsLoadedAsInMySql(String field) throws Exception {
        compareLoadedValue("TIME", "1\t" + field);
    }

    @Test
    @ExpectedFailure(issue = "dumped_view_with_cte_keeps_database", message = "MySQL: \\[7], BlipDB: \\[]")
    void copiedViewWithACommonTableOfTheSameNameReadsTheCopiedTable() throws Exception {
        servers.assertSameResult("mysql", "", connector -> {
            var session = connector.openSession();
            session.executeScript("""
                    CREATE TABLE seat (id INT);
                    CREATE VIEW report AS WITH seat AS (SELECT 9 AS id) SELECT id FROM %s.seat""".formatted(session.connection().getCatalog()));
            DumpComparisonTest.copyDefinitions(session, "seat", "report");
            return session.executeScript("INSERT INTO seat VALUES (7); SELECT id FROM report");
        });
    }

    @Test
    @ExpectedFailure(issue = "qualified_column_skips_derived_table", message = "MySQL: \\[2], BlipDB: \\[1]")
    void columnWithADatabaseResolvesToTheNearestAlias() throws Exception {
        servers.assertSameResult("mysql", "", connector -> {
            var session = connector.openSession();
            return session.executeScript("""
                    CREATE TABLE seat (id INT); INSERT INTO seat VALUES (1);
                    SELECT (SELECT %s.seat.id FROM (SELECT 2 AS id) seat) FROM seat""".formatted(session.connection().getCatalog()));
        });
    }

    @Test
    @ExpectedFailure(issue = "qualified_column_skips_derived_table", message = "MySQL: \\[0], BlipDB: error 1066")
    void tableAndDerivedTableCanShareAName() throws Exception {
        servers.assertSameResult("CREATE TABLE seat (id INT); SELECT COUNT(*) FROM seat, (SELECT 1 AS price) seat");
    }

    @Test
    @ExpectedFailure(issue = "alter_rename_checks_privileges_late", message = "MySQL: error 1142, BlipDB: error 1146")
    void alterTableChecksRenamePrivilegesBeforeExistence() throws Exception {
        servers.assertSameResult("mysql", "", connector -> {
            var session = connector.openSession();
            session.executeStatement("CREATE USER migrator");
            session.executeStatement("GRANT ALTER, DROP ON %s.* TO migrator"
                    .formatted(session.connection().getCatalog()));
            return connector.openSession("migrator").executeScript("ALTER TABLE missing RENAME TO seat");
        });
    }

    @Test
    @ExpectedFailure(issue = "dumped_label_loses_carriage_return", message = "MySQL: true, BlipDB: false")
    void copiedViewKeepsALabelWithALineBreak() throws Exception {
        servers.assertSameResult("mysql", "", connector -> {
            var session = connector.openSession();
            String labelQuery =
                    "SELECT column_name FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name = 'report'";
            String label = session.executeScript(
                    "CREATE TABLE seat (id INT); CREATE VIEW report AS SELECT CONCAT(%s.seat.id, '\\r\\n') FROM seat; %s"
                            .formatted(session.connection().getCatalog(), labelQuery));
            DumpComparisonTest.copyDefinitions(session, "seat", "report");
            return String.valueOf(label.equals(session.executeStatement(labelQuery)));
        });
    }

    private void compareLoadedValue(String type, String line) throws Exception {
        Path file = Files.writeString(inputDirectory.resolve("seat.tsv"), line + "\n");
        servers.assertSameResult(
                "mysql",
                "allowLoadLocalInfile=true&jdbcCompliantTruncation=false",
                connector -> connector.openSession().executeScript("""
                CREATE TABLE seat (id INT, field %s);
                LOAD DATA LOCAL INFILE '%s' INTO TABLE seat;
                SELECT CONCAT(field) FROM seat""".formatted(type, file)));
    }
}
