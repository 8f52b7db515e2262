package io.blipdb.sql.session;

import io.blipdb.replication.CommitTag;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.plan.ResultDescription;
import io.blipdb.sql.type.codec.CellSelection;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** A client that passes every call on to another. */
abstract class ForwardingClient implements Client {
    private final Client delegate;

    ForwardingClient(Client delegate) {
        this.delegate = delegate;
    }

    final Client getDelegate() {
        return delegate;
    }

    @Override
    public ScheduledExecutorService getEventLoop() {
        return delegate.getEventLoop();
    }

    @Override
    public void runOnEventLoop(Runnable task) {
        delegate.runOnEventLoop(task);
    }

    @Override
    public Runnable guardTask(Runnable task) {
        return delegate.guardTask(task);
    }

    @Override
    public InetSocketAddress getAddress() {
        return delegate.getAddress();
    }

    @Override
    public void startResultSet(ResultDescription description) {
        delegate.startResultSet(description);
    }

    @Override
    public void addRow(@Nullable Object[] values) {
        delegate.addRow(values);
    }

    @Override
    public void addStoredRow(byte[] row, CellSelection cells) {
        delegate.addStoredRow(row, cells);
    }

    @Override
    public boolean isOutputFull() {
        return delegate.isOutputFull();
    }

    @Override
    public CompletableFuture<?> flushOutput() {
        return delegate.flushOutput();
    }

    @Override
    public void discardResultSet() {
        delegate.discardResultSet();
    }

    @Override
    public void finishResultSet(boolean hasMoreResults) {
        delegate.finishResultSet(hasMoreResults);
    }

    @Override
    public CompletableFuture<List<byte[]>> requestLocalFile(String fileName) {
        return delegate.requestLocalFile(fileName);
    }

    @Override
    public CompletableFuture<?> pinSession() {
        return delegate.pinSession();
    }

    @Override
    public @Nullable CompletableFuture<@Nullable CommitTag> prepareCommit(PendingCommit commit) {
        return delegate.prepareCommit(commit);
    }

    @Override
    public void disconnectWithError(SqlException error) {
        delegate.disconnectWithError(error);
    }

    @Override
    public void disconnect() {
        delegate.disconnect();
    }

    @Override
    public void abandon() {
        delegate.abandon();
    }

    @Override
    public boolean countsFoundRows() {
        return delegate.countsFoundRows();
    }

    @Override
    public boolean acceptsMultipleResults() {
        return delegate.acceptsMultipleResults();
    }
}
