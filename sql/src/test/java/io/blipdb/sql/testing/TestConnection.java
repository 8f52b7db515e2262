package io.blipdb.sql.testing;

import com.google.common.base.Joiner;
import com.google.common.collect.Iterables;
import io.blipdb.replication.BlockingTransactions;
import io.blipdb.sql.account.AuthenticationPlugin;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.Login;
import io.blipdb.sql.session.PasswordProof;
import io.blipdb.sql.session.PendingCommit;
import io.blipdb.sql.session.Session;
import io.blipdb.sql.session.SqlEngine;
import io.blipdb.sql.session.plan.PreparedStatement;
import io.blipdb.sql.type.Collation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A session that runs SQL text. A failed statement throws its {@link SqlException}. */
public final class TestConnection implements AutoCloseable {
    private static final byte[] NONCE = new byte[AuthenticationPlugin.NONCE_BYTES];

    private final RecordingClient client;

    public TestConnection(SqlEngine engine) {
        client = new RecordingClient(engine);
    }

    public void logIn(String user, String password, @Nullable String database) {
        logIn(user, password, database, false, false);
    }

    public void logInAsJdbcDriver() {
        logIn("root", "", "test", true, false);
    }

    public void logInWithExpiredPassword(String user, String password) {
        logIn(user, password, null, false, true);
    }

    private void logIn(
            String user, String password, @Nullable String database, boolean listsSequences, boolean handlesExpiry) {
        PasswordProof proof = new PasswordProof("", NONCE, new byte[0], null);
        while (true) {
            Login.Result result = awaitResult(client.logIn(
                    new Login(user, proof, database, Collation.DEFAULT, false, false, listsSequences, handlesExpiry)));
            if (result instanceof Login.PluginMismatch(String pluginName)) {
                proof = proof.withResponse(pluginName, computeResponse(pluginName, password, NONCE));
            } else if (result instanceof Login.KeyRequest(byte[] nonce)) {
                proof = proof.withKeyResponse(computeResponse("caching_sha2_password", password, nonce));
            } else {
                return;
            }
        }
    }

    /** Presents {@code proof} once. */
    public Login.Result logIn(String user, PasswordProof proof) {
        return awaitResult(client.logIn(new Login(user, proof, null)));
    }

    /** Runs one or more statements, separated by semicolons, and returns the answer to the last. */
    public TestResult execute(String sql) {
        return awaitResult(submit(sql));
    }

    /** Runs {@code sql}, and returns the first value of each row of all its result sets. */
    public List<String> queryAllResultSets(String sql) {
        List<String> values = new CopyOnWriteArrayList<>();
        client.setResultSetListener(rows -> rows.forEach(row -> values.add(row.getFirst())));
        execute(sql);
        client.setResultSetListener(_ -> {});
        return values;
    }

    /** Starts {@code sql} without waiting for it, as a statement that blocks needs. */
    public CompletableFuture<TestResult> submit(String sql) {
        return client.submitRequest(session -> session.executeText(sql));
    }

    /** Prepares {@code sql} and executes it once. */
    public TestResult executePrepared(String sql, @Nullable Object... parameters) {
        return awaitResult(client.submitRequest(session -> session.prepareStatement(
                sql,
                statement -> {
                    try (statement) {
                        session.executePrepared(statement, parameters);
                    }
                },
                client::finishWithError)));
    }

    public PreparedStatement prepare(String sql) {
        CompletableFuture<PreparedStatement> statement = new CompletableFuture<>();
        runSession(session -> session.prepareStatement(sql, statement::complete, statement::completeExceptionally));
        return awaitResult(statement);
    }

    public TestResult executePrepared(PreparedStatement statement, @Nullable Object... parameters) {
        return awaitResult(client.submitRequest(session -> session.executePrepared(statement, parameters)));
    }

    public void importSettings(byte[] settings, int moveCount) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        runSession(session -> session.getMigration()
                .importSettings(settings, moveCount, () -> result.complete(true), result::completeExceptionally));
        awaitResult(result);
    }

    /** Applies {@code function} on the event loop. */
    public <T> T callSession(Function<Session, T> function) {
        return awaitResult(client.callSession(function));
    }

    public void runSession(Consumer<Session> action) {
        callSession(session -> {
            action.accept(session);
            return true;
        });
    }

    /** Sets the result of {@code Client.pinSession}. */
    public void setPinning(CompletableFuture<?> pinning) {
        client.setPinning(pinning);
    }

    /** Makes each commit with writes wait for {@code commitPermit}. */
    public void setCommitPermit(CompletableFuture<?> commitPermit) {
        client.setCommitPermit(commitPermit);
    }

    /** Passes each call of {@code Client.prepareCommit} to {@code listener}. */
    public void setCommitListener(BiConsumer<Session, PendingCommit> listener) {
        client.setCommitListener(listener);
    }

    /** Returns once the autocommit write {@code sql} waits for {@code permit}. Its locks are implicit, and it has no retry. */
    public CompletableFuture<TestResult> executeUntilCommit(String sql, CompletableFuture<?> permit) {
        execute("SET wsrep_retry_autocommit = 0");
        var hasExecuted = new CompletableFuture<Boolean>();
        setCommitListener((_, _) -> hasExecuted.complete(true));
        setCommitPermit(permit);
        CompletableFuture<TestResult> result = submit(sql);
        CompletableFuture.anyOf(hasExecuted, result).join();
        return result;
    }

    /** Returns each row as its values joined by {@code |}, with {@code NULL} for SQL NULL. */
    public List<String> query(String sql) {
        return execute(sql).rows().stream()
                .map(Joiner.on('|').useForNull("NULL")::join)
                .toList();
    }

    /** Returns the only row in the form of {@link #query}. */
    public String queryRow(String sql) {
        return Iterables.getOnlyElement(query(sql));
    }

    /** Returns the number of the error with which {@code sql} fails, or 0 if it succeeds. */
    public int getErrorNumber(String sql) {
        return getErrorNumber(submit(sql));
    }

    /** Returns the error number of COMMIT, after an external effect so that no replay hides a lost certification. */
    public int commitWithoutReplay() {
        execute("DO RELEASE_ALL_LOCKS()");
        return getErrorNumber("COMMIT");
    }

    /** Waits for a submitted statement, and returns its error number, or 0 if it succeeds. */
    public static int getErrorNumber(CompletableFuture<TestResult> statement) {
        try {
            awaitResult(statement);
            return 0;
        } catch (SqlException error) {
            return error.getNumber();
        }
    }

    @Override
    public void close() {
        awaitResult(client.closeSession());
    }

    private static <T> T awaitResult(CompletableFuture<T> future) {
        BlockingTransactions.awaitCompletion(future.orTimeout(2, TimeUnit.MINUTES));
        return future.join();
    }

    private static byte[] computeResponse(String pluginName, String password, byte[] nonce) {
        return password.isEmpty()
                ? new byte[0]
                : AuthenticationPlugin.findByName(pluginName).orElseThrow().computeResponse(password, nonce);
    }
}
