package io.blipdb.sql.session;

import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.account.Credential;
import io.blipdb.sql.account.PasswordHashes;
import io.blipdb.sql.account.RoleGrant;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.SqlQuoting;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.SessionMetadata;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.SequenceAccess;
import io.blipdb.sql.expression.SessionAccess;
import io.blipdb.sql.expression.StatementInputs;
import io.blipdb.sql.expression.UserVariableValue;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.VariableScope;
import io.blipdb.sql.routine.CompiledProgram;
import io.blipdb.sql.routine.ProgramCaller;
import io.blipdb.sql.session.state.ProgramScope;
import io.blipdb.sql.session.variable.SystemVariable;
import io.blipdb.sql.session.variable.SystemVariables;
import io.blipdb.sql.type.TypedValue;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A session as the functions, variables and system tables of one statement see it. */
record SessionView(Session session, ExecutionContext context, ExecutionControl control)
        implements SessionAccess, SessionMetadata, ProgramCaller {
    @Override
    public @Nullable Object callFunction(
            CompiledProgram function,
            List<Expression> arguments,
            @Nullable Object[] row,
            @Nullable AccountName viewDefiner) {
        List<TypedValue> values = new ArrayList<>(arguments.size());
        for (Expression argument : arguments) {
            values.add(new TypedValue(argument.type(), context.callStrictly(() -> argument.evaluate(row, context))));
        }
        return context.getPrograms().callFunction(function, values, viewDefiner, context);
    }

    @Override
    public Set<Integer> fireTrigger(CompiledProgram trigger, @Nullable Object[] variables) {
        return context.getPrograms().fireTrigger(trigger, variables, context);
    }

    @Override
    public TypedValue getUserVariable(String name) {
        return context.getState().getUserVariables().getValue(name);
    }

    @Override
    public void setUserVariable(String name, TypedValue value) {
        context.getState().getUserVariables().setValue(name, UserVariableValue.toStoredValue(value, context));
    }

    @Override
    public TypedValue getSystemVariable(VariableScope scope, String name) {
        SystemVariable variable = SystemVariable.forName(name);
        TypedValue stored = getVariables(scope == VariableScope.GLOBAL).getTypedValue(variable);
        ProgramScope program =
                scope == VariableScope.GLOBAL ? null : context.getState().findProgramScope();
        return switch (variable) {
            case SQL_MODE ->
                program == null
                        ? stored
                        : new TypedValue(
                                stored.type(), program.settings().sqlMode().toString());
            case COLLATION_CONNECTION ->
                program == null
                        ? stored
                        : new TypedValue(
                                stored.type(), program.settings().collation().getName());
            case WARNING_COUNT ->
                new TypedValue(stored.type(), context.getPreviousDiagnostics().totalCount());
            case ERROR_COUNT ->
                new TypedValue(stored.type(), context.getPreviousDiagnostics().errorCount());
            case TIMESTAMP ->
                new TypedValue(stored.type(), Instant.EPOCH.until(context.getStatementTime(), ChronoUnit.MICROS) / 1e6);
            case GTID_EXECUTED, GTID_PURGED ->
                new TypedValue(
                        stored.type(),
                        requireNonNullElse(
                                new BinaryLogView(session, context).awaitGtidSet(variable),
                                getVariables(true).getText(variable)));
            default -> stored;
        };
    }

    @Override
    public @Nullable String getDatabase() {
        ProgramScope program = context.getState().findProgramScope();
        return program == null
                ? context.getState().getDatabase()
                : program.settings().database();
    }

    @Override
    public String getUser() {
        return session.getUserName() + "@"
                + session.getClient().getAddress().getAddress().getHostAddress();
    }

    @Override
    public String getCurrentUser() {
        return getAccount().name().user() + "@" + getAccount().name().host();
    }

    @Override
    public String getCurrentRoles() {
        List<RoleGrant> roles = getAccount().roles();
        return roles.isEmpty() ? "NONE" : SqlQuoting.quoteRoles(roles);
    }

    @Override
    public long getConnectionId() {
        return session.getId();
    }

    @Override
    public long getLastInsertId() {
        return session.getVariables().getInteger(SystemVariable.LAST_INSERT_ID);
    }

    @Override
    public void setLastInsertId(long value) {
        context.assignInsertId(value);
    }

    @Override
    public long getRowCount() {
        long rowCount = context.getState().getRowCount();
        // In a stored program it derives from rows that no response shows.
        return context.isInProgram() || session.findCall() != null || context.findPrograms() != null
                ? rowCount
                : context.getInputs()
                        .getValue(
                                new StatementInputs.Source(StatementInputs.Kind.ROW_COUNT), Long.class, () -> rowCount);
    }

    @Override
    public long getFoundRows() {
        return context.getState().getFoundRowCount();
    }

    @Override
    public SqlException createInterruptionError() {
        return context.createInterruptionError();
    }

    @Override
    public boolean isStatementAbandoned() {
        return session.isStatementAbandoned();
    }

    @Override
    public boolean sleep(Duration duration) {
        context.requireOwnStatement();
        // NOW() is read lazily, and must not depend on whether it stands before or after SLEEP().
        context.getStatementTime();
        Supplier<Long> wait = () -> context.isReplay() || control.sleep(duration) ? 1L : 0L;
        // With tables, an interruption fails the statement, and the record has that error.
        StatementInputs inputs = context.usesTransaction() ? StatementInputs.UNRECORDED : context.getInputs();
        boolean isComplete =
                inputs.getValue(new StatementInputs.Source(StatementInputs.Kind.SLEEP_COMPLETION), Long.class, wait)
                        == 1;
        if (!isComplete && context.usesTransaction()) {
            // The result of SLEEP() could decide which rows the statement returns or changes.
            control.checkInterruption();
        }
        return isComplete;
    }

    /** A moved session takes its locks over before its replay, which therefore needs only the recorded result. */
    @Override
    public boolean acquireNamedLock(String name, Duration timeout) {
        long result = context.getInputs()
                .getValue(createLockSource(StatementInputs.Kind.NAMED_LOCK, name), Long.class, () -> {
                    context.pinRequest();
                    boolean isGranted = context.acquireNamedLock(name, () -> {
                        context.confirmLogin();
                        session.getRecorder().noteNamedLock();
                        return session.getUserLocks().acquireLock(name, timeout, context::sleepInterruptibly);
                    });
                    return isGranted ? 1L : 0L;
                });
        session.getRecorder().noteNamedLock();
        if (result == 1) {
            session.getMigration().noteLockAcquisition(name);
        }
        return result == 1;
    }

    @Override
    public boolean releaseNamedLock(String name) {
        context.beginExternalEffect();
        context.preventRepetition();
        return session.getUserLocks().releaseLock(name);
    }

    @Override
    public long releaseAllNamedLocks() {
        context.beginExternalEffect();
        context.preventRepetition();
        return session.getUserLocks().releaseAllLocks();
    }

    /** A moved session holds all its locks throughout its replay, where one that it acquired later has its recorded owner. */
    @Override
    public @Nullable Long findNamedLockOwner(String name) {
        context.requireOwnStatement();
        control.requireWorkerThread();
        context.confirmLogin();
        long ownerId = context.isNamedLockAcquiredLater(name)
                ? 0
                : requireNonNullElse(session.getUserLocks().findOwner(name), 0L);
        StatementInputs.Source source = createLockSource(StatementInputs.Kind.NAMED_LOCK_OWNER, name);
        if (ownerId == session.getId()) {
            if (session.getMigration().isLockAcquiredLater(name)) {
                ownerId = context.getInputs().getFirstValue(source, 0);
            }
        } else if (ownerId != 0) {
            var _ = context.getInputs().getFirstValue(source, ownerId);
        }
        return ownerId == 0 ? null : ownerId;
    }

    private static StatementInputs.Source createLockSource(StatementInputs.Kind kind, String name) {
        return new StatementInputs.Source(
                kind, Hashing.sha256().hashUnencodedChars(name).asLong(), 1);
    }

    @Override
    public SequenceAccess getSequence(TableName name, @Nullable AccountName definer) {
        context.requireRealExecution();
        return new SequenceOperations(session, context, name, definer);
    }

    @Override
    public AccountName getLoginAccountName() {
        return session.getAccountIdentity().name();
    }

    @Override
    public Account getAccount() {
        return context.getAccount();
    }

    @Override
    public String formatPasswordHash(Credential credential) {
        return PasswordHashes.formatHash(credential, session.getEngine().getCredentialVault());
    }

    @Override
    public void checkDefinitionAccess(Catalog catalog, QualifiedName name) {
        PlanPrivileges.checkDefinitionAccess(session, getAccount(), catalog, name);
    }

    @Override
    public Map<String, String> getSystemVariables(boolean global) {
        Map<String, String> values = getVariables(global).listValues();
        values.putAll(session.getEngine().getBinaryLog().listGtidVariables());
        return values;
    }

    @Override
    public Map<String, String> getStatusVariables(boolean global) {
        Map<String, String> values = session.getEngine().getStatusVariables();
        if (!global) {
            values.putAll(new BinaryLogView(session, context).listSnapshotVariables());
        }
        return values;
    }

    @Override
    public @Nullable LogStatus awaitLogStatus() {
        return new BinaryLogView(session, context).awaitStatus();
    }

    @Override
    public Map<String, Long> awaitLogFileSizes() {
        return new BinaryLogView(session, context).awaitFileSizes();
    }

    @Override
    public @Nullable Object @Nullable [] findReplicaStatus(List<String> columnNames) {
        return session.getEngine().getBinaryLogProvider().findReplicaStatus(columnNames, context);
    }

    @Override
    public boolean listsSequences() {
        return session.listsSequences();
    }

    @Override
    public Map<String, String> getUserVariables() {
        return context.getState().getUserVariables().listValues(context.getTimeZone());
    }

    @Override
    public List<SessionMetadata.Diagnostic> getDiagnostics() {
        return context.getPreviousDiagnostics().entries();
    }

    @Override
    public List<SessionMetadata.Connection> getConnections() {
        return new ActivityView(session, context).listConnections();
    }

    @Override
    public List<OpenTransaction> getOpenTransactions() {
        return new ActivityView(session, context).listTransactions();
    }

    @Override
    public List<DigestSummary> getDigestSummaries() {
        return new ActivityView(session, context).listDigests();
    }

    private SystemVariables getVariables(boolean global) {
        return global ? session.getEngine().getGlobalVariables() : session.getVariables();
    }
}
