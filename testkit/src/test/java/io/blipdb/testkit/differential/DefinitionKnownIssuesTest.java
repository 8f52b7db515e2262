package io.blipdb.testkit.differential;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open bugs in which a stored definition has another meaning than in a real MySQL 8.4. */
@Timeout(300)
class DefinitionKnownIssuesTest {
    @AutoClose
    private static ServerComparison servers;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException {
        servers = new ServerComparison(directory);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "LOCK TABLES draft READ LOCAL; TRUNCATE draft",
                "LOCK TABLES draft READ LOCAL; DROP TABLE seat",
                "CREATE TEMPORARY TABLE report (id INT); LOCK TABLES report WRITE; DROP TABLE seat",
                "LOCK TABLES draft WRITE, draft READ",
                "LOCK TABLES draft WRITE; SELECT * FROM missing"
            })
    @ExpectedFailure(
            issue = "lock_tables_accepts_refused_statement",
            message = "MySQL: error (1066|1099|1100), BlipDB: (0 affected|error 1146)")
    void lockTablesRefusesWhatMySqlRefuses(String script) throws Exception {
        servers.assertSameResult("CREATE TABLE draft (id INT); CREATE TABLE seat (id INT); " + script);
    }

    @ParameterizedTest
    @ValueSource(strings = {"`` READ", "missing READ, missing READ"})
    @ExpectedFailure(issue = "invalid_lock_tables_releases_locks", message = "MySQL: error 1205, BlipDB: 1 affected")
    void lockTablesWithAnInvalidNameKeepsTheEarlierLocks(String locks) throws Exception {
        servers.assertSameResult("mysql", "", connector -> {
            connector
                    .openSession()
                    .executeScript("CREATE TABLE draft (id INT); LOCK TABLES draft WRITE; LOCK TABLES " + locks);
            return connector.openSession().executeScript("SET lock_wait_timeout = 1; INSERT INTO draft VALUES (1)");
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"RENAME TABLE seat TO hall_seat", "ALTER TABLE seat CHANGE id seat_id INT"})
    @ExpectedFailure(
            issue = "read_locked_child_refuses_parent_rename",
            message = "MySQL: 0 affected, BlipDB: error 1099")
    void parentIsRenamedWhileItsChildIsLockedForReading(String rename) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE seat (id INT PRIMARY KEY);
                CREATE TABLE ticket (id INT, FOREIGN KEY (id) REFERENCES seat (id));
                LOCK TABLES seat WRITE, ticket READ;
                %s""".formatted(rename));
    }

    @ParameterizedTest
    @ValueSource(strings = {"(note TEXT CHARSET missing)", "(note TEXT DEFAULT 'x')"})
    @ExpectedFailure(
            issue = "invalid_ddl_commits_unlike_mysql",
            message = "MySQL: (error \\d+) \\[[01]], BlipDB: \\1 \\[[01]]")
    void invalidDefinitionCommitsImplicitlyAsInMySql(String definition) throws Exception {
        servers.assertSameResult("mysql", "", connector -> {
            var session = connector.openSession();
            String error = session.executeScript(
                    "CREATE TABLE seat (id INT); BEGIN; INSERT INTO seat VALUES (1); CREATE TABLE report "
                            + definition);
            return error + " " + session.executeScript("ROLLBACK; SELECT COUNT(*) FROM seat");
        });
    }
}
