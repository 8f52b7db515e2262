package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.replication.TransactionException;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** ALTER TABLE with a LOCK clause whose table lock fails after its change has become pending. */
class LockedAlterationTest {
    private static final String ALTERATION = "ALTER TABLE t ADD INDEX (n), LOCK = SHARED";

    private final TestDatabase database = new TestDatabase();
    private volatile @Nullable RuntimeException lockFailure;
    private final AtomicReference<Runnable> actionBeforeLock = new AtomicReference<>(() -> {});
    private SqlEngine engine;
    private TestConnection client;

    @BeforeEach
    void startEngine(@TempDir Path directory) {
        database.getEngine().close();
        engine = new SqlEngine(
                database.overrideManager(Map.of("getLocalMemberId", this::failTableLock)),
                new SqlEngineOptions("test", "", 2, Duration.ofMinutes(1), directory),
                Map::of);
        client = new TestConnection(engine);
        client.logIn("root", "", "test");
        client.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 1)");
    }

    @AfterEach
    void stopEngine() {
        client.close();
        engine.close();
        database.close();
    }

    @Test
    void errorCancelsTheChange() {
        lockFailure = new SqlException(ErrorCode.OUT_OF_RESOURCES, "no memory for the lock");

        assertThat(client.getErrorNumber(ALTERATION)).isEqualTo(1041);

        assertThat(client.query("SELECT * FROM performance_schema.blipdb_schema_changes"))
                .isEmpty();
        assertThat(client.query("SHOW INDEX FROM t")).hasSize(1);
    }

    @Test
    void lossOfTheQuorumClosesTheConnection() {
        lockFailure = new TransactionException(TransactionException.Reason.NOT_PRIMARY, "no quorum");

        assertThatThrownBy(() -> client.execute(ALTERATION)).hasMessage("The connection is closed");
    }

    @Test
    void changeThatHasEndedTakesNoLock() {
        try (TestConnection holder = new TestConnection(engine)) {
            holder.logIn("root", "", "test");
            actionBeforeLock.set(() -> holder.execute("DROP TABLE t; CREATE TABLE t (id INT); LOCK TABLES t WRITE"));

            assertThat(client.getErrorNumber("ALTER TABLE t ADD INDEX (n), LOCK = EXCLUSIVE"))
                    .isEqualTo(1317);

            holder.execute("INSERT INTO t VALUES (1)");
        }
    }

    /** The record of the table lock names this member. */
    private int failTableLock() {
        if (StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("runWithTableLock")))) {
            actionBeforeLock.getAndSet(() -> {}).run();
            RuntimeException failure = lockFailure;
            if (failure != null) {
                throw failure;
            }
        }
        return database.getTransactionManager().getLocalMemberId();
    }
}
