package io.blipdb.sql.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.blipdb.replication.CommitTag;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.session.Client;
import io.blipdb.sql.session.Login;
import io.blipdb.sql.session.PendingCommit;
import io.blipdb.sql.session.Session;
import io.blipdb.sql.session.SqlEngine;
import io.blipdb.sql.session.UpdateResult;
import io.blipdb.sql.session.plan.ResultDescription;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.convert.TextFormat;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A {@link Client} without a socket, which collects each answer as a {@link TestResult}. */
final class RecordingClient implements Client {
    /** All sessions share one thread, so a statement that blocks it makes its test hang. */
    private static final ScheduledExecutorService EVENT_LOOP = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("test-event-loop").daemon().factory());

    private static final int MAX_BUFFERED_ROW_COUNT = 2000;

    private volatile CompletableFuture<?> commitPermit = CompletableFuture.completedFuture(true);
    private final Session session;
    private final List<List<String>> rows = new ArrayList<>();
    private List<ResultColumn> columns = List.of();
    private int flushedRowCount;
    private CompletableFuture<TestResult> answer = new CompletableFuture<>();
    private volatile CompletableFuture<?> pinning = CompletableFuture.completedFuture(true);
    private volatile BiConsumer<Session, PendingCommit> commitListener = (_, _) -> {};

    private volatile Consumer<List<List<String>>> resultSetListener = _ -> {};

    RecordingClient(SqlEngine engine) {
        session = engine.openSession(this);
        engine.registerSession(session);
    }

    CompletableFuture<Login.Result> logIn(Login login) {
        CompletableFuture<Login.Result> result = new CompletableFuture<>();
        EVENT_LOOP.execute(() -> {
            session.setMultiStatementsAllowed(true);
            session.logIn(login, result::complete, result::completeExceptionally);
        });
        return result;
    }

    CompletableFuture<TestResult> submitRequest(Consumer<Session> request) {
        return CompletableFuture.completedFuture(session)
                .thenComposeAsync(
                        _ -> {
                            answer = new CompletableFuture<>();
                            request.accept(session);
                            return answer;
                        },
                        EVENT_LOOP);
    }

    <T> CompletableFuture<T> callSession(Function<Session, T> function) {
        return CompletableFuture.supplyAsync(() -> function.apply(session), EVENT_LOOP);
    }

    void setCommitPermit(CompletableFuture<?> commitPermit) {
        this.commitPermit = commitPermit;
    }

    void setPinning(CompletableFuture<?> pinning) {
        this.pinning = pinning;
    }

    void setCommitListener(BiConsumer<Session, PendingCommit> commitListener) {
        this.commitListener = commitListener;
    }

    CompletableFuture<?> closeSession() {
        return CompletableFuture.runAsync(
                () -> {
                    session.close();
                    answer.completeExceptionally(new IllegalStateException("The connection is closed"));
                },
                EVENT_LOOP);
    }

    @Override
    public ScheduledExecutorService getEventLoop() {
        return EVENT_LOOP;
    }

    @Override
    public void runOnEventLoop(Runnable task) {
        EVENT_LOOP.execute(task);
    }

    @Override
    public InetSocketAddress getAddress() {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    }

    @Override
    public void startResultSet(ResultDescription description) {
        columns = description.getColumns();
        rows.clear();
        flushedRowCount = 0;
    }

    @Override
    public void addRow(@Nullable Object[] values) {
        rows.add(IntStream.range(0, columns.size())
                .mapToObj(i -> formatValue(columns.get(i).type(), values[i]))
                .toList());
    }

    @Override
    public boolean isOutputFull() {
        return rows.size() - flushedRowCount >= MAX_BUFFERED_ROW_COUNT;
    }

    @Override
    public CompletableFuture<?> flushOutput() {
        flushedRowCount = rows.size();
        return CompletableFuture.completedFuture(true);
    }

    @Override
    public void discardResultSet() {
        rows.subList(flushedRowCount, rows.size()).clear();
    }

    @Override
    public void finishResultSet(boolean hasMoreResults) {
        resultSetListener.accept(rows);
        if (!hasMoreResults) {
            answer.complete(new TestResult(columns, List.copyOf(rows), UpdateResult.EMPTY));
        }
    }

    void setResultSetListener(Consumer<List<List<String>>> listener) {
        resultSetListener = listener;
    }

    @Override
    public void finishUpdate(UpdateResult result, boolean hasMoreResults) {
        if (!hasMoreResults) {
            answer.complete(new TestResult(List.of(), List.of(), result));
        }
    }

    @Override
    public void finishWithError(SqlException error) {
        answer.completeExceptionally(error);
    }

    @Override
    public CompletableFuture<List<byte[]>> requestLocalFile(String fileName) {
        try {
            return CompletableFuture.completedFuture(List.of(Files.readAllBytes(Path.of(fileName))));
        } catch (IOException failure) {
            return CompletableFuture.failedFuture(failure);
        }
    }

    @Override
    public CompletableFuture<?> pinSession() {
        return pinning;
    }

    @Override
    public CompletableFuture<@Nullable CommitTag> prepareCommit(PendingCommit commit) {
        commitListener.accept(session, commit);
        return commitPermit.<@Nullable CommitTag>thenApplyAsync(_ -> null, EVENT_LOOP);
    }

    @Override
    public void disconnectWithError(SqlException error) {
        disconnect();
    }

    @Override
    public void disconnect() {
        closeSession();
    }

    private @Nullable String formatValue(SqlType type, @Nullable Object value) {
        ZoneId timeZone = session.getVariables().getStatementSettings().timeZone();
        return value == null
                ? null
                : new String(TextFormat.formatBytes(type, value, timeZone, CharacterSet.UTF8MB4), UTF_8);
    }
}
