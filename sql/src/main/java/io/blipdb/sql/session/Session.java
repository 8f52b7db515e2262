package io.blipdb.sql.session;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.blipdb.replication.Transaction;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.AccountIdentity;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.account.Credential;
import io.blipdb.sql.account.RoleGrant;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.catalog.TemporarySchema;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.SessionMetadata;
import io.blipdb.sql.session.digest.StatementDigest;
import io.blipdb.sql.session.lock.SessionLocks;
import io.blipdb.sql.session.lock.TableLocks;
import io.blipdb.sql.session.plan.Plan;
import io.blipdb.sql.session.plan.PreparedStatement;
import io.blipdb.sql.session.record.EncodedAdditions;
import io.blipdb.sql.session.record.SessionSettings;
import io.blipdb.sql.session.state.SessionState;
import io.blipdb.sql.session.state.SessionStatus;
import io.blipdb.sql.session.variable.SystemVariable;
import io.blipdb.sql.session.variable.SystemVariables;
import io.blipdb.sql.type.Collation;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The SQL side of one client connection. Its public methods run on the client's event loop and never block. The client
 * starts no request until the previous one is answered.
 */
public final class Session implements AutoCloseable {
    /** A larger copy of the settings is not cached, because an outdated one would retain values without accounting. */
    private static final int MAX_CACHED_SETTINGS_BYTES = 4096;

    /** How long a session that has moved keeps its row locks, for its next node to take them over. */
    private static final AccountIdentity UNAUTHENTICATED =
            new AccountIdentity(new AccountName("unauthenticated user", ""), Account.NO_ID);

    /** A volatile write would wait until the statement's new objects have reached the cache. */
    private static final AtomicReferenceFieldUpdater<Session, @Nullable StatementExecution> EXECUTION =
            AtomicReferenceFieldUpdater.<Session, @Nullable StatementExecution>newUpdater(
                    Session.class, StatementExecution.class, "execution");

    private final long id;
    private final SqlEngine engine;
    private final Client client;
    private final SessionLocks userLocks;
    private final TableLocks tableLocks;
    private final LoginVerifier logins;
    private final PreparedStatements preparedStatements;
    private final WorkerWatchdog watchdog;
    private final TransactionRecorder recorder = new TransactionRecorder(this);

    private volatile SessionState state;
    private volatile AccountIdentity accountIdentity = UNAUTHENTICATED;
    private volatile @Nullable StatementExecution execution;
    private Collation loginCollation = Collation.DEFAULT;
    private @Nullable Account account;
    private @Nullable List<AccountName> selectedRoles;
    private @Nullable SessionSettings cachedSettings;
    private @Nullable RequestReplay requestReplay;
    private volatile int moveCount;
    private boolean isRouted;
    private boolean isMoving;
    private boolean expectsRowLocks;
    private long changeCount;
    private long accountCatalogVersion;
    private long checkedPrimaryLossCount;
    private long idleSinceNanos = System.nanoTime();
    private long transactionStartNanos = idleSinceNanos;
    private boolean isMultiStatementsAllowed;
    private boolean isClosed;

    Session(long id, SqlEngine engine, Client client) {
        this.id = id;
        this.engine = engine;
        this.client = client;
        userLocks = new SessionLocks(engine.getNamedLocks(), id, client::abandon);
        tableLocks = new TableLocks(engine.getTableLocks(), engine.getCatalogTransactions(), id, client::abandon);
        logins = new LoginVerifier(this, engine, client);
        preparedStatements = new PreparedStatements(engine, client.getEventLoop(), this::getAccount);
        watchdog = new WorkerWatchdog(engine.getTransactionManager());
        state = new SessionState(engine.getGlobalVariables(), engine.getTransactionManager(), client.getEventLoop());
    }

