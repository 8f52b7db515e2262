package io.blipdb.sql.session.state;

import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.session.temporary.TemporaryTables;
import io.blipdb.sql.session.variable.SqlMode;
import io.blipdb.sql.session.variable.SystemVariable;
import io.blipdb.sql.session.variable.SystemVariables;
import io.blipdb.sql.session.variable.UserVariables;
import io.blipdb.sql.type.Collation;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The state that statements leave behind. A connection reset replaces it as a whole. One thread at a time uses it. */
public final class SessionState {
    private final SystemVariables variables;
    private final UserVariables userVariables;
    private final TemporaryTables temporaryTables = new TemporaryTables(this::onNamespaceChanged);
    private final Runnable changeListener;
    private final SessionTransaction transaction;
    private volatile @Nullable String database;
    private @Nullable PlanningSettings planningSettings;
    private Diagnostics diagnostics = new Diagnostics();
    private Diagnostics previousDiagnostics = new Diagnostics();
    private long rowCount = -1;
    private long foundRowCount;
    private @Nullable Transaction tableLockSnapshot;
    private @Nullable ProgramScope programScope;

    /** {@code changeListener} runs with each change of a setting, a user variable, the database or the temporary tables. */
    public SessionState(
            SystemVariables globalVariables,
            TransactionManager transactionManager,
            Executor eventLoop,
            Runnable changeListener) {
        this.changeListener = changeListener;
        userVariables = new UserVariables(changeListener);
        variables = globalVariables.createSessionScope(changeListener);
        transaction = new SessionTransaction(transactionManager, eventLoop, variables, temporaryTables);
    }

    /** Returns the objects that each statement reads. */
    public List<Object> listFrequentObjects() {
        return List.of(
                this,
                variables,
                transaction,
                transaction.getSavepoints(),
                transaction.getLockOwner(),
                userVariables,
                temporaryTables,
                diagnostics,
                previousDiagnostics);
    }

    public SystemVariables getVariables() {
        return variables;
    }

    public UserVariables getUserVariables() {
        return userVariables;
    }

    public TemporaryTables getTemporaryTables() {
        return temporaryTables;
    }

    public SessionTransaction getTransaction() {
        return transaction;
    }

    /** Any thread may call this. */
    public @Nullable String getDatabase() {
        return database;
    }

    public void setDatabase(@Nullable Database newDatabase) {
        database = newDatabase == null ? null : newDatabase.name();
        variables.setValue(
                SystemVariable.COLLATION_DATABASE, newDatabase == null ? Collation.DEFAULT : newDatabase.collation());
        onNamespaceChanged();
    }

    public PlanningSettings getPlanningSettings() {
        if (planningSettings == null) {
            planningSettings = PlanningSettings.of(database, variables, temporaryTables.getSchema());
        }
        return programScope == null ? planningSettings : programScope.overrideSettings(planningSettings);
    }

    /** Returns null outside the statements of stored programs. */
    public @Nullable ProgramScope findProgramScope() {
        return programScope;
    }

    public void setProgramScope(@Nullable ProgramScope scope) {
        programScope = scope;
    }

    /** Returns the SQL mode of the current statement, which is that of its stored program if it has one. */
    public SqlMode getSqlMode() {
        return programScope == null
                ? variables.getStatementSettings().sqlMode()
                : programScope.settings().sqlMode();
    }

    /** Must follow a change of {@code sql_mode}, {@code time_zone} or the connection's collation. */
    public void invalidatePlanningSettings() {
        planningSettings = null;
    }

    public Diagnostics getDiagnostics() {
        return diagnostics;
    }

    public Diagnostics getPreviousDiagnostics() {
        return previousDiagnostics;
    }

    /** Exchanges the current and previous diagnostics: before each statement, and again after SHOW WARNINGS. */
    public void swapDiagnostics() {
        if (diagnostics.getTotalCount() + previousDiagnostics.getTotalCount() > 0) {
            Diagnostics current = diagnostics;
            diagnostics = previousDiagnostics;
            previousDiagnostics = current;
        }
    }

    public long getRowCount() {
        return rowCount;
    }

    public void setRowCount(long newRowCount) {
        rowCount = newRowCount;
    }

    public long getFoundRowCount() {
        return foundRowCount;
    }

    public void setFoundRowCount(long newFoundRowCount) {
        foundRowCount = newFoundRowCount;
    }

    public SessionStatus copyStatus() {
        return new SessionStatus(
                variables.isAutocommitEnabled(),
                transaction.isAborted(),
                transaction.holdsRowLocks(),
                transaction.findBegunCharacteristics(),
                transaction.findNextCharacteristics(),
                transaction.findEndedCharacteristics(),
                transaction.getLockOwner().getOwnerId(),
                rowCount,
                foundRowCount,
                variables.getLastInsertId(),
                diagnostics.copyContents());
    }

    /** Rolls back the open transaction first. */
    public void restoreStatus(SessionStatus status) {
        transaction.restoreStatus(status);
        variables.setValue(SystemVariable.AUTOCOMMIT, status.autocommit());
        variables.setValue(SystemVariable.LAST_INSERT_ID, status.lastInsertId());
        rowCount = status.rowCount();
        foundRowCount = status.foundRowCount();
        diagnostics.restoreContents(status.diagnostics());
    }

    /** Marks the open transaction as the one that LOCK TABLES started, which UNLOCK TABLES ends. */
    public void markTableLockSnapshot() {
        tableLockSnapshot = transaction.findTransaction();
    }

    public boolean isInTableLockSnapshot() {
        return tableLockSnapshot != null && tableLockSnapshot.equals(transaction.findTransaction());
    }

    private void onNamespaceChanged() {
        invalidatePlanningSettings();
        changeListener.run();
    }
}
