package io.blipdb.sql.session;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.blipdb.program.Condition;
import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.account.Accounts;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.SourceRows;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.executor.SessionMetadata;
import io.blipdb.sql.executor.spill.SpillFile;
import io.blipdb.sql.executor.write.sequence.AutoIncrementSequence;
import io.blipdb.sql.executor.write.sequence.ValueClaim;
import io.blipdb.sql.expression.LockedRows;
import io.blipdb.sql.expression.SessionAccess;
import io.blipdb.sql.expression.StatementInputs;
import io.blipdb.sql.parser.ParserOptions;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.parser.tree.WriteStatement;
import io.blipdb.sql.session.command.CallCommand;
import io.blipdb.sql.session.command.CommandContext;
import io.blipdb.sql.session.lock.TableLocks;
import io.blipdb.sql.session.lock.TableUse;
import io.blipdb.sql.session.plan.Plan;
import io.blipdb.sql.session.plan.PreparedStatement;
import io.blipdb.sql.session.program.CallResult;
import io.blipdb.sql.session.program.Frame;
import io.blipdb.sql.session.record.StatementTrace;
import io.blipdb.sql.session.record.TransactionRecord;
import io.blipdb.sql.session.state.Diagnostics;
import io.blipdb.sql.session.state.ProgramScope;
import io.blipdb.sql.session.state.SessionState;
import io.blipdb.sql.session.variable.GlobalVariables;
import io.blipdb.sql.session.variable.StatementSettings;
import io.blipdb.sql.session.variable.SystemVariable;
import io.blipdb.sql.type.TypedValue;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The services of a session for one statement. It outlives the statement's restarts and retries. */
sealed class ExecutionContext extends PlanContext implements CommandContext permits NestedContext, DryRunContext {

    private final Session session;
    private final SessionState state;
    private final ExecutionControl control;

    private @Nullable Account account;
    private @Nullable List<byte[]> localFileChunks;
    private @Nullable TableLockWait tableLockWait;
    private @Nullable List<SpillFile> spillFiles;
    private @Nullable ValueClaim valueClaim;
    private @Nullable StatementTrace originalTrace;
    private @Nullable StatementInputs inputs;
    private @Nullable CompletableFuture<?> pinning;
    private @Nullable Plan executedPlan;
    private @Nullable ProgramRunner programs;
    private @Nullable CallResult callResult;
    private @Nullable NamedLockRequests namedLocks;
    private long assignedInsertId;
    private long generatedId;
    private boolean isStrict;
    private boolean isStrictModeDisabled;
    private boolean rejectsInvalidData;
    private boolean isRepeatable = true;
    private boolean isDisconnectRequested;

    ExecutionContext(Session session, ExecutionControl control) {
        super(control, session.getEngine().getForcedFallbacks());
        this.session = session;
        this.state = session.getState();
        this.control = control;
    }

    /** Checks that the session may execute {@code plan}, and executes it. */
    void executePlan(
            Plan plan, @Nullable Object[] planParameters, @Nullable Transaction planTransaction, ResultSink sink) {
        // Privileges come from the latest catalog, so a REVOKE also reaches transactions with an older snapshot.
        Catalog latestCatalog = session.getEngine().getLocalCatalog().getLatest(control.canBlock());
        account = session.getAccount(latestCatalog);
        session.checkLocksHeld();
        PlanPrivileges.checkPrivileges(plan, session, latestCatalog, planTransaction);
        PlanPreconditions.checkExecutable(plan, state, account, planTransaction);
        if (planTransaction != null
                && (latestCatalog.hasTableLocks()
                        || plan.catalogVersion() != latestCatalog.getVersion()
                        || (session.holdsSessionLocks()
                                && session.getTableLocks().hasLocks()))) {
            getTableLockWait().checkStatement(plan, planTransaction, latestCatalog);
        }
        for (int index = 0; index < plan.ignoredHints().size(); index++) {
            state.getDiagnostics()
                    .addWarning(
                            ErrorCode.UNKNOWN_ERROR,
                            "The optimizer hint " + plan.ignoredHints().get(index) + " is ignored");
        }
        if (ExternalEffects.hasExternalEffect(plan)) {
            beginExternalEffect();
        }
        session.getRecorder().noteExecution(plan);
        executedPlan = plan;
        if (programs != null) {
            programs.startExecution();
            callResult = null;
        }
        if (namedLocks != null) {
            control.requireWorkerThread();
            namedLocks.startExecution();
        }
        inputs = null;
        startExecution(planParameters, planTransaction);
        isStrict = plan.strict();
        isStrictModeDisabled = false;
        assignedInsertId = 0;
        generatedId = 0;
        try {
            plan.executable().execute(this, sink);
            if (inputs != null && inputs.missesLockedRow()) {
                throw ConflictErrors.createMismatchError();
            }
            if (generatedId != 0) {
                state.getVariables().setValue(SystemVariable.LAST_INSERT_ID, generatedId);
            }
            releaseUnusedNamedLocks();
        } catch (SqlException | TransactionException failure) {
            releaseUnusedNamedLocks();
            throw failure;
        } finally {
            getMemoryAccount().reset();
            if (spillFiles != null) {
                spillFiles.forEach(SpillFile::close);
            }
        }
    }

