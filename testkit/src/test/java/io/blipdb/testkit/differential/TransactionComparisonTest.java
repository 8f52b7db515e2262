package io.blipdb.testkit.differential;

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

/** Compares with MySQL how long a transaction, its access mode, savepoints and table locks last. */
@Execution(ExecutionMode.SAME_THREAD)
@Timeout(300)
class TransactionComparisonTest {
    @AutoClose
    private static ServerComparison servers;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws Exception {
        servers = new ServerComparison(directory);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DO 1",
                "COMMIT",
                "BEGIN",
                "COMMIT AND CHAIN",
                "ROLLBACK AND CHAIN",
                "COMMIT; COMMIT AND CHAIN",
                "START TRANSACTION WITH CONSISTENT SNAPSHOT",
                "FLUSH PRIVILEGES",
                "SET autocommit = 0; SAVEPOINT a; BEGIN",
                "SET autocommit = 0; SET autocommit = 1",
                "SET SESSION TRANSACTION READ WRITE",
                "SET transaction_read_only = OFF",
                "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED",
                "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; SET SESSION TRANSACTION READ WRITE",
                "CREATE TABLE sale (id INT)",
                "TABLE seat; COMMIT AND CHAIN",
                "BEGIN; COMMIT; COMMIT AND CHAIN",
                "BEGIN; ROLLBACK; COMMIT AND CHAIN",
                "BEGIN; COMMIT AND CHAIN; COMMIT AND CHAIN",
                "BEGIN; SET SESSION TRANSACTION READ WRITE"
            })
    void nextAccessModeIsDiscardedAsInMySql(String script) throws Exception {
        servers.assertSameResult(
                "CREATE TABLE seat (id INT); SET TRANSACTION READ ONLY; " + script + "; INSERT INTO seat VALUES (1)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DO 1", "COMMIT", "BEGIN", "SET autocommit = 1", "CREATE TABLE seat (id INT)"})
    void savepointOfAnEmptyTransactionIsDiscardedAsInMySql(String statement) throws Exception {
        servers.assertSameResult("SET autocommit = 0; SAVEPOINT a; " + statement + "; ROLLBACK TO a");
    }

    @Test
    void enablingAndDisablingAutocommitInOneStatementCommits() throws Exception {
        servers.assertSameResult("""
                CREATE TABLE seat (id INT); SET autocommit = 0; INSERT INTO seat VALUES (1);
                SET autocommit = 1, autocommit = 0; ROLLBACK; SELECT id FROM seat""");
    }

    @ParameterizedTest
    @ValueSource(strings = {"COMMIT", "ROLLBACK"})
    void chainedTransactionReleasesTableLocks(String statement) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE seat (id INT); CREATE TABLE sale (id INT);
                LOCK TABLES seat WRITE; %s AND CHAIN; SELECT id FROM sale""".formatted(statement));
    }

    @Test
    void lockTablesOpensATransactionWithoutAutocommit() throws Exception {
        servers.assertSameResult(
                "CREATE TABLE seat (id INT); SET autocommit = 0; LOCK TABLES seat WRITE; SET TRANSACTION READ ONLY");
    }

    @Test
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
    void readOnlyModeRefusesTemporaryTableDdl(String script) throws Exception {
        // Without useLocalSessionState, the driver queries the access mode and refuses the statement itself.
        servers.assertSameResult(
                "mysql",
                "useLocalSessionState=true",
                connector -> connector.openSession().executeScript("CREATE TEMPORARY TABLE seat (id INT); " + script));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN",
                "COMMIT AND CHAIN",
                "ROLLBACK AND CHAIN",
                "SET autocommit = 1; UNLOCK TABLES",
                "CREATE TEMPORARY TABLE sale (id INT); UNLOCK TABLES"
            })
    void snapshotOfReadLocalDoesNotChangeTheAccessMode(String script) throws Exception {
        servers.assertSameResult(
                "CREATE TABLE seat (id INT); SET autocommit = 0; LOCK TABLES seat READ /*!32311 LOCAL */; " + script
                        + "; INSERT INTO seat VALUES (1)");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void refusedWriteStartsNoTransaction(int autocommit) throws Exception {
        servers.assertSameResult("mysql", "", connector -> {
            var session = connector.openSession();
            session.executeStatement("SET autocommit = " + autocommit);
            return session.executeScript(
                            "CREATE TABLE seat (id INT); SET TRANSACTION READ ONLY; INSERT INTO seat VALUES (1)")
                    + session.executeScript("INSERT INTO seat VALUES (2)")
                    + session.executeScript("SET TRANSACTION READ WRITE");
        });
    }

    @Test
    void refusedAccessModeBesideAutocommitKeepsTheTransaction() throws Exception {
        servers.assertSameResult("mysql", "", connector -> {
            var session = connector.openSession();
            session.executeScript("CREATE TABLE seat (id INT); SET autocommit = 0; INSERT INTO seat VALUES (1)");
            return session.executeScript("SET autocommit = 1, @@transaction_read_only = 1")
                    + session.executeScript("COMMIT; SELECT id FROM seat");
        });
    }
}
