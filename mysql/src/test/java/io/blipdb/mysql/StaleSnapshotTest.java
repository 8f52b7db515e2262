package io.blipdb.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.reflect.Reflection;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.StatementControl;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An autocommit write that skips its read barrier must behave as if it had seen every acknowledged commit. */
class StaleSnapshotTest {
    private final AtomicReference<Transaction> staleTransaction = new AtomicReference<>();
    private TransactionManager manager;

    @AutoClose
    private final TestServer server = new TestServer(10, false, this::decorateManager);

    StaleSnapshotTest() throws Exception {}

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            UPDATE t SET v = 6; UPDATE t SET v = v * 2; 0; 1:12
            UPDATE t SET v = 6; UPDATE t SET v = 7 WHERE v = 6; 0; 1:7
            UPDATE t SET v = 6; UPDATE t SET v = 5 WHERE id = 1; 0; 1:5
            UPDATE t SET v = 6; INSERT INTO t (v) VALUES (5); 0; 1:6,2:5
            UPDATE t SET v = 6; INSERT IGNORE INTO t (v) VALUES (5); 0; 1:6,2:5
            UPDATE t SET v = 6; INSERT INTO t (v) VALUES (6); 1062; 1:6
            UPDATE t SET v = 6; INSERT INTO t (v) SELECT v + 1 FROM t FOR SHARE SKIP LOCKED; 0; 1:6,2:7
            DO 0; INSERT INTO t (v) VALUES (5); 1062; 1:5
            ALTER TABLE t ADD CHECK (v < 9); INSERT INTO t (v) VALUES (9); 3819; 1:5
            REVOKE DELETE ON test.* FROM guest; DELETE FROM t; 1142; 1:5
            LOCK TABLES t WRITE; DELETE FROM t; 1205; 1:5
            """)
    void writeSeesACommitThatItsSnapshotLacks(String unseenSql, String sql, int expectedError, String expectedRows)
            throws SQLException {
        try (JdbcClient root = server.connect("");
                JdbcClient guest = new JdbcClient(server.getPort(), "test", "guest", "")) {
            root.execute("CREATE TABLE t (id INT DEFAULT 2 PRIMARY KEY, v INT UNIQUE)");
            root.execute("CREATE TABLE filler (id INT)");
            root.execute("INSERT INTO t VALUES (1, 5)");
            guest.execute("SET lock_wait_timeout = 1");
            Transaction stale = manager.begin(IsolationLevel.SERIALIZABLE, Runnable::run);
            while (!stale.getStatementControl().tryBeginSpeculativeStatement()) {
                root.execute("INSERT INTO filler VALUES (0)");
            }
            root.execute(unseenSql);
            staleTransaction.set(stale);

            SQLException error = catchThrowableOfType(SQLException.class, () -> guest.execute(sql));
            assertThat(error == null ? 0 : error.getErrorCode()).isEqualTo(expectedError);
            assertThat(staleTransaction).hasNullValue();
            assertThat(root.queryRow("SELECT GROUP_CONCAT(id, ':', v ORDER BY id) FROM t"))
                    .containsExactly(expectedRows);
        }
    }

    private TransactionManager decorateManager(TransactionManager original) {
        manager = original;
        return Reflection.newProxy(TransactionManager.class, (_, method, arguments) -> {
            Object result = invokeMethod(original, method, arguments);
            return result instanceof Transaction transaction ? decorateTransaction(transaction) : result;
        });
    }

    /** Makes the next speculative statement use {@code staleTransaction}. */
    private Transaction decorateTransaction(Transaction original) {
        var target = new AtomicReference<>(original);
        StatementControl control = Reflection.newProxy(StatementControl.class, (_, method, arguments) -> {
            if (method.getName().equals("tryBeginSpeculativeStatement") && staleTransaction.get() != null) {
                target.set(staleTransaction.getAndSet(null));
                return true;
            }
            return invokeMethod(target.get().getStatementControl(), method, arguments);
        });
        return Reflection.newProxy(
                Transaction.class,
                (_, method, arguments) -> method.getName().equals("getStatementControl")
                        ? control
                        : invokeMethod(target.get(), method, arguments));
    }

    private static Object invokeMethod(Object target, Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException failure) {
            throw failure.getCause();
        }
    }
}