    @Override
    public void preventRepetition() {
        control.requireWorkerThread();
        if (usesTransaction()) {
            getTransaction().getStatementControl().disableStatementRestart();
        }
        isRepeatable = false;
        releaseUnusedNamedLocks();
    }

    /** Runs {@code acquisition}, which waits for the named lock {@code name}, once for all executions, and returns its result. */
    boolean acquireNamedLock(String name, BooleanSupplier acquisition) {
        if (!usesTransaction() || session.getRequest().getPlan().isDefinition()) {
            preventRepetition();
            return acquisition.getAsBoolean();
        }
        control.requireWorkerThread();
        if (namedLocks == null) {
            namedLocks = new NamedLockRequests(this, session.getUserLocks());
        }
        return namedLocks.acquireLock(name, acquisition);
    }

    /** See {@link NamedLockRequests#isAcquiredLater}. */
    boolean isNamedLockAcquiredLater(String name) {
        return namedLocks != null && namedLocks.isAcquiredLater(name);
    }

    private void releaseUnusedNamedLocks() {
        if (namedLocks != null) {
            namedLocks.releaseUnusedLocks();
        }
    }

    @Override
    StatementSettings getSettings() {
        return state.getVariables().getStatementSettings();
    }

    Plan getPlan() {
        return requireNonNull(executedPlan);
    }

    ProgramRunner getPrograms() {
        if (programs == null) {
            programs = new ProgramRunner(session, control, this);
        }
        return programs;
    }

    /** Returns null if no execution of the statement has run a stored program. */
    @Nullable
    ProgramRunner findPrograms() {
        return programs;
    }

    /** Returns null unless the last execution has run a CALL or a part of one. */
    @Nullable
    CallResult findCallResult() {
        return callResult;
    }

    @Override
    public boolean hasRunPrograms() {
        return programs != null && programs.hasRunPrograms();
    }

    /**
     * A program that reads what it writes, as a count of bookings, would conflict with every concurrent one unless its increment
     * excludes them. Only a statement that is its whole transaction can be retried without an error.
     */
    @Override
    public boolean locksCounters() {
        ProcedureCall call = session.findCall();
        if (state.getTransaction().isAutocommitted() || (call == null && !isInProgram())) {
            return false;
        }
        return (call != null ? call.getPlan() : getPrograms().getRoot().getPlan()).queriesWrittenTableInProgram();
    }

    @Override
    public long getIdCountEstimate() {
        return getPrograms().getIdCountEstimate();
    }

    @Override
    public void raiseIdCountEstimate(long idCount) {
        getPrograms().raiseIdCountEstimate(idCount);
    }

    @Override
    public void startCall(CallCommand call, List<TypedValue> arguments, ResultSink sink) {
        if (namedLocks != null) {
            // A repetition of the call would be another statement, which would acquire the locks of the arguments
            // again.
            preventRepetition();
        }
        callResult = getPrograms().getSegment().startCall(call, arguments, sink);
    }

    @Override
    public void resumeCall(ResultSink sink) {
        callResult = getPrograms().getSegment().resumeCall(sink);
    }

    /** Precedes a wait or an effect that other sessions can observe. Only a statement within a stored program may lack this. */
    void requireOwnStatement() {}

