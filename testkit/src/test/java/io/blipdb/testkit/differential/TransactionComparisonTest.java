package io.blipdb.testkit.differential;

import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares with MySQL how long the state of a transaction that has not touched data lasts. */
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
}
