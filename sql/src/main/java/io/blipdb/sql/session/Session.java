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
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.SessionMetadata;
import io.blipdb.sql.parser.ParserOptions;
import io.blipdb.sql.parser.RequestText;
import io.blipdb.sql.session.digest.StatementDigest;
import io.blipdb.sql.session.lock.SessionLocks;
import io.blipdb.sql.session.lock.TableLocks;
import io.blipdb.sql.session.plan.Plan;
import io.blipdb.sql.session.plan.PreparedStatement;
import io.blipdb.sql.session.program.Frame;
import io.blipdb.sql.session.record.SessionSettings;
import io.blipdb.sql.session.record.TransactionRecord;
import io.blipdb.sql.session.state.PlanningSettings;
import io.blipdb.sql.session.state.ProgramScope;
import io.blipdb.sql.session.state.SessionState;
import io.blipdb.sql.session.state.SessionStatus;
import io.blipdb.sql.session.state.SessionTransaction;
import io.blipdb.sql.session.variable.StatementSettings;
import io.blipdb.sql.session.variable.SystemVariable;
import io.blipdb.sql.session.variable.SystemVariables;
import io.blipdb.sql.type.Collation;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The SQL side of one client connection. Its public methods run on the client's event loop and never block. The client
 * starts no request until the previous one is answered.
 */
public final class Session implements SessionSummary, AutoCloseable {
    /** A larger copy of the settings is not cached, because its memory is not accounted for. */
    private static final int MAX_CACHED_SETTINGS_BYTES = 4096;

    private static final AccountIdentity UNAUTHENTICATED =
            new AccountIdentity(new AccountName("unauthenticated user", ""), Account.NO_ID);

    /** A volatile write would wait until the statement's new objects have reached the cache. */
    private static final AtomicReferenceFieldUpdater<Session, @Nullable StatementExecution> EXECUTION =
            AtomicReferenceFieldUpdater.<Session, @Nullable StatementExecution>newUpdater(
                    Session.class, StatementExecution.class, "execution");

    /** The latest definer that a stored program has run as, with {@code roles}, or its default roles if that is null. */
    private record DefinerAccount(Account account, @Nullable List<AccountName> roles, long catalogVersion) {}

    private final long id;
    private final SqlEngine engine;
    private final Client client;
    private final SessionLocks userLocks;
    private final TableLocks tableLocks;
    private final LoginVerifier logins;
    private final PreparedStatements preparedStatements;
    private final WorkerWatchdog watchdog;
    private final DelayedRequestGuard delayedRequestGuard;
    private final PrivilegeLease privilegeLease;
    private final TransactionRecorder recorder = new TransactionRecorder(this);
    private final SnapshotExpiry snapshotExpiry = new SnapshotExpiry(this);
    private final SessionMigration migration;
    private final SessionAudit audit;

    private volatile SessionState state;

    /** Present while a CALL takes several statements. */
    private volatile @Nullable ProcedureCall call;

    private volatile AccountIdentity accountIdentity = UNAUTHENTICATED;
    private volatile @Nullable StatementExecution execution;

    /** The client's statement while it waits for a replay, whose statements are the {@link #execution}. */
    private volatile @Nullable StatementExecution suspendedExecution;

    private @Nullable StatementBatch batch;
    private Collation loginCollation = Collation.DEFAULT;
    private @Nullable Account account;
    private @Nullable DefinerAccount definerAccount;
    private @Nullable List<AccountName> selectedRoles;
    private @Nullable SessionSettings cachedSettings;
    private long settingsVersion;
    private FrequentObjects frequentObjects = FrequentObjects.NONE;
    private long accountCatalogVersion;
    private long checkedPrimaryLossCount;
    private long idleSinceNanos = System.nanoTime();
    private long transactionStartNanos = idleSinceNanos;
    private boolean isMultiStatementsAllowed;
    private boolean listsSequences;
    private boolean isPasswordExpired;
    private boolean holdsSessionLocks;
    private boolean isClosed;
    private CompletableFuture<?> resetLockRelease = CompletableFuture.allOf();
    private volatile boolean isStatementKilled;
    private volatile boolean isConnectionKilled;

