package io.blipdb.sql.testing;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.reflect.Reflection;
import io.blipdb.replication.TransactionManager;
import io.blipdb.replication.node.StandaloneReplica;
import io.blipdb.sql.account.SecretCipher;
import io.blipdb.sql.audit.AuditSinks;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.write.delta.RowDeltaEvaluator;
import io.blipdb.sql.session.SqlEngine;
import io.blipdb.sql.session.SqlEngineOptions;
import io.blipdb.storage.Store;
import io.blipdb.storage.memory.MemoryStore;
import java.lang.invoke.MethodHandles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A single in-memory node with an empty database called {@code test}, for tests that run SQL text. */
public final class TestDatabase implements AutoCloseable {
    public static final int WORKER_THREAD_COUNT = 2;
    private final SecretCipher cipher = new SecretCipher("test key");
    private final StandaloneReplica replica;
    private final @Nullable AuditSinks audit;
    private final SqlEngine engine;
    private final List<TestConnection> connections = new CopyOnWriteArrayList<>();

    public TestDatabase() {
        this(new MemoryStore());
    }

    /** Takes ownership of {@code store}. */
    public TestDatabase(Store store) {
        this(store, null);
    }

    public TestDatabase(Store store, @Nullable AuditSinks audit) {
        this.audit = audit;
        replica = StandaloneReplica.open(store, new RowDeltaEvaluator());
        engine = createEngine();
        try (TestConnection connection = connect("root", "", null)) {
            connection.execute("CREATE DATABASE test");
        }
    }

    /** Returns another SQL layer on the same data, as after a restart. The caller closes it. */
    public SqlEngine createEngine() {
        return new SqlEngine(
                replica.getTransactionManager(),
                new SqlEngineOptions(
                        "test-node",
                        "",
                        WORKER_THREAD_COUNT,
                        Duration.ofMinutes(1),
                        Path.of(System.getProperty("java.io.tmpdir")),
                        cipher,
                        null,
                        audit),
                Map::of);
    }

    /** Connects as root, with {@code test} as the default database. */
    public TestConnection connect() {
        return connect("root", "", "test");
    }

    /** Connects from the loopback address, or throws the {@link SqlException} of a refused login. */
    public TestConnection connect(String user, String password, @Nullable String database) {
        TestConnection connection = new TestConnection(engine);
        connections.add(connection);
        connection.logIn(user, password, database);
        return connection;
    }

    /** Returns the number of the error with which a login fails, or 0 if it succeeds. */
    public int getLoginErrorNumber(String user, String password) {
        try (TestConnection _ = connect(user, password, null)) {
            return 0;
        } catch (SqlException error) {
            return error.getNumber();
        }
    }

    /** Waits until the process list shows a session in {@code state}, such as "waiting for row lock". */
    public void awaitSessionState(String state) {
        try (TestConnection observer = connect()) {
            for (int attempt = 0;
                    observer.query("SHOW PROCESSLIST").stream().noneMatch(row -> row.contains(state));
                    attempt++) {
                checkState(attempt < 6000, "No session is in the state '%s'", state);
                observer.execute("DO SLEEP(0.01)");
            }
        }
    }

    public TransactionManager getTransactionManager() {
        return replica.getTransactionManager();
    }

    /** Returns a view of the transaction manager in which the named methods return other results. */
    public TransactionManager overrideManager(Map<String, Supplier<?>> resultsByMethodName) {
        return Reflection.newProxy(TransactionManager.class, (_, method, arguments) -> {
            Supplier<?> result = resultsByMethodName.get(method.getName());
            return result != null
                    ? result.get()
                    : MethodHandles.lookup()
                            .unreflect(method)
                            .bindTo(getTransactionManager())
                            .invokeWithArguments(arguments);
        });
    }

    public SqlEngine getEngine() {
        return engine;
    }

    @Override
    public void close() {
        connections.forEach(TestConnection::close);
        engine.close();
        replica.close();
    }
}
