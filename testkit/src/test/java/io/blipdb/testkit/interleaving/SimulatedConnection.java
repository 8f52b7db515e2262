package io.blipdb.testkit.interleaving;

import io.blipdb.sql.account.AuthenticationPlugin;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.Client;
import io.blipdb.sql.session.Login;
import io.blipdb.sql.session.PasswordProof;
import io.blipdb.sql.session.Session;
import io.blipdb.sql.session.UpdateResult;
import io.blipdb.sql.session.plan.ResultDescription;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A session on a simulated node. It takes one request at a time, and keeps the response to its last statement. */
final class SimulatedConnection implements Client {
    private final ScheduledExecutorService eventLoop;
    private final Session session;
    private final List<List<String>> rows = new ArrayList<>();
    private int columnCount;
    private volatile boolean isKilled;
    private volatile boolean isDisconnected;
    private CompletableFuture<Response> response = new CompletableFuture<>();

    SimulatedConnection(Function<Client, Session> sessionFactory, ScheduledExecutorService eventLoop) {
        this.eventLoop = eventLoop;
        this.session = sessionFactory.apply(this);
    }

    Session getSession() {
        return session;
    }

    /** Returns the first value of each row of the latest result set, which may be that of a CALL. */
    List<String> listLatestKeys() {
        return rows.stream().map(List::getFirst).toList();
    }

    boolean isKilled() {
        return isKilled;
    }

    boolean isDisconnected() {
        return isDisconnected;
    }

    /** The account of {@code user} must have no password. */
    CompletableFuture<Login.Result> logIn(String user) {
        var proof = new PasswordProof(
                "caching_sha2_password", new byte[AuthenticationPlugin.NONCE_BYTES], new byte[0], null);
        var result = new CompletableFuture<Login.Result>();
        session.logIn(new Login(user, proof, null), result::complete, result::completeExceptionally);
        return result;
    }

    /** Resumes a moved session. The result is the error number, or 0. */
    CompletableFuture<Integer> importSettings(byte[] settings, int moveCount) {
        return runImport(
                (onResult, onError) -> session.getMigration().importSettings(settings, moveCount, onResult, onError));
    }

    /** Like {@link #importSettings}, for a router's probe. */
    CompletableFuture<Integer> importCopy(byte[] settings, int moveCount) {
        return runImport(
                (onResult, onError) -> session.getMigration().importCopy(settings, moveCount, onResult, onError));
    }

    CompletableFuture<Integer> promoteCopy(byte[] settings) {
        return runImport((onResult, onError) -> session.getMigration().promoteCopy(settings, onResult, onError));
    }

    private static CompletableFuture<Integer> runImport(BiConsumer<Runnable, Consumer<SqlException>> importer) {
        var errorNumber = new CompletableFuture<Integer>();
        importer.accept(
                () -> errorNumber.complete(0),
                error -> errorNumber.complete(error.getCode().getNumber()));
        return errorNumber;
    }

    CompletableFuture<Response> submitStatement(String sql) {
        response = new CompletableFuture<>();
        eventLoop.execute(() -> session.executeText(sql));
        return response;
    }

    @Override
    public ScheduledExecutorService getEventLoop() {
        return eventLoop;
    }

    @Override
    public void runOnEventLoop(Runnable task) {
        eventLoop.execute(task);
    }

    @Override
    public InetSocketAddress getAddress() {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    }

    @Override
    public void startResultSet(ResultDescription description) {
        columnCount = description.getColumns().size();
        rows.clear();
    }

    @Override
    public void addRow(@Nullable Object[] values) {
        rows.add(Arrays.stream(values, 0, columnCount).map(String::valueOf).toList());
    }

    @Override
    public boolean isOutputFull() {
        return false;
    }

    @Override
    public CompletableFuture<?> flushOutput() {
        return CompletableFuture.completedFuture(true);
    }

    @Override
    public void discardResultSet() {
        rows.clear();
    }

    @Override
    public void finishResultSet(boolean hasMoreResults) {
        finishStatement(new Response(0, List.copyOf(rows), 0, describeWarnings()), hasMoreResults);
    }

    @Override
    public void finishUpdate(UpdateResult result, boolean hasMoreResults) {
        String summary = "changed " + result.affectedRowCount() + ", found " + result.foundRowCount() + ", "
                + describeWarnings();
        finishStatement(new Response(0, List.of(), result.insertId(), summary), hasMoreResults);
    }

    @Override
    public void finishWithError(SqlException error) {
        finishStatement(Response.ofError(error.getCode().getNumber(), error.getMessage()), false);
    }

    @Override
    public CompletableFuture<List<byte[]>> requestLocalFile(String fileName) {
        return CompletableFuture.failedFuture(new UnsupportedOperationException("The client has no files"));
    }

    @Override
    public void disconnectWithError(SqlException error) {
        disconnect();
    }

    @Override
    public void disconnect() {
        isKilled = true;
        abandon();
    }

    @Override
    public void abandon() {
        isDisconnected = true;
        eventLoop.execute(() -> {
            session.close();
            response.complete(Response.ofError(Response.CONNECTION_CLOSED, ""));
        });
    }

    private void finishStatement(Response result, boolean hasMoreResults) {
        if (!hasMoreResults) {
            session.getDelayedRequestGuard().recordResponse(false);
            response.complete(result);
        }
    }

    private String describeWarnings() {
        return "warnings " + session.getState().getDiagnostics().getTotalCount();
    }
}
