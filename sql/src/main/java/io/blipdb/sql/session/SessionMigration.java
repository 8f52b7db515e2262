package io.blipdb.sql.session;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.catalog.TemporarySchema;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.lock.SessionLocks;
import io.blipdb.sql.session.record.EncodedAdditions;
import io.blipdb.sql.session.record.SessionSettings;
import io.blipdb.sql.session.state.SessionStatus;
import io.blipdb.sql.session.state.SessionTransaction;
import io.blipdb.sql.type.codec.ByteWriter;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Exports a session for its router, and resumes one from what another node has exported. The export has three parts:
 * the settings, which seldom change, the status, and the record of the open transaction. Only the event loop calls it.
 */
public final class SessionMigration {
    private final Session session;
    private final SqlEngine engine;
    private final SessionLocks userLocks;
    private final TransactionRecorder recorder;
    private final QueryKillHistory killHistory = new QueryKillHistory();

    private @Nullable RequestReplay requestReplay;
    private volatile int moveCount;
    private volatile boolean isRouted;
    private volatile boolean isCopy;
    private long channelId;
    private int streamId;
    private Supplier<CompletableFuture<Boolean>> departureCheck = () -> CompletableFuture.completedFuture(false);
    private volatile boolean isResuming;
    private boolean isMoving;
    private boolean expectsRowLocks;
    private boolean hasResponded;

    /** Whether the router may have been told of row locks, which the session's next node would then take over. */
    private boolean hasReportedRowLocks;

    /** The settings version for which {@link #hasMovableSettings} was computed. */
    private long checkedSettingsVersion = -1;

    private boolean hasMovableSettings;

    /** The named locks that the session held at the current statement of a move's replay. */
    private Set<String> replayedLockNames = Set.of();

    SessionMigration(Session session) {
        this.session = session;
        engine = session.getEngine();
        userLocks = session.getUserLocks();
        recorder = session.getRecorder();
    }

    /** Lets the session's transactions pass their row locks to another node. It must precede the login or import. */
    public void allowMoves() {
        isRouted = true;
        userLocks.allowMoves();
    }

    /**
     * Names the stream on which the router has attached the session. It must precede the login or import.
     *
     * @param departureCheck implements {@link #checkDeparture} on the event loop
     */
    public void setStream(long channelId, int streamId, Supplier<CompletableFuture<Boolean>> departureCheck) {
        this.departureCheck = departureCheck;
        this.channelId = channelId;
        this.streamId = streamId;
    }

    public QueryKillHistory getKillHistory() {
        return killHistory;
    }

    /** Marks the time from the arrival of a moved session until its request in flight has started again. */
    public void setResuming(boolean isResuming) {
        this.isResuming = isResuming;
    }

    /** Returns whether the settings, the status and a replay can recreate this session on another node. */
    public boolean isMovable() {
        return recorder.isReplayable() && isResumable();
    }

    /** Returns whether the settings and the status can recreate this session, apart from its open transaction. */
    public boolean isResumable() {
        if (checkedSettingsVersion != session.getSettingsVersion()) {
            checkedSettingsVersion = session.getSettingsVersion();
            hasMovableSettings =
                    session.getState().getTemporaryTables().getSchema().equals(TemporarySchema.EMPTY)
                            && !session.getTableLocks().hasLocks()
                            && !session.getTableLocks().hasGlobalReadLock()
                            && session.estimateSettingsBytes() <= SessionSettings.MAX_SIZE_BYTES;
        }
        return hasMovableSettings && session.getLogins().isConfirmed();
    }

    /** Encodes the current {@link SessionSettings}. They name the account, so they must be signed on their way. */
    public byte[] exportSettings() {
        return session.copySettings().encode();
    }

    /** Appends the current {@link SessionStatus} to {@code output}. */
    public void exportStatus(ByteWriter output) {
        session.getState().copyStatus().writeTo(output);
    }

    /** Like {@link #exportStatus}, but a node that imports the status has the open transaction aborted. */
    public void exportAbortedStatus(ByteWriter output) {
        session.getState()
                .copyStatus()
                .withAbortedTransaction(session.getState().getTransaction().getCharacteristics())
                .writeTo(output);
    }