    Session(long id, SqlEngine engine, Client client) {
        this.id = id;
        this.engine = engine;
        this.client = client;
        userLocks = new SessionLocks(engine.getNamedLocks(), id, client::abandon, this::onLocksChanged);
        tableLocks = new TableLocks(
                engine.getTableLocks(), engine.getCatalogTransactions(), id, client::abandon, this::onLocksChanged);
        logins = new LoginVerifier(this, engine, client);
        preparedStatements =
                new PreparedStatements(engine, client.getEventLoop(), this::getAccount, this::onSettingsChanged);
        watchdog = new WorkerWatchdog(engine.getTransactionManager());
        delayedRequestGuard = new DelayedRequestGuard(engine.getTransactionManager(), client);
        privilegeLease = new PrivilegeLease(this, engine.getTransactionManager());
        migration = new SessionMigration(this);
        audit = new SessionAudit(this, client, engine.findAuditLog());
        state = createState();
    }

    /** Verifies {@code login}. If it is accepted, the session starts afresh as that user. */
    public void logIn(Login login, Consumer<Login.Result> resultHandler, Consumer<SqlException> errorHandler) {
        deliverOutcome(
                logins.verifyLogin(login)
                        .thenApplyAsync(result -> admitLogin(login, result), client::runOnEventLoop)
                        .whenComplete((_, failure) -> {
                            if (failure != null) {
                                audit.recordFailedLogin(login, failure);
                            }
                        }),
                result -> runAfterLockRelease(resetLockRelease, () -> resultHandler.accept(result)),
                error -> {
                    engine.getCounter(StatusCounter.ABORTED_CONNECTS).increment();
                    errorHandler.accept(error);
                });
    }

    /** Executes the statements of {@code sql}, and reports each result to the client. */
    public void executeText(String sql) {
        executeText(RequestText.of(sql), 0);
    }

    /** Continues a request at {@link PendingCommit#resumeOffset}. */
    public void executeText(RequestText text, int offset) {
        migration.startRequest(StatementRequest.ofText(text, offset));
    }

    /** Like {@link #executeText}. An autocommit query uses the barrier of {@code query}. */
    public void executeQuery(BatchedQuery query) {
        migration.startRequest(StatementRequest.ofQuery(query));
    }

    /** Returns null unless a {@link QueryBatch} can execute the next queries. The last request must have ended. */
    public @Nullable IdleSession findIdleSession() {
        Account effective = account;
        if (effective == null
                || effective.statementLimits() != null
                || holdsSessionLocks
                || isPasswordExpired
                || call != null
                || batch != null
                || !logins.isConfirmed()
                || state.getTransaction().isOpen()) {
            return null;
        }
        SessionStatus status = state.copyStatus();
        return status.isIdle() ? new IdleSession(this, status, effective, accountCatalogVersion) : null;
    }

    public void executePrepared(PreparedStatement statement, @Nullable Object[] parameters) {
        migration.startRequest(StatementRequest.ofPrepared(statement, parameters));
    }

    /** Prepares {@code sql} without touching the open transaction, so it never reports a lost certification. */
    public void prepareStatement(
            String sql, Consumer<PreparedStatement> resultHandler, Consumer<SqlException> errorHandler) {
        watchdog.start(this::abortRequest);
        deliverOutcome(
                preparedStatements
                        .prepareStatement(sql, state)
                        .thenCompose(statement -> confirmPreparation(sql, statement))
                        .thenApply(this::checkSandbox),
                statement -> {
                    if (isClosed) {
                        statement.close();
                    } else {
                        resultHandler.accept(statement);
                        statement.releaseInitialPlan();
                    }
                },
                error -> errorHandler.accept(PasswordSandbox.hidePlanningError(this, error)));
    }