    /** Verifies {@code login}. If it is accepted, the session starts afresh as that user. */
    public void logIn(Login login, Consumer<Login.Result> resultHandler, Consumer<SqlException> errorHandler) {
        deliverOutcome(
                logins.verifyLogin(login).thenApplyAsync(result -> admitLogin(login, result), client::runOnEventLoop),
                resultHandler,
                error -> {
                    engine.getCounter(StatusCounter.ABORTED_CONNECTS).increment();
                    errorHandler.accept(error);
                });
    }

    /** Executes the statements of {@code sql}, and reports each result to the client. */
    public void executeText(String sql) {
        executeText(sql, 0);
    }

    /** Continues a request at {@link PendingCommit#resumeOffset}. */
    public void executeText(String sql, int offset) {
        startRequest(StatementRequest.ofText(sql, offset));
    }

    public void executePrepared(PreparedStatement statement, @Nullable Object[] parameters) {
        startRequest(StatementRequest.ofPrepared(statement, parameters));
    }

    /** Prepares {@code sql} without touching the open transaction, so it never reports a lost certification. */
    public void prepareStatement(
            String sql, Consumer<PreparedStatement> resultHandler, Consumer<SqlException> errorHandler) {
        watchdog.start(this::abortRequest);
        deliverOutcome(
                preparedStatements
                        .prepareStatement(sql, state)
                        .thenCompose(statement -> confirmPreparation(sql, statement)),
                statement -> {
                    if (isClosed) {
                        statement.close();
                    } else {
                        resultHandler.accept(statement);
                        statement.releaseInitialPlan();
                    }
                },
                errorHandler);
    }

    /** Restores a result of {@link PreparedStatement#exportDefinition}. Its first execution plans it. */
    public PreparedStatement restorePreparedStatement(byte[] definition) {
        return preparedStatements.restoreStatement(
                CatalogCodec.decodeRecord(definition, PreparedStatement.Definition.class));
    }

    /** Returns whether the settings, the status and a replay can recreate this session on another node. */
    public boolean isMovable() {
        return recorder.isReplayable()
                && state.getTemporaryTables().getSchema().equals(TemporarySchema.EMPTY)
                && logins.isConfirmed()
                && !tableLocks.hasLocks()
                && !tableLocks.hasGlobalReadLock()
                && estimateSettingsBytes() <= SessionSettings.MAX_SIZE_BYTES;
    }

    /** Returns a number that increases whenever the result of {@link #exportSettings} changes. */
    public long getSettingsVersion() {
        return changeCount + state.getChangeCount() + preparedStatements.getChangeCount() + userLocks.getChangeCount();
    }

    /** Encodes the current {@link SessionSettings}. They name the account, so they must be signed on their way. */
    public byte[] exportSettings() {
        return copySettings().encode();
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
        moveCount = newMoveCount;
        if (tryReplaceEarlierSession(errorHandler)) {
            loadSettings(encodedSettings, this::takeOverNamedLocks, resultHandler, errorHandler);
        }
    }

    /** Like {@link #importSettings}, but the connection's earlier session is unaffected until {@link #promoteCopy}. */
    public void importCopy(
            byte[] encodedSettings, int newMoveCount, Runnable resultHandler, Consumer<SqlException> errorHandler) {
        moveCount = newMoveCount;
        loadSettings(encodedSettings, CompletableFuture::completedFuture, resultHandler, errorHandler);
    }

    /** Completes the move of an {@link #importCopy}, and keeps the transaction that has been replayed since. */
    public void promoteCopy(byte[] latestSettings, Runnable resultHandler, Consumer<SqlException> errorHandler) {
        if (tryReplaceEarlierSession(errorHandler)) {
            finishImport(
                    takeOverNamedLocks(SessionSettings.decode(latestSettings)), _ -> resultHandler.run(), errorHandler);
        }
    }

    private boolean tryReplaceEarlierSession(Consumer<SqlException> errorHandler) {
        userLocks.setMoveCount(moveCount);
        boolean isLatest = engine.getSessions().tryReplaceEarlierSession(this);
        if (!isLatest) {
            errorHandler.accept(SqlException.withMessage(ErrorCode.QUERY_INTERRUPTED, "The session has moved again"));
        }
        return isLatest;
    }