    /**
     * Returns what the record of the open transaction has gained since the last call, which must have followed the
     * previous request. Returns null if there is nothing to replay, so that settings and status describe the session.
     */
    public @Nullable RecordAdditions takeRecordAdditions() {
        return recorder.takeAdditions();
    }

    /** Returns whether the open transaction has executed no write statement and no locking read. */
    public boolean hasOnlyRead() {
        return recorder.hasOnlyRead();
    }

    /** Returns whether the original of this copy no longer has the row locks that it held at {@code latestStatus}. */
    public boolean hasOriginalLostRowLocks(byte[] latestStatus) {
        SessionStatus status = SessionStatus.decode(latestStatus);
        return status.holdsRowLocks()
                && !engine.getTransactionManager().hasEarlierLockHolder(status.lockOwnerId(), moveCount);
    }

    public boolean holdsNamedLocks() {
        return session.holdsSessionLocks() && userLocks.hasLocks();
    }

    /** Precedes anything that may fail the session's request because it has moved, and so release its row locks. */
    public void keepRowLocks() {
        if (hasReportedRowLocks) {
            session.getState().getTransaction().prepareMove();
        }
    }

    /** Closes a session that may continue on another node, and keeps its locks for the takeover. */
    public void closeForMove() {
        isMoving = true;
        keepRowLocks();
        closeForResumption();
    }

    /** Closes a session that may continue on another node without its transaction, and keeps only its named locks. */
    public void closeForResumption() {
        userLocks.prepareMove();
        engine.getSessions().recordDeparture(session.getId(), session.getUserName());
        session.close();
    }

    /**
     * Starts the session afresh with a result of {@link #exportSettings}, instead of a login. Like any open session, it
     * is not affected by a password change. It fails with error 1045 if the account no longer exists. It takes over the
     * named locks of this connection id, or fails with error 1317 if one was lost.
     *
     * @param newMoveCount increases with each move of the connection, so that a delayed move takes nothing from a later
     *     one
     */
    public void importSettings(
            byte[] encodedSettings, int newMoveCount, Runnable resultHandler, Consumer<SqlException> errorHandler) {
        importSettings(encodedSettings, encodedSettings, newMoveCount, resultHandler, errorHandler);
    }

    /** Starts from the {@code baseSettings} of a transaction, but with the named locks of {@code latestSettings}. */
    public void importSettings(
            byte[] baseSettings,
            byte[] latestSettings,
            int newMoveCount,
            Runnable resultHandler,
            Consumer<SqlException> errorHandler) {
        moveCount = newMoveCount;
        if (tryReplaceEarlierSession(errorHandler)) {
            loadSettings(
                    baseSettings,
                    base -> takeOverNamedLocks(SessionSettingsCache.decodeSettings(latestSettings))
                            .thenApply(_ -> base),
                    resultHandler,
                    errorHandler);
        }
    }

    /** Like {@link #importSettings}, but the connection's earlier session is unaffected until {@link #promoteCopy}. */
    public void importCopy(
            byte[] encodedSettings, int newMoveCount, Runnable resultHandler, Consumer<SqlException> errorHandler) {
        isCopy = true;
        moveCount = newMoveCount;
        loadSettings(encodedSettings, CompletableFuture::completedFuture, resultHandler, errorHandler);
    }

    /** Completes the move of an {@link #importCopy}, and keeps the transaction that has been replayed since. */
    public void promoteCopy(byte[] latestSettings, Runnable resultHandler, Consumer<SqlException> errorHandler) {
        isCopy = false;
        prepareTransaction(session.getState().getTransaction());
        if (tryReplaceEarlierSession(errorHandler)) {
            finishImport(
                    takeOverNamedLocks(SessionSettingsCache.decodeSettings(latestSettings)),
                    _ -> resultHandler.run(),
                    errorHandler);
        }
    }