    /** Restores a result of {@link PreparedStatement#exportDefinition}. Its first execution plans it. */
    public PreparedStatement restorePreparedStatement(byte[] definition, boolean ignoresLimits) {
        return preparedStatements.restoreStatement(
                CatalogCodec.decodeRecord(definition, PreparedStatement.Definition.class), ignoresLimits);
    }

    /** Returns the session to its state after login, but keeps the default database. */
    public void reset(Runnable resultHandler) {
        String database = state.getDatabase();
        Collation databaseCollation = state.getVariables().getCollation(SystemVariable.COLLATION_DATABASE);
        long foundRowCount = state.getFoundRowCount();
        resetState(database == null ? null : new Database(database, databaseCollation));
        state.setFoundRowCount(foundRowCount);
        runAfterLockRelease(resetLockRelease, resultHandler);
    }

    /** Sets ROW_COUNT() to 0, as the OK of a command without a statement does in MySQL. */
    public void clearRowCount() {
        state.setRowCount(0);
    }

    /** Interrupts the current statement, then rolls back and releases all locks. A commit in progress completes. */
    @Override
    public void close() {
        isClosed = true;
        logins.close();
        preparedStatements.interruptPreparation();
        if (isExecuting()) {
            interruptExecution(execution);
        } else {
            audit.recordUnknownResults();
            releaseResources();
            userLocks.abandonLocks();
            engine.getSessions().unregister(this);
        }
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Must be called once a second. Ends a request that a worker still holds on a non-primary node. */
    public void checkWorkerTimeout() {
        watchdog.checkTimeout();
    }

    /** Must be called once a second. See {@link SnapshotExpiry}. */
    public void checkSnapshotExpiry() {
        snapshotExpiry.checkSnapshot(execution);
    }

    SnapshotExpiry getSnapshotExpiry() {
        return snapshotExpiry;
    }

    public long getId() {
        return id;
    }

    public DelayedRequestGuard getDelayedRequestGuard() {
        return delayedRequestGuard;
    }

    public SessionMigration getMigration() {
        return migration;
    }

    /**
     * Returns a number that increases with each change of the {@link SessionSettings}, the temporary tables or the table
     * locks, so that a request need not visit them to learn that they are unchanged.
     */
    public long getSettingsVersion() {
        return settingsVersion;
    }

    /** Returns what a visit after the next wait will read. */
    public FrequentObjects listFrequentObjects() {
        Transaction open = state.getTransaction().findTransaction();
        TransactionRecord record = recorder.findRecord();
        return open == null && record == null
                ? frequentObjects
                : new FrequentObjects(
                        frequentObjects.ofConnection(),
                        open == null ? FrequentObjects.NONE.ofTransaction() : open.listFrequentObjects(),
                        record,
                        record == null ? null : record.getMemory());
    }

    public SessionState getState() {
        return state;
    }

    public SystemVariables getVariables() {
        return state.getVariables();
    }

    @Override
    public StatementSettings getStatementSettings() {
        return getVariables().getStatementSettings();
    }

    @Override
    public PlanningSettings getPlanningSettings() {
        return state.getPlanningSettings();
    }

    @Override
    public long getConditionCount() {
        return state.getDiagnostics().getTotalCount();
    }

    @Override
    public boolean isInTransaction() {
        return state.getTransaction().isOpen();
    }

    @Override
    public boolean isAutocommitEnabled() {
        return getVariables().isAutocommitEnabled();
    }

    void setIdleSinceNanos(long nanos) {
        idleSinceNanos = nanos;
    }

    public void setMultiStatementsAllowed(boolean allowed) {
        isMultiStatementsAllowed = allowed;
        onSettingsChanged();
    }

    /** Returns whether the session is in the {@link PasswordSandbox}. */
    public boolean isPasswordExpired() {
        return isPasswordExpired;
    }

    void setPasswordExpired(boolean isExpired) {
        if (isPasswordExpired != isExpired) {
            isPasswordExpired = isExpired;
            onSettingsChanged();
        }
    }

    boolean listsSequences() {
        return listsSequences;
    }

    boolean isMultiStatementsAllowed() {
        return isMultiStatementsAllowed;
    }

    /** Returns the frame of the procedure whose standalone statement is running. */
    Frame getStandaloneFrame() {
        return requireNonNull(requireNonNull(execution).getRequest().findCallStep())
                .position()
                .stack()
                .getTop();
    }

    String getStatementText() {
        return requireNonNull(execution).getRequest().getText();
    }

    ParserOptions getParserOptions() {
        return requireNonNull(execution).getRequest().getPlan().parserOptions();
    }

    boolean isExecuting() {
        return execution != null;
    }

    SqlEngine getEngine() {
        return engine;
    }

    /** Returns what receives the replies of the current statement. */
    Client getClient() {
        ProcedureCall current = call;
        return current == null ? client : current;
    }

    @Nullable
    ProcedureCall findCall() {
        return call;
    }

    void setCall(@Nullable ProcedureCall newCall) {
        ProcedureCall ended = call;
        if (ended != null) {
            ended.releaseMemory();
        }
        call = newCall;
        recorder.preventExport();
    }

    /** Returns whether the current statement is a CALL, which can have several result sets. */
    public boolean isInCall() {
        return call != null;
    }

    StatementRequest getRequest() {
        return requireNonNull(execution).getRequest();
    }

    /** Starts the statement that follows the answered {@code request}, if there is one. */
    void continueRequest(StatementRequest request) {
        if (request.hasNextStatement()) {
            CompletableFuture<?> writable =
                    client.isOutputFull() ? client.flushOutput() : CompletableFuture.completedFuture(true);
            writable.thenRun(() -> client.submitTask(() -> startStatement(request.createNextRequest())));
        }
    }

    /** Returns whether the session has a named lock or a table lock, without the cache misses of asking for those. */
    boolean holdsSessionLocks() {
        return holdsSessionLocks;
    }

    SessionLocks getUserLocks() {
        return userLocks;
    }

    SessionAudit getAudit() {
        return audit;
    }

    LoginVerifier getLogins() {
        return logins;
    }

    PrivilegeLease getPrivilegeLease() {
        return privilegeLease;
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

    /** Returns the batch of the current or next statement, if its locks were predicted. */
    @Nullable
    StatementBatch findBatch() {
        return batch;
    }

    void setBatch(@Nullable StatementBatch batch) {
        this.batch = batch;
    }

    TransactionRecorder getRecorder() {
        return recorder;
    }

    long estimateSettingsBytes() {
        if (cachedSettings != null) {
            return cachedSettings.sizeBytes();
        }
        return state.getUserVariables().getSizeBytes()
                + preparedStatements.getNamedTextLength()
                + userLocks.estimateSizeBytes();
    }

    SessionSettings copySettings() {
        if (cachedSettings != null) {
            return cachedSettings;
        }
        SessionSettings settings = new SessionSettings(
                accountIdentity,
                selectedRoles,
                loginCollation,
                isMultiStatementsAllowed,
                listsSequences,
                isPasswordExpired,
                state.getDatabase(),
                getVariables().copySettings(),
                state.getUserVariables().copyValues(),
                preparedStatements.copyNamedStatements(),
                userLocks.getAcquisitionCounts(),
                settingsVersion,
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
        Transaction transaction = state.getTransaction().findTransaction();
        if (transaction == null || !transaction.hasWrites()) {
            return;
        }
        delayedRequestGuard.checkRequest();
        privilegeLease.checkCommit();
        if (engine.getGlobalVariables().isEnabled(SystemVariable.READ_ONLY)) {
            SqlException refusal = PlanPreconditions.findReadOnlyError(
                    getVariables(),
                    getAccount(requireNonNull(engine.getLocalCatalog().findLastLoaded())));
            if (refusal != null) {
                state.getTransaction().rollback();
                throw refusal;
            }
        }
    }

    String getUserName() {
        return accountIdentity.name().user();
    }

    /** Returns the account that the current statement runs as in {@code catalog}. A dropped account has no privileges. */
    Account getAccount(Catalog catalog) {
        ProgramScope scope = state.findProgramScope();
        return getAccount(scope == null ? null : scope.account(), catalog);
    }

    /** Returns {@code definer}, or the session's own account if that is null. */
    Account getAccount(@Nullable AccountName definer, Catalog catalog) {
        if (definer == null) {
            return getOwnAccount(catalog);
        }
        ProgramScope scope = state.findProgramScope();
        List<AccountName> roles = scope != null && definer.equals(scope.account()) ? scope.roles() : null;
        if (definerAccount == null
                || definerAccount.catalogVersion() != catalog.getVersion()
                || !definerAccount.account().name().equals(definer)
                || !Objects.equals(definerAccount.roles(), roles)) {
            Account stored = requireNonNullElse(
                    catalog.getAccounts().findAccount(definer),
                    new Account(new AccountIdentity(definer, Account.NO_ID), Credential.NO_PASSWORD, true));
            definerAccount = new DefinerAccount(
                    catalog.getAccounts()
                            .activateRoles(
                                    stored,
                                    grant -> roles == null ? grant.activeByDefault() : roles.contains(grant.role())),
                    roles,
                    catalog.getVersion());
        }
        return definerAccount.account();
    }

    private Account getOwnAccount(Catalog catalog) {
        Account effective = account;
        if (effective == null || accountCatalogVersion != catalog.getVersion()) {
            Account stored = requireNonNullElse(
                    catalog.getAccounts().findAccount(accountIdentity),
                    new Account(accountIdentity, Credential.NO_PASSWORD, true));
            effective = catalog.getAccounts().activateRoles(stored, this::isRoleActive);
            account = effective;
            accountCatalogVersion = catalog.getVersion();
        }
        return effective;
    }

    /** Activates the default roles of a login that has been confirmed, if the outdated accounts had others. */
    void confirmRoles(List<AccountName> defaultRoles) {
        if (!defaultRoles.equals(selectedRoles)) {
            setActiveRoles(defaultRoles);
        }
    }

    /** Activates {@code roles}. With null, the session follows the default roles of its account. */
    void setActiveRoles(@Nullable List<AccountName> roles) {
        selectedRoles = roles;
        onSettingsChanged();
        account = null;
    }

    /** Records that a client asked to end the current statement. Any thread may call it. */
    void markStatementKilled() {
        isStatementKilled = true;
    }

    boolean isStatementAbandoned() {
        return isClosed && !isStatementKilled;
    }

    /** Executes KILL. Any thread may call it. The connection closes later, but no statement starts meanwhile. */
    void killConnection() {
        isConnectionKilled = true;
        client.disconnect();
    }

    /** Executes KILL QUERY. Any thread may call it. */
    void interruptStatement() {
        preparedStatements.interruptPreparation();
        StatementExecution suspended = suspendedExecution;
        StatementExecution target = suspended == null ? execution : suspended;
        ProcedureCall targetCall = call;
        if (target != null || targetCall != null) {
            client.submitTask(() -> interruptCall(target, targetCall));
        }
        interruptExecution(target);
    }

    /** Interrupts the replayed statement, if one is executing, which rolls back the transaction. */
    void interruptReplay() {
        interruptExecution(execution);
    }

    void setSuspendedExecution(@Nullable StatementExecution suspendedExecution) {
        this.suspendedExecution = suspendedExecution;
    }

    /** A CALL may have gone on to another statement since KILL QUERY found {@code target}. */
    private void interruptCall(@Nullable StatementExecution target, @Nullable ProcedureCall targetCall) {
        ProcedureCall current = call;
        if (current != null && (current.equals(targetCall) || (target != null && current.isFor(target.getRequest())))) {
            current.interrupt();
            StatementExecution suspended = suspendedExecution;
            interruptExecution(suspended == null ? execution : suspended);
        }
    }

    private void interruptExecution(@Nullable StatementExecution target) {
        if (target != null) {
            client.submitTask(() -> target.interrupt(ErrorCode.QUERY_INTERRUPTED));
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
                current == null || !showsStatement ? null : current.getRequest().getDisplayText(),
                engine.getNodeName());
    }

    /** Returns the open transaction, if it has touched data. Any thread may call it, and may see an outdated one. */
    SessionMetadata.@Nullable OpenTransaction describeTransaction(boolean showsStatement) {
        Transaction transaction = state.getTransaction().findTransaction();
        return transaction == null
                ? null
                : new SessionMetadata.OpenTransaction(
                        describeConnection(showsStatement),
                        transaction.getLockOwnership().getLockId(),
                        Instant.now().minusNanos(System.nanoTime() - transactionStartNanos),
                        transaction.getIsolationLevel());
    }

    StatementDigest getDigest(StatementRequest request) {
        return request.getDigest(engine.getStatementDigests(), state.getDatabase());
    }

    void startStatement(StatementRequest request) {
        startStatement(request, false);
    }

    void startStatement(StatementRequest request, boolean isInterrupted) {
        if (!isClosed) {
            if (!request.isReplay() && request.getReplayCount() == 0) {
                if (isConnectionKilled) {
                    client.disconnect();
                    return;
                }
                engine.getCounter(StatusCounter.STATEMENTS).increment();
                migration.getKillHistory().recordStatementStart();
                if (state.getTransaction().findTransaction() == null) {
                    transactionStartNanos = request.getStartNanos();
                }
            }
            CallStep step = request.findCallStep();
            if (step != null) {
                state.setProgramScope(step.findScope());
                state.setRowCount(step.position().rowCount());
            }
            StatementExecution newExecution = new StatementExecution(this, request);
            if (isStatementKilled) {
                isStatementKilled = false;
            }
            EXECUTION.lazySet(this, newExecution);
            if (isInterrupted) {
                newExecution.interrupt(ErrorCode.QUERY_INTERRUPTED);
            }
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
        state.setProgramScope(null);
        EXECUTION.lazySet(this, null);
        idleSinceNanos = System.nanoTime();
        if (isFinal && !request.isReplay()) {
            long elapsedNanos = idleSinceNanos - request.getStartNanos();
            if (SlowQueryLog.isSlow(getStatementSettings(), elapsedNanos)) {
                SlowQueryLog.recordStatement(
                        this, request.getRequestText(), request.getOffset(), request.findPlan(), elapsedNanos);
            }
            CallStep step = request.findCallStep();
            // A call has been counted at its first statement, and adds the rest of its time when it ends.
            if (call == null || (step != null && !step.isSegment())) {
                getDigest(request).recordExecution(request.getStartNanos(), idleSinceNanos);
            }
        }
        if (isClosed) {
            close();
        }
        return !isClosed;
    }

    /** The answer to a preparation describes tables and depends on privileges, so it needs a read barrier like a query. */
    private CompletableFuture<PreparedStatement> confirmPreparation(String sql, PreparedStatement statement) {
        Plan plan = statement.getInitialPlan();
        if (!plan.usesTransaction() && !plan.readsCatalogWithoutSnapshot()) {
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

    private PreparedStatement checkSandbox(PreparedStatement statement) {
        try {
            PasswordSandbox.checkPlan(this, statement.getInitialPlan());
        } catch (SqlException error) {
            statement.close();
            throw error;
        }
        return statement;
    }

    private boolean isRoleActive(RoleGrant grant) {
        return selectedRoles == null ? grant.activeByDefault() : selectedRoles.contains(grant.role());
    }

    void acceptSettings(SessionSettings settings) {
        setAccountIdentity(settings.account(), 0);
        loginCollation = settings.loginCollation();
        isMultiStatementsAllowed = settings.allowsMultiStatements();
        listsSequences = settings.listsSequences();
        setPasswordExpired(settings.isPasswordExpired());
        replaceState(null);
        restoreSettings(settings);
        recorder.markSettingsExported();
    }

    private Login.Result admitLogin(Login login, Login.Result result) {
        if (result instanceof Login.Accepted accepted && !isClosed) {
            acceptLogin(login, accepted);
            audit.recordLogin(login);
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
        audit.onAccountChanged();
    }

    private void acceptLogin(Login login, Login.Accepted accepted) {
        setAccountIdentity(accepted.account(), accepted.maxConnectionCount());
        setActiveRoles(accepted.defaultRoles());
        setPasswordExpired(accepted.isPasswordExpired());
        loginCollation = login.collation();
        // COM_CHANGE_USER does not name the client again.
        listsSequences |= login.listsSequences();
        resetState(accepted.database());
        if (login.interactive()) {
            getVariables()
                    .setValue(
                            SystemVariable.WAIT_TIMEOUT, getVariables().getInteger(SystemVariable.INTERACTIVE_TIMEOUT));
        }
    }

    private void resetState(@Nullable Database database) {
        SessionTransaction transaction = state.getTransaction();
        boolean hasLockRows = userLocks.hasLocks() || tableLocks.hasLocks() || tableLocks.hasGlobalReadLock();
        userLocks.abandonLocks();
        replaceState(database);
        resetLockRelease = hasLockRows
                ? CompletableFuture.allOf(
                        transaction.getLockRelease(),
                        engine.getNamedLocks().getLockRelease(),
                        engine.getTableLocks().getLockRelease())
                : transaction.getLockRelease();
    }

    /** A client that is told of a release may at once test the locks on another node. */
    void runAfterLockRelease(CompletableFuture<?> release, Runnable responder) {
        if (release.isDone()) {
            responder.run();
        } else {
            release.whenComplete((_, _) -> client.runOnEventLoop(() -> {
                if (!isClosed) {
                    responder.run();
                }
            }));
        }
    }

    private void replaceState(@Nullable Database database) {
        releaseResources();
        onSettingsChanged();
        state = createState();
        migration.prepareTransaction(state.getTransaction());
        getVariables().setNames(loginCollation);
        state.setDatabase(database);
        Object[] ofConnection = Stream.of(
                        client.listFrequentObjects(),
                        List.of(
                                this,
                                migration,
                                migration.getKillHistory(),
                                recorder,
                                logins,
                                audit,
                                delayedRequestGuard,
                                privilegeLease),
                        state.listFrequentObjects())
                .flatMap(List::stream)
                .toArray();
        frequentObjects = new FrequentObjects(ofConnection, FrequentObjects.NONE.ofTransaction(), null, null);
    }

    private SessionState createState() {
        return new SessionState(
                engine.getGlobalVariables(),
                engine.getTransactionManager(),
                client.getEventLoop(),
                this::onSettingsChanged);
    }

    private void onLocksChanged() {
        holdsSessionLocks = userLocks.hasLocks() || tableLocks.hasLocks() || tableLocks.hasGlobalReadLock();
        onSettingsChanged();
    }

    private void onSettingsChanged() {
        settingsVersion++;
        cachedSettings = null;
    }

    private void releaseResources() {
        setCall(null);
        migration.rollBackTransaction();
        recorder.clear();
        batch = null;
        state.getUserVariables().clear();
        state.getDiagnostics().clear();
        state.getPreviousDiagnostics().clear();
        state.getTemporaryTables().clear();
        tableLocks.abandonLocks();
        tableLocks.abandonGlobalReadLock();
        preparedStatements.closeNamedStatements();
    }

    <T> void deliverOutcome(
            CompletableFuture<T> future, Consumer<T> resultHandler, Consumer<SqlException> errorHandler) {
        future.whenComplete((result, failure) -> client.submitTask(() -> {
            watchdog.stop();
            if (failure == null) {
                resultHandler.accept(result);
            } else if (!isClosed) {
                SqlException error = Failures.toSqlException(failure);
                if (Failures.endsTransaction(error)) {
                    // Connector/J ignores the error of a preparation.
                    state.getTransaction().abortIfOpen();
                }
                errorHandler.accept(error);
            }
        }));
    }
}