    /** Precedes an effect that a discarded execution may have, but not a {@link DryRunContext dry run}. */
    void requireRealExecution() {}

    void addCondition(Condition condition) {
        state.getDiagnostics().addCondition(condition);
    }

    Diagnostics.Contents getPreviousDiagnostics() {
        Diagnostics previous = state.getPreviousDiagnostics();
        return new Diagnostics.Contents(previous.getEntries(), previous.getTotalCount(), previous.getErrorCount());
    }

    /** Precedes an effect outside the transaction, after which the transaction is not replayed and its session not moved. */
    void beginExternalEffect() {
        pinRequest();
        session.getRecorder().discardRecord();
    }

    /** Keeps the session on this node until the request ends, so that what follows happens only once. */
    void pinRequest() {
        if (isReplay()) {
            throw ConflictErrors.createMismatchError();
        }
        if (pinning == null) {
            Client client = session.getClient();
            pinning = control.canBlock()
                    ? CompletableFuture.supplyAsync(client::pinSession, client.getEventLoop())
                            .thenCompose(pin -> pin)
                    : client.pinSession();
        }
        if (pinning.state() != Future.State.SUCCESS) {
            control.awaitCompletion(pinning);
        }
    }

    /** Makes each execution use the nondeterministic inputs of {@code trace}. */
    void replayInputs(StatementTrace trace) {
        originalTrace = trace;
        setStatementTime(trace.time());
    }

    boolean isReplay() {
        return originalTrace != null;
    }

    /** Returns null if the last execution has used no input. */
    @Nullable
    StatementInputs findInputs() {
        return inputs;
    }

    @Override
    public StatementInputs getInputs() {
        if (inputs == null) {
            inputs = session.getRecorder().findRecord() == null
                    ? StatementInputs.UNRECORDED
                    : new StatementInputs(
                            originalTrace == null ? List.of() : originalTrace.inputs(),
                            TransactionRecord.MAX_SIZE_BYTES);
        }
        return inputs;
    }

    @Override
    public @Nullable LockedRows findLockedRows() {
        return session.getRecorder().findRecord() != null
                ? getInputs().getLockedRows(session.getMigration().isReplaying())
                : null;
    }

    boolean isRepeatable() {
        return isRepeatable;
    }

    boolean isDisconnectRequested() {
        return isDisconnectRequested;
    }

    long getAssignedInsertId() {
        return assignedInsertId;
    }

    void assignInsertId(long value) {
        assignedInsertId = value;
        state.getVariables().setValue(SystemVariable.LAST_INSERT_ID, value);
    }

    @Override
    public void disableStrictMode() {
        isStrict = false;
        isStrictModeDisabled = true;
    }

    @Override
    public boolean isStrictModeDisabled() {
        return isStrictModeDisabled;
    }

    @Override
    public Runnable saveDiagnostics() {
        var contents = state.getDiagnostics().copyContents();
        return () -> state.getDiagnostics().restoreContents(contents);
    }

    @Override
    public long getWarningCount() {
        return state.getDiagnostics().getTotalCount();
    }

    @Override
    public void setGeneratedId(long id) {
        generatedId = id;
    }

    @Override
    public SpillFile createSpillFile() {
        control.requireWorkerThread();
        if (spillFiles == null) {
            spillFiles = new ArrayList<>();
        }
        spillFiles.removeIf(file -> !file.isOpen());
        spillFiles.add(session.getEngine().createSpillFile());
        return spillFiles.getLast();
    }

    @Override
    public void setFoundRows(long rowCount) {
        state.setFoundRowCount(rowCount);
    }

    @Override
    public SessionAccess getSession() {
        return new SessionView(session, this, control);
    }

    @Override
    public SessionMetadata getSessionMetadata() {
        return new SessionView(session, this, control);
    }

    @Override
    public AutoIncrementSequence getAutoIncrementSequence(Table table) {
        return table.isTemporary()
                ? state.getTemporaryTables().getSequence(table)
                : session.getEngine().getAutoIncrementAllocator().getSequence(table);
    }

    @Override
    public ValueClaim getValueClaim(AutoIncrementSequence sequence, long valueCount) {
        if (valueClaim == null || !valueClaim.matches(sequence, valueCount)) {
            valueClaim = new ValueClaim(sequence, valueCount);
        }
        return valueClaim;
    }