    /** Follows {@link #promoteCopy}. The outcome is DIFFERED if the row locks of {@code latestStatus} are lost. */
    public void takeOverRowLocks(byte[] latestStatus, Consumer<ReplayOutcome> outcomeHandler) {
        hasReportedRowLocks = SessionStatus.decode(latestStatus).holdsRowLocks();
        session.getState()
                .getTransaction()
                .takeOverLocks(hasReportedRowLocks)
                .whenComplete((_, failure) -> session.getClient().runOnEventLoop(() -> {
                    if (!session.isClosed()) {
                        outcomeHandler.accept(
                                RequestReplay.toOutcome(failure == null ? null : Failures.unwrap(failure)));
                    }
                }));
    }

    /** Rolls back the open transaction, and restores a result of {@link #exportStatus}. */
    public void importStatus(byte[] status) {
        session.getState().restoreStatus(SessionStatus.decode(status));
    }

    /**
     * Precedes the first {@link #expectReplay}. If the transaction held row locks at {@code latestStatus}, the replay takes
     * them over, and differs if they are lost.
     */
    public void expectRowLocks(byte[] latestStatus) {
        expectsRowLocks = SessionStatus.decode(latestStatus).holdsRowLocks();
        hasReportedRowLocks = expectsRowLocks;
    }

    /**
     * Follows each response. If {@code isFenced}, the router has repeated the request elsewhere, perhaps to the end of its
     * transaction, so nobody would take over the row locks that it has got here.
     */
    public void recordResponse(BooleanSupplier isFenced) {
        if (!hasResponded) {
            hasResponded = true;
            replayedLockNames = Set.of();
            prepareTransaction(session.getState().getTransaction());
            session.getState().getTransaction().releaseUnadoptedLocks();
        }
        hasReportedRowLocks = session.getState().getTransaction().reliesOnRowLocks()
                && (hasReportedRowLocks || !isFenced.getAsBoolean());
    }

    /**
     * Makes the next request a replay of the one that returned {@code additions} on another node. It executes only the
     * recorded statements, commits nothing, and is answered with an empty update result. {@link #finishReplay} follows.
     */
    public void expectReplay(byte[] additions) {
        EncodedAdditions decoded = EncodedAdditions.decode(additions);
        if (decoded.startStatus() != null) {
            session.getState().restoreStatus(decoded.startStatus());
        }
        if (expectsRowLocks) {
            expectsRowLocks = false;
            session.getState().getTransaction().getLockOwner().setTakeoverPending(true);
        }
        requestReplay = new RequestReplay(session, decoded.traces());
    }

    /** Returns the outcome of the request that followed {@link #expectReplay}. */
    public ReplayOutcome finishReplay() {
        ReplayOutcome outcome =
                requireNonNull(requestReplay, "expectReplay was not called").getOutcome();
        requestReplay = null;
        return outcome;
    }

    /**
     * Follows a BEGIN whose success the router has already reported. If it has failed, for example by KILL QUERY, the next
     * statement must still not commit by itself.
     */
    public void finishAnsweredBegin() {
        SessionTransaction transaction = session.getState().getTransaction();
        if (!transaction.isOpen() && !session.isClosed()) {
            transaction.begin(transaction.getCharacteristics());
        }
    }

    /** Rolls back, and makes the next statement that uses a table or commits fail with error 1213. */
    public void abortTransaction() {
        session.getState().getTransaction().abort();
    }

    /** Any thread may call it. */
    boolean isRouted() {
        return isRouted;
    }

    /** Any thread may call it. */
    boolean isResuming() {
        return isResuming;
    }

    /**
     * Completes with false once the router can no longer repeat the current or latest request, or with true if it leaves the
     * session's stream before that. Any thread may call it.
     */
    CompletableFuture<Boolean> checkDeparture() {
        return CompletableFuture.supplyAsync(departureCheck, session.getClient().getEventLoop())
                .thenCompose(check -> check);
    }

    /** Returns whether the session is between {@link #importCopy} and {@link #promoteCopy}. Any thread may call it. */
    boolean isCopy() {
        return isCopy;
    }

    /** The thread that executes the current statement calls it after GET_LOCK has returned 1. */
    void noteLockAcquisition(String name) {
        if (requestReplay != null) {
            replayedLockNames.add(name);
        }
    }

    /** Returns whether the current statement is replayed for a move. */
    boolean isReplaying() {
        return requestReplay != null;
    }

