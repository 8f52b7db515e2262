package io.blipdb.sql.session;

import io.blipdb.replication.CommitTag;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.program.BufferedResultSet;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * The connection of a session, as the session sees it. The protocol layer implements it.
 *
 * <p>The session calls it from one thread at a time: the event loop or, while the event loop leaves the connection's
 * output alone, a worker. Each statement ends on the event loop with one call of {@link #finishResultSet}, {@link
 * #finishUpdate}, {@link #finishWithError} or {@link #disconnect}.
 */
public interface Client extends RowOutput {
    /** Returns the single thread that owns the connection and its session. */
    ScheduledExecutorService getEventLoop();

    /** Runs {@code task} at once if the caller is the event loop, and queues it there otherwise. */
    void runOnEventLoop(Runnable task);

    /**
     * Returns a task for the event loop that disconnects the client if {@code task} throws, since its request would never end.
     * {@link #runOnEventLoop} does so too. {@link #getEventLoop} cannot, because completions are batched by its identity.
     */
    default Runnable guardTask(Runnable task) {
        return task;
    }

    /** Queues {@code task} on the event loop, even from that thread, within {@link #guardTask}. */
    default void submitTask(Runnable task) {
        getEventLoop().execute(guardTask(task));
    }

    InetSocketAddress getAddress();

    /** Returns the objects of the connection that each request uses. It is first called after the login. */
    default List<Object> listFrequentObjects() {
        return List.of();
    }

    /** Returns whether the client may have sent another request behind the current one. Call it on the event loop. */
    default boolean hasQueuedRequest() {
        return false;
    }

    /** Returns at most {@code maxCount} of the requests that directly follow the current one. Call it on the event loop. */
    default List<QueuedRequest> listQueuedRequests(int maxCount) {
        return List.of();
    }

    /** Sends the buffered output, which can then no longer be discarded. The future completes once it is written. */
    CompletableFuture<?> flushOutput();

    /** Discards the buffered output of the current statement. */
    void discardResultSet();

    void finishResultSet(boolean hasMoreResults);

    /** Sends a whole result set of a procedure, which more results follow. */
    default void sendResultSet(BufferedResultSet resultSet) {
        startResultSet(resultSet.description());
        resultSet.rows().forEach(this::addRow);
        finishResultSet(true);
    }

    /** Returns whether the client can read the result sets of a procedure. */
    default boolean acceptsMultipleResults() {
        return true;
    }

    void finishUpdate(UpdateResult result, boolean hasMoreResults);

    /** Ends the whole request: the statements after a failed one are not executed. */
    void finishWithError(SqlException error);

    /** Asks the client for the contents of a file, for LOAD DATA LOCAL. Call it on the event loop. */
    CompletableFuture<List<byte[]>> requestLocalFile(String fileName);

    /**
     * Precedes an effect that a rollback does not undo, such as DDL or GET_LOCK. The statement continues once the
     * future completes, after which the session must not move during this request. It is called on the event loop.
     */
    default CompletableFuture<?> pinSession() {
        return CompletableFuture.completedFuture(true);
    }

    /**
     * Precedes each attempt to commit writes, on the event loop. During the call, the session's settings, status and
     * transaction state are those that follow a successful commit.
     *
     * @return the tag that travels in the writeset, or null for none. If the future fails, nothing is committed.
     */
    default @Nullable CompletableFuture<@Nullable CommitTag> prepareCommit(PendingCommit commit) {
        return null;
    }

    /**
     * Closes the connection, after sending {@code error} unless part of the response exists already. The event loop may
     * call it while a worker uses the output.
     */
    void disconnectWithError(SqlException error);

    /** Runs on a worker, inside the {@code transaction} in which a statement changes {@code originalCatalog}. */
    default void onDefinition(Transaction transaction, Catalog originalCatalog, Set<QualifiedName> changedTables) {}

    /** Closes the connection without a reply. */
    void disconnect();

    /** Closes the connection because this node cannot continue it. A router may resume the session on another one. */
    default void abandon() {
        disconnect();
    }

    /** Returns whether the client counts the rows that an update matches rather than those that it changes. */
    default boolean countsFoundRows() {
        return false;
    }
}