    @Override
    public InputStream openLocalFile(String name) {
        beginExternalEffect();
        control.requireWorkerThread();
        if (localFileChunks == null) {
            if (!state.getVariables().isEnabled(SystemVariable.LOCAL_INFILE)) {
                throw new SqlException(ErrorCode.CLIENT_LOCAL_FILES_DISABLED);
            }
            // KILL QUERY does not end this wait: the client reads no reply before it has sent the whole file.
            Client client = session.getClient();
            CompletableFuture<List<byte[]>> file = CompletableFuture.completedFuture(name)
                    .thenComposeAsync(client::requestLocalFile, client.getEventLoop());
            BlockingTransactions.awaitCompletion(file);
            localFileChunks = file.join();
        }
        return new SequenceInputStream(Collections.enumeration(
                localFileChunks.stream().map(ByteArrayInputStream::new).toList()));
    }

    @Override
    public long fillTable(Transaction editTransaction, Table newTable, Statement statement) {
        return new NestedWrite(session, control, getParameters()).fillTable(editTransaction, newTable, statement);
    }

    @Override
    public void executeWrite(WriteStatement statement, ResultSink sink) {
        new NestedWrite(session, control, getParameters())
                .executeIn(state.getTransaction().getTransaction(), statement, sink);
    }

    @Override
    public boolean hasSqlMode(String name) {
        return state.getSqlMode().contains(name);
    }

    @Override
    public boolean isStrict() {
        return isStrict || (rejectsInvalidData && !isStrictModeDisabled);
    }

    /** With IGNORE, the error of {@link #callStrictly} has the code of the warning. */
    @Override
    public void reportInvalidData(ErrorCode code, @Nullable Object... arguments) {
        if (rejectsInvalidData) {
            throw new SqlException(code, arguments);
        }
        CommandContext.super.reportInvalidData(code, arguments);
    }

    @Override
    public @Nullable Object callStrictly(Supplier<@Nullable Object> action) {
        boolean wasRejecting = rejectsInvalidData;
        rejectsInvalidData = hasSqlMode("STRICT_TRANS_TABLES") || hasSqlMode("STRICT_ALL_TABLES");
        try {
            return action.get();
        } finally {
            rejectsInvalidData = wasRejecting;
        }
    }

    @Override
    public void addWarning(ErrorCode code, String message) {
        state.getDiagnostics().addWarning(code, message);
    }

    @Override
    public void addNote(ErrorCode code, String message) {
        if (state.getVariables().isEnabled(SystemVariable.SQL_NOTES)) {
            state.getDiagnostics().addNote(code, message);
        }
    }

    @Override
    public SessionState getState() {
        return state;
    }

    @Override
    public GlobalVariables getGlobalVariables() {
        return session.getEngine().getClusterVariables();
    }

    @Override
    public String getStatementText() {
        return session.getStatementText();
    }

    @Override
    public ParserOptions getParserOptions() {
        return session.getParserOptions();
    }

    @Override
    public Account getAccount() {
        return requireNonNull(account);
    }

    @Override
    public Account getStoredAccount() {
        Accounts accounts = session.getEngine()
                .getLocalCatalog()
                .getLatest(control.canBlock())
                .getAccounts();
        return Objects.requireNonNullElse(accounts.findAccount(getAccount().getIdentity()), getAccount());
    }

    @Override
    public void setActiveRoles(@Nullable List<AccountName> roles) {
        ProgramScope scope = state.findProgramScope();
        if (scope == null || scope.account() == null) {
            session.setActiveRoles(roles);
        } else {
            // As in MySQL, the roles of a definer last until its program ends.
            getFrame().setScope(scope.withRoles(roles));
        }
    }

    /** Returns the frame of the stored program that the statement belongs to. */
    Frame getFrame() {
        return session.getStandaloneFrame();
    }

    @Override
    public void clearLoginFailures() {
        Accounts accounts = session.getEngine()
                .getLocalCatalog()
                .getLatest(control.canBlock())
                .getAccounts();
        List<AccountName> names = accounts.getAll().stream()
                .filter(candidate -> candidate.getPasswordPolicy().countsFailures())
                .map(Account::name)
                .toList();
        if (!names.isEmpty()) {
            control.requireWorkerThread();
            beginExternalEffect();
            session.getEngine().getLoginFailures().clearFailures(names);
        }
    }