    private void finishImport(
            CompletableFuture<SessionSettings> takeover,
            Consumer<SessionSettings> resultHandler,
            Consumer<SqlException> errorHandler) {
        deliverOutcome(
                takeover,
                settings -> {
                    if (isClosed) {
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
        ScheduledExecutorService eventLoop = client.getEventLoop();
        CatalogTask<SessionSettings> verification = new CatalogTask<>(engine, eventLoop, (catalog, _) -> {
            SessionSettings settings = SessionSettings.decode(encodedSettings);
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
                    acceptSettings(settings);
                    resultHandler.run();
                },
                errorHandler);
    }

    /** Lets the session's transactions pass their row locks to another node. It must precede the login or import. */
    public void allowMoves() {
        isRouted = true;
    }

    /**
     * Precedes the first {@link #expectReplay}. If the transaction held row locks at {@code latestStatus}, the replay takes
     * them over, and differs if they are lost.
     */
    public void expectRowLocks(byte[] latestStatus) {
        expectsRowLocks = SessionStatus.decode(latestStatus).holdsRowLocks();
    }

    /** Encodes the current {@link SessionStatus}. */
    public byte[] exportStatus() {
        return state.copyStatus().encode();
    }

    /** Rolls back the open transaction, and restores a result of {@link #exportStatus}. */
    public void importStatus(byte[] status) {
        state.restoreStatus(SessionStatus.decode(status));
    }

    /**
     * Returns what the record of the open transaction has gained since the last call, which must have followed the
     * previous request. Returns null if there is nothing to replay, so that settings and status describe the session.
     */
    public @Nullable RecordAdditions takeRecordAdditions() {
        return recorder.takeAdditions();
    }

    /**
     * Makes the next request a replay of the one that returned {@code additions} on another node. It executes only the
     * recorded statements, commits nothing, and is answered with an empty update result. {@link #finishReplay} follows.
     */
    public void expectReplay(byte[] additions) {
        EncodedAdditions decoded = EncodedAdditions.decode(additions);
        if (decoded.startStatus() != null) {
            state.restoreStatus(decoded.startStatus());
        }
        if (expectsRowLocks) {
            expectsRowLocks = false;
            state.getTransaction().requireLockTakeover();
        }
        requestReplay = new RequestReplay(this, decoded.traces());
    }

    /** Returns the outcome of the request that followed {@link #expectReplay}. */
    public ReplayOutcome finishReplay() {
        ReplayOutcome outcome =
                requireNonNull(requestReplay, "expectReplay was not called").getOutcome();
        requestReplay = null;
        return outcome;
    }

    /** Rolls back, and makes the next statement other than ROLLBACK fail with error 1213. */
    public void abortTransaction() {
        state.getTransaction().abort();
    }

    /** Returns whether the open transaction has executed no write statement and no locking read. */
    public boolean hasOnlyRead() {
        return recorder.hasOnlyRead();
    }

    /** Returns the session to its state after login, but keeps the default database. */
    public void reset() {
        userLocks.abandonLocks();
        String database = state.getDatabase();
        Collation databaseCollation = state.getVariables().getCollation(SystemVariable.COLLATION_DATABASE);
        replaceState(database == null ? null : new Database(database, databaseCollation));
    }

    /** Interrupts the current statement, then rolls back and releases all locks. A commit in progress completes. */
    @Override
    public void close() {
        isClosed = true;
        if (isExecuting()) {
            interruptStatement();
        } else {
            releaseResources();
            userLocks.abandonLocks();
            engine.getSessions().unregister(this);
        }
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Closes a session that may continue on another node, and keeps its locks for the takeover. */
    public void closeForMove() {
        isMoving = true;
        userLocks.prepareMove();
        engine.getSessions().reserveId(id);
        close();
    }

    /** Must be called once a second. Ends a request that a worker still holds on a non-primary node. */
    public void checkWorkerTimeout() {
        watchdog.checkTimeout();
    }

    public long getId() {
        return id;
    }

    public SessionState getState() {
        return state;
    }

    public SystemVariables getVariables() {
        return state.getVariables();
    }

    public void setMultiStatementsAllowed(boolean allowed) {
        isMultiStatementsAllowed = allowed;
        changeCount++;
    }

    boolean isMultiStatementsAllowed() {
        return isMultiStatementsAllowed;
    }

    boolean isExecuting() {
        return execution != null;
    }

    SqlEngine getEngine() {
        return engine;
    }

    Client getClient() {
        return client;
    }

    SessionLocks getUserLocks() {
        return userLocks;
    }

    LoginVerifier getLogins() {
        return logins;
    }

    AccountIdentity getAccountIdentity() {
        return accountIdentity;
    }

    TableLocks getTableLocks() {
        return tableLocks;
    }

    PreparedStatements getPreparedStatements() {
        return preparedStatements;
    }

    int getMoveCount() {
        return moveCount;
    }

    TransactionRecorder getRecorder() {
        return recorder;
    }

    long estimateSettingsBytes() {
        return state.getUserVariables().getSizeBytes()
                + preparedStatements.getNamedTextLength()
                + userLocks.estimateSizeBytes();
    }

    SessionSettings copySettings() {
        long version = getSettingsVersion();
        if (cachedSettings != null && cachedSettings.version() == version) {
            return cachedSettings;
        }
        SessionSettings settings = new SessionSettings(
                accountIdentity,
                selectedRoles,
                loginCollation,
                isMultiStatementsAllowed,
                state.getDatabase(),
                getVariables().copySettings(),
                state.getUserVariables().copyValues(),
                preparedStatements.copyNamedStatements(),
                userLocks.getAcquisitionCounts(),
                version,
                estimateSettingsBytes());
        cachedSettings = settings.sizeBytes() <= MAX_CACHED_SETTINGS_BYTES ? settings : null;
        return settings;
    }

    /** Restores the settings that statements can change. */
    void restoreSettings(SessionSettings settings) {
        if (settings.version() != getSettingsVersion()) {
            setActiveRoles(settings.selectedRoles());
            // The variables include the collation of the database.
            state.setDatabase(
                    settings.database() == null ? null : new Database(settings.database(), Collation.DEFAULT));
            getVariables().restoreSettings(settings.variables());
            state.getUserVariables().restoreValues(settings.userVariables());
            preparedStatements.restoreNamedStatements(settings.namedStatements());
        }
    }

    WorkerWatchdog getWatchdog() {
        return watchdog;
    }

    /** Answers error 1047 and ends the session, whose state a worker may still be using. */
    void abortRequest() {
        closeWithError(Failures.createNotPrimaryError());
    }

    void closeWithError(SqlException error) {
        if (!isClosed) {
            client.disconnectWithError(error);
            close();
        }
    }

    /** Ends the session if its node has been out of the primary component while it held named or table locks. */
    void checkLocksHeld() {
        long primaryLossCount = engine.getTransactionManager().getPrimaryLossCount();
        if (primaryLossCount != checkedPrimaryLossCount) {
            userLocks.checkLocksHeld();
            tableLocks.checkLocksHeld();
            checkedPrimaryLossCount = primaryLossCount;
        }
    }

    /** Throws if the open transaction must not commit. Error 1290 rolls it back, as in MySQL. */
    void checkCommit() {
        checkLocksHeld();
        if (engine.getGlobalVariables().isEnabled(SystemVariable.READ_ONLY)) {
            Transaction transaction = state.getTransaction().findTransaction();
            SqlException refusal = PlanPreconditions.findReadOnlyError(
                    getVariables(),
                    getAccount(requireNonNull(engine.getLocalCatalog().findLastLoaded())));
            if (refusal != null && transaction != null && transaction.hasWrites()) {
                state.getTransaction().rollback();
                throw refusal;
            }
        }
    }

    String getUserName() {
        return accountIdentity.name().user();
    }

    /** Returns the session's account in {@code catalog}. A dropped account has no privileges. */
    Account getAccount(Catalog catalog) {
        if (account == null || accountCatalogVersion != catalog.getVersion()) {
            Account stored = requireNonNullElse(
                    catalog.getAccounts().findAccount(accountIdentity),
                    new Account(accountIdentity, Credential.NO_PASSWORD, true));
            account = catalog.getAccounts().activateRoles(stored, this::isRoleActive);
            accountCatalogVersion = catalog.getVersion();
        }
        return account;
    }

    /** Activates {@code roles}, or the default roles if that is null. */
    void setActiveRoles(@Nullable List<AccountName> roles) {
        selectedRoles = roles;
        changeCount++;
        account = null;
    }

    /** Executes KILL QUERY. Any thread may call it. */
    void interruptStatement() {
        StatementExecution current = execution;
        if (current != null) {
            client.getEventLoop().execute(() -> current.interrupt(ErrorCode.QUERY_INTERRUPTED));
        }
    }

    /** Returns the session's row of the process list. Any thread may call it. */
    SessionMetadata.Connection describeConnection(boolean showsStatement) {
        StatementExecution current = execution;
        InetSocketAddress address = client.getAddress();
        return new SessionMetadata.Connection(
                id,
                getUserName(),
                address.getAddress().getHostAddress() + ":" + address.getPort(),
                state.getDatabase(),
                current == null ? "Sleep" : "Query",
                TimeUnit.NANOSECONDS.toSeconds(System.nanoTime()
                        - (current == null
                                ? idleSinceNanos
                                : current.getRequest().getStartNanos())),
                current == null ? "" : current.describeState(),
                current == null || !showsStatement ? null : current.getRequest().getDisplayText());
    }

    /** Returns the open transaction, if it has touched data. Any thread may call it, and may see an outdated one. */
    SessionMetadata.@Nullable OpenTransaction describeTransaction(boolean showsStatement) {
        Transaction transaction = state.getTransaction().findTransaction();
        return transaction == null
                ? null
                : new SessionMetadata.OpenTransaction(
                        describeConnection(showsStatement),
                        transaction.getLockId(),
                        Instant.now().minusNanos(System.nanoTime() - transactionStartNanos),
                        transaction.getIsolationLevel());
    }

    StatementDigest getDigest(StatementRequest request) {
        return request.getDigest(engine.getStatementDigests(), state.getDatabase());
    }

    void startStatement(StatementRequest request) {
        if (!isClosed) {
            if (request.findReplay() == null && request.getReplayCount() == 0) {
                engine.getCounter(StatusCounter.STATEMENTS).increment();
                if (state.getTransaction().findTransaction() == null) {
                    transactionStartNanos = request.getStartNanos();
                }
            }
            StatementExecution newExecution = new StatementExecution(this, request);
            EXECUTION.lazySet(this, newExecution);
            newExecution.start();
        }
    }

    /**
     * Ends the current statement, and returns whether the client is still there to be answered.
     *
     * @param isFinal false if the statement will be executed again after a replay
     */
    boolean endStatement(StatementRequest request, boolean isFinal) {
        request.releaseMemory();
        EXECUTION.lazySet(this, null);
        idleSinceNanos = System.nanoTime();
        if (isFinal && request.findReplay() == null) {
            SlowQueryLog.recordStatement(this, request, idleSinceNanos - request.getStartNanos());
            getDigest(request).recordExecution(request.getStartNanos(), idleSinceNanos);
        }
        if (isClosed) {
            close();
        }
        return !isClosed;
    }

    private void startRequest(StatementRequest request) {
        if (requestReplay == null) {
            startStatement(request);
        } else {
            requestReplay.start(request);
        }
    }

    /** The answer to a preparation describes tables and depends on privileges, so it needs a read barrier like a query. */
    private CompletableFuture<PreparedStatement> confirmPreparation(String sql, PreparedStatement statement) {
        Plan plan = statement.getInitialPlan();
        boolean hasCurrentSnapshot = state.getTransaction().hasSnapshot()
                && engine.getTransactionManager().isPrimary();
        if (hasCurrentSnapshot || !(plan.usesTransaction() || plan.readsCatalogWithoutSnapshot())) {
            return CompletableFuture.completedFuture(statement);
        }
        return logins.refreshCatalog()
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        statement.close();
                    }
                })
                .thenCompose(_ -> {
                    if (plan.catalogVersion() == engine.getTransactionManager().getLocalCatalogVersion()) {
                        return CompletableFuture.completedFuture(statement);
                    }
                    statement.close();
                    return preparedStatements.prepareStatement(sql, state);
                });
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

    private boolean isRoleActive(RoleGrant grant) {
        return selectedRoles == null ? grant.activeByDefault() : selectedRoles.contains(grant.role());
    }

    private void acceptSettings(SessionSettings settings) {
        setAccountIdentity(settings.account(), 0);
        loginCollation = settings.loginCollation();
        isMultiStatementsAllowed = settings.allowsMultiStatements();
        replaceState(null);
        restoreSettings(settings);
        recorder.markSettingsExported();
    }

    private Login.Result admitLogin(Login login, Login.Result result) {
        if (result instanceof Login.Accepted accepted && !isClosed) {
            acceptLogin(login, accepted);
            if (!logins.isConfirmed()) {
                logins.refreshCatalog();
            }
        }
        return result;
    }

    /** Counts the session as a connection of {@code identity}, or throws error 1226. */
    void setAccountIdentity(AccountIdentity identity, int maxConnectionCount) {
        engine.getSessions().countConnection(this, identity, maxConnectionCount);
        accountIdentity = identity;
    }

    private void acceptLogin(Login login, Login.Accepted accepted) {
        setAccountIdentity(accepted.account(), accepted.maxConnectionCount());
        userLocks.abandonLocks();
        setActiveRoles(null);
        loginCollation = login.collation();
        replaceState(accepted.database());
        if (login.interactive()) {
            getVariables()
                    .setValue(
                            SystemVariable.WAIT_TIMEOUT, getVariables().getInteger(SystemVariable.INTERACTIVE_TIMEOUT));
        }
    }

    private void replaceState(@Nullable Database database) {
        releaseResources();
        changeCount += state.getChangeCount() + 1;
        state = new SessionState(engine.getGlobalVariables(), engine.getTransactionManager(), client.getEventLoop());
        if (isRouted) {
            state.getTransaction().setMoveCount(moveCount);
        }
        getVariables().setNames(loginCollation);
        state.setDatabase(database);
    }

    private void releaseResources() {
        if (isMoving) {
            state.getTransaction().rollbackForMove();
        }
        state.getTransaction().rollback();
        recorder.clear();
        state.getUserVariables().clear();
        state.getDiagnostics().clear();
        state.getPreviousDiagnostics().clear();
        state.getTemporaryTables().clear();
        tableLocks.abandonLocks();
        tableLocks.abandonGlobalReadLock();
        preparedStatements.closeNamedStatements();
    }

    private <T> void deliverOutcome(
            CompletableFuture<T> future, Consumer<T> resultHandler, Consumer<SqlException> errorHandler) {
        future.whenComplete((result, failure) -> client.getEventLoop().execute(() -> {
            watchdog.stop();
            if (failure == null) {
                resultHandler.accept(result);
            } else if (!isClosed) {
                SqlException error = Failures.toSqlException(failure);
                if (Failures.endsTransaction(error)) {
                    state.getTransaction().rollback();
                }
                errorHandler.accept(error);
            }
        }));
    }
}
