package io.blipdb.sql.session;

import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.account.AccountIdentity;
import io.blipdb.sql.binlog.ApplierSession;
import io.blipdb.sql.binlog.FencedException;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.SourceRows;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.rowevent.RowEvent;
import io.blipdb.sql.session.plan.ResultDescription;
import io.blipdb.sql.session.variable.SystemVariable;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The session in which a source's events are applied. It acts as its own client, and discards results. */
final class InternalSession implements ApplierSession, Client {
    private final SqlEngine engine;
    private final ScheduledExecutorService eventLoop;
    private final Session session;
    private volatile CompletableFuture<Boolean> response = new CompletableFuture<>();
    private volatile DefinitionListener listener = (_, _, _) -> {};
    private volatile boolean isSourceMariaDb;
    private volatile @Nullable SourceRows newTableRows;

    InternalSession(SqlEngine engine, ScheduledExecutorService eventLoop, AccountIdentity account) {
        this.engine = engine;
        this.eventLoop = eventLoop;
        session = engine.openSession(this, engine.getSessions().allocateId());
        session.setAccountIdentity(account, 0);
        engine.registerSession(session);
    }

    @Override
    public void applyRows(SourceRows rows) {
        BlockingTransactions.awaitCompletion(CompletableFuture.runAsync(
                () -> commitRows(rows.events(), rows.bookkeeping()), engine::executeOnWorker));
    }

    private void commitRows(List<RowEvent> events, BiConsumer<Transaction, Catalog> bookkeeping) {
        var control = new ExecutionControl(engine.getWorkers());
        var write = new NestedWrite(session, control, new Object[0]);
        control.startPhase(true);
        try {
            BlockingTransactions.executeTransaction(
                    engine.getTransactionManager(), IsolationLevel.REPEATABLE_READ, transaction -> {
                        bookkeeping.accept(transaction, engine.getLocalCatalog().getAtSnapshot(transaction));
                        for (int start = 0, end = 0; start < events.size(); start = end) {
                            boolean checksForeignKeys = events.get(start).checksForeignKeys();
                            while (end < events.size() && events.get(end).checksForeignKeys() == checksForeignKeys) {
                                end++;
                            }
                            session.getVariables().setValue(SystemVariable.FOREIGN_KEY_CHECKS, checksForeignKeys);
                            write.executeIn(transaction, new Statement.ApplyRows(events.subList(start, end)), write);
                        }
                        return true;
                    });
        } finally {
            control.endPhase();
        }
    }

    @Override
    public void createTable(String sql, SourceRows rows, DefinitionListener newListener) {
        newTableRows = new SourceRows(
                rows.events(),
                (transaction, catalog) -> runFenced(() -> rows.bookkeeping().accept(transaction, catalog)));
        try {
            executeText(sql, newListener);
        } finally {
            newTableRows = null;
        }
    }

    @Nullable
    SourceRows findNewTableRows() {
        return newTableRows;
    }

    @Override
    public void setSourceMariaDb(boolean isMariaDb) {
        isSourceMariaDb = isMariaDb;
    }

    boolean isSourceMariaDb() {
        return isSourceMariaDb;
    }

    @Override
    public void executeText(String sql, DefinitionListener newListener) {
        listener = newListener;
        response = new CompletableFuture<>();
        eventLoop.execute(() -> session.executeText(sql));
        try {
            response.get();
        } catch (ExecutionException failure) {
            throw Failures.toSqlException(failure.getCause() instanceof SqlException error ? error : failure);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new SqlException(ErrorCode.QUERY_INTERRUPTED);
        }
    }

    @Override
    public Catalog readCatalog() {
        return engine.getTransactionManager().executeBlocking(engine.getLocalCatalog()::getAtSnapshot);
    }

    @Override
    public void close() {
        eventLoop.execute(session::close);
    }

    @Override
    public void onDefinition(Transaction transaction, Catalog originalCatalog, Set<QualifiedName> changedTables) {
        runFenced(() -> listener.onDefinition(transaction, originalCatalog, changedTables));
    }

    private static void runFenced(Runnable action) {
        try {
            action.run();
        } catch (FencedException _) {
            throw new SqlException(ErrorCode.QUERY_INTERRUPTED);
        }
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
    public void startResultSet(ResultDescription description) {}

    @Override
    public void addRow(@Nullable Object[] values) {}

    @Override
    public boolean isOutputFull() {
        return false;
    }

    @Override
    public CompletableFuture<?> flushOutput() {
        return CompletableFuture.completedFuture(true);
    }

    @Override
    public void discardResultSet() {}

    @Override
    public void finishResultSet(boolean hasMoreResults) {
        response.complete(true);
    }

    @Override
    public void finishUpdate(UpdateResult result, boolean hasMoreResults) {
        response.complete(true);
    }

    @Override
    public void finishWithError(SqlException error) {
        response.completeExceptionally(error);
    }

    @Override
    public CompletableFuture<List<byte[]>> requestLocalFile(String fileName) {
        return CompletableFuture.failedFuture(SqlException.unsupported("LOAD DATA in a binary log"));
    }

    @Override
    public void disconnectWithError(SqlException error) {
        disconnect();
    }

    /** The outcome of the statement is unknown, which the next applier resolves. */
    @Override
    public void disconnect() {
        finishWithError(new SqlException(ErrorCode.QUERY_INTERRUPTED));
    }
}