    @Override
    public TransactionManager getTransactionManager() {
        return session.getEngine().getTransactionManager();
    }

    @Override
    public TableLocks getTableLocks() {
        return session.getTableLocks();
    }

    @Override
    public void sleepInterruptibly(Duration duration) {
        control.sleep(duration);
        control.checkInterruption();
    }

    @Override
    public void killConnection(long connectionId, boolean queryOnly) {
        new ConnectionKill(session, this, control).killConnection(connectionId, queryOnly);
    }

    /** Precedes an effect on other sessions by a statement that has had no read barrier. */
    void confirmLogin() {
        if (!session.getLogins().isConfirmed()) {
            refreshAccount();
        }
    }

    SqlException createInterruptionError() {
        return control.createInterruptionError();
    }

    /** Blocks until {@code future} completes, or the statement is interrupted. */
    void awaitCompletion(CompletableFuture<?> future) {
        control.awaitCompletion(future);
    }

    /** Returns whether the session's account has been dropped or renamed. Another account may have its name. */
    boolean isAccountDropped() {
        Catalog catalog = session.getEngine().getLocalCatalog().getLatest(control.canBlock());
        return catalog.getAccounts().findAccount(session.getAccountIdentity()) == null;
    }

    /** Waits for a read barrier, which confirms the login and makes the session's privileges current. */
    void refreshAccount() {
        control.requireWorkerThread();
        control.awaitCompletion(session.getLogins().refreshCatalog());
        account = session.getAccount(session.getEngine().getLocalCatalog().getLatest(true));
    }

    @Override
    public boolean admitDefinition(Transaction editTransaction, Catalog catalog, Set<QualifiedName> changedTables) {
        session.getEngine().getClusterVariables().applyCatalog(catalog);
        PlanPreconditions.checkWritable(state, getAccount());
        session.getClient().onDefinition(editTransaction, catalog, changedTables);
        return Sets.union(changedTables, Set.of(TableLocks.ALL_TABLES)).stream()
                .noneMatch(table -> getTableLockWait().isExcluded(catalog, new TableUse(table, true)));
    }

    @Override
    public void runBeforeNewTableLocks(QualifiedName table, Runnable creation) {
        getTableLocks().runBeforeNewLocks(table, getTableLockTimeout(), this::sleepInterruptibly, creation);
    }

    @Override
    public boolean isFromSource() {
        return session.getClient() instanceof InternalSession;
    }

    @Override
    public @Nullable SourceRows findSourceRows() {
        return session.getClient() instanceof InternalSession applier ? applier.findNewTableRows() : null;
    }

    @Override
    public boolean isFromMariaDb() {
        return session.getClient() instanceof InternalSession applier && applier.isSourceMariaDb();
    }

    @Override
    public void lockNewName(QualifiedName oldName, Supplier<QualifiedName> newName) {
        if (!getTableLocks().lockNewName(oldName, newName, getTableLockTimeout(), this::sleepInterruptibly)) {
            throw new SqlException(ErrorCode.LOCK_WAIT_TIMEOUT);
        }
    }

    private Duration getTableLockTimeout() {
        return Duration.ofSeconds(state.getVariables().getInteger(SystemVariable.LOCK_WAIT_TIMEOUT));
    }

    @Override
    public void disconnectAfterReply() {
        isDisconnectRequested = true;
    }

    @Override
    public void prepareNamedStatement(String name, String sql) {
        control.requireWorkerThread();
        CompletableFuture<PreparedStatement> statement =
                session.getPreparedStatements().prepareStatement(sql, state);
        BlockingTransactions.awaitCompletion(statement);
        session.getPreparedStatements().addNamedStatement(name, statement.join());
    }

    @Override
    public void closeNamedStatement(String name) {
        session.getPreparedStatements().closeNamedStatement(name);
    }

    TableLockWait getTableLockWait() {
        if (tableLockWait == null) {
            tableLockWait = new TableLockWait(session, isReplay());
        }
        return tableLockWait;
    }
}
