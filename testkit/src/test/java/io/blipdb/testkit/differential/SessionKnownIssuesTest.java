package io.blipdb.testkit.differential;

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

/** Open bugs in which transaction state, name resolution or an import differs from a real MySQL 8.4. */
@Execution(ExecutionMode.SAME_THREAD)
@Timeout(300)
class SessionKnownIssuesTest {
    @AutoClose
    private static ServerComparison servers;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException {
        servers = new ServerComparison(directory);
    }

    @Test
    @ExpectedFailure(issue = "access_mode_refuses_valid_statement", message = "MySQL: 1 affected, BlipDB: error 1792")
    void readOnlyTransactionWritesATemporaryTable() throws Exception {
        servers.assertSameResult(
                "CREATE TEMPORARY TABLE seat (id INT); START TRANSACTION READ ONLY; INSERT INTO seat VALUES (1)");
    }

    @Test
    @ExpectedFailure(issue = "access_mode_refuses_valid_statement", message = "MySQL: 1 affected, BlipDB: error 1792")
    void showCollationEndsTheNextAccessMode() throws Exception {
        servers.assertSameResult(
                "CREATE TABLE seat (id INT); SET TRANSACTION READ ONLY; SHOW COLLATION; INSERT INTO seat VALUES (1)");
    }

    @Test
    @ExpectedFailure(
            issue = "transaction_characteristics_differences",
            message = "MySQL: 0 affected, BlipDB: error 1568")
    void nextAccessModeIsAssignedBesideASubquery() throws Exception {
        servers.assertSameResult(
                "CREATE TABLE seat (id INT); SET @row_count = (SELECT COUNT(*) FROM seat), @@transaction_read_only = 1");
    }

    @Test
    @ExpectedFailure(
            issue = "transaction_characteristics_differences",
            message = "MySQL: error 1792.*BlipDB: .*optimize")
    void readOnlySessionCannotOptimizeATable() throws Exception {
        // With its local state, the driver does not know the access mode and sends the statement.
        servers.assertSameResult(
                "mysql",
                "useLocalSessionState=true",
                connector -> connector
                        .openSession()
                        .executeScript(
                                "CREATE TABLE seat (id INT); SET SESSION TRANSACTION READ ONLY; OPTIMIZE TABLE seat"));
    }

    @Test
    @ExpectedFailure(
            issue = "transaction_characteristics_differences",
            message = "MySQL: error 1568.*BlipDB: 0 affected")
    void showTablesStartsATransactionWithoutAutocommit() throws Exception {
        servers.assertSameResult("SET autocommit = 0; SHOW TABLES; SET TRANSACTION READ ONLY");
    }

    @Test
    @ExpectedFailure(
            issue = "transaction_characteristics_differences",
            message = "MySQL: error 1568.*BlipDB: 0 affected")
    void temporaryTableStartsATransactionWithoutAutocommit() throws Exception {
        servers.assertSameResult("SET autocommit = 0; CREATE TEMPORARY TABLE seat (id INT); SET TRANSACTION READ ONLY");
    }

    @Test
    @ExpectedFailure(issue = "empty_name_gets_other_error", message = "MySQL: error 1103.*BlipDB: error 1146")
    void emptyTableNameInAQueryIsInvalid() throws Exception {
        servers.assertSameResult("SELECT * FROM ``");
    }

    @Test
    @ExpectedFailure(issue = "empty_name_gets_other_error", message = "MySQL: error 1109.*BlipDB: error 1103")
    void emptyDeleteTargetIsUnknown() throws Exception {
        servers.assertSameResult("CREATE TABLE seat (id INT); DELETE shop.`` FROM seat");
    }
}