    /** Returns whether the current statement is replayed for a move, and preceded the acquisition of a held lock. */
    boolean isLockAcquiredLater(String name) {
        return requestReplay != null && !replayedLockNames.contains(name);
    }

    /** Returns whether the session's next node would require the row locks of the open transaction. */
    boolean hasReportedRowLocks() {
        return hasReportedRowLocks && session.getState().getTransaction().holdsRowLocks();
    }

    int getMoveCount() {
        return moveCount;
    }

    void startRequest(StatementRequest request) {
        if (requestReplay == null) {
            session.startStatement(request);
        } else {
            requestReplay.start(request);
        }
    }

    /** Names the row locks of a routed session's transactions, so that its next node can take them over. */
    void prepareTransaction(SessionTransaction transaction) {
        if (isRouted) {
            transaction.getLockOwner().setRoutedConnection(session.getId(), moveCount);
            transaction.getLockOwner().setStream(channelId, streamId);
            transaction.setCopy(isCopy);
            transaction.getLockOwner().setAdoptsLocks(moveCount > 0 && !isCopy && !hasResponded);
        }
    }

    /** Rolls back. After {@link #closeForMove}, the row locks remain for the session's next node. */
    void rollBackTransaction() {
        if (isMoving) {
            keepRowLocks();
            session.getState().getTransaction().rollbackForMove();
        } else {
            session.getState().getTransaction().rollback();
        }
    }

    private boolean tryReplaceEarlierSession(Consumer<SqlException> errorHandler) {
        userLocks.setMoveCount(moveCount);
        boolean isLatest = engine.getSessions().tryReplaceEarlierSession(session);
        if (!isLatest) {
            errorHandler.accept(
                    SqlException.withMessage(ErrorCode.QUERY_INTERRUPTED, "The session has moved again or was killed"));
        }
        return isLatest;
    }

    private void finishImport(
            CompletableFuture<SessionSettings> takeover,
            Consumer<SessionSettings> resultHandler,
            Consumer<SqlException> errorHandler) {
        session.deliverOutcome(
                takeover,
                settings -> {
                    if (session.isClosed()) {
                        userLocks.abandonLocks();
                    } else {
                        resultHandler.accept(settings);
                    }
                },
                errorHandler);
    }

    private void loadSettings(
            byte[] encodedSettings,
            Function<SessionSettings, CompletableFuture<SessionSettings>> lockTakeover,
            Runnable resultHandler,
            Consumer<SqlException> errorHandler) {
        ScheduledExecutorService eventLoop = session.getClient().getEventLoop();
        CatalogTask<SessionSettings> verification = new CatalogTask<>(engine, eventLoop, (catalog, _) -> {
            SessionSettings settings = SessionSettingsCache.decodeSettings(encodedSettings);
            if (catalog.getAccounts().findAccount(settings.account()) == null) {
                AccountName name = settings.account().name();
                throw SqlException.withMessage(
                        ErrorCode.ACCESS_DENIED_ERROR,
                        "Access denied for user '%s'@'%s': the account no longer exists"
                                .formatted(name.user(), name.host()));
            }
            return settings;
        });
        finishImport(
                engine.getLocalCatalog()
                        .refresh(eventLoop)
                        .thenCompose(_ -> verification.start())
                        .thenCompose(lockTakeover),
                settings -> {
                    session.acceptSettings(settings);
                    replayedLockNames = new HashSet<>(settings.namedLocks().keySet());
                    resultHandler.run();
                },
                errorHandler);
    }

    private CompletableFuture<SessionSettings> takeOverNamedLocks(SessionSettings settings) {
        if (moveCount == 0 || (settings.namedLocks().isEmpty() && !userLocks.hasLocks())) {
            return CompletableFuture.completedFuture(settings);
        }
        return CompletableFuture.supplyAsync(
                () -> {
                    if (!userLocks.takeOverLocks(settings.namedLocks())) {
                        throw SqlException.withMessage(
                                ErrorCode.QUERY_INTERRUPTED, "The session has lost one of its named locks");
                    }
                    return settings;
                },
                engine::executeOnWorker);
    }
}
