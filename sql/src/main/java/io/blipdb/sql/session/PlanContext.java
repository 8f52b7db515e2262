package io.blipdb.sql.session;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.Transaction;
import io.blipdb.sql.executor.Fallback;
import io.blipdb.sql.executor.MemoryAccount;
import io.blipdb.sql.executor.RowWork;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.session.variable.StatementSettings;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The services for the execution of a plan that need only the statement's settings and its {@link ExecutionControl}. */
abstract sealed class PlanContext implements StatementContext permits ExecutionContext, BatchedQueryContext {
    private static final double MICROS_PER_SECOND = 1e6;
    private static final @Nullable Object[] NO_PARAMETERS = {};

    private final ExecutionControl control;
    private final Predicate<Fallback> forcedFallbacks;
    private final MemoryAccount memoryAccount = new MemoryAccount();
    private @Nullable Object[] parameters = NO_PARAMETERS;
    private @Nullable Transaction transaction;
    private @Nullable Instant statementTime;
    private @Nullable IdentityHashMap<Object, Object> executionCache;

    PlanContext(ExecutionControl control, Predicate<Fallback> forcedFallbacks) {
        this.control = control;
        this.forcedFallbacks = forcedFallbacks;
    }

    abstract StatementSettings getSettings();

    void startExecution(@Nullable Object[] planParameters, @Nullable Transaction planTransaction) {
        parameters = planParameters;
        transaction = planTransaction;
        executionCache = null;
    }

    ExecutionControl getControl() {
        return control;
    }

    @Nullable
    Object[] getParameters() {
        return parameters;
    }

    boolean usesTransaction() {
        return transaction != null;
    }

    void setStatementTime(@Nullable Instant time) {
        statementTime = time;
    }

    @Override
    public @Nullable Object getParameter(int index) {
        return parameters[index];
    }

    @Override
    public Transaction getTransaction() {
        return requireNonNull(transaction, "the statement was not planned to read or write data");
    }

    @Override
    public void countWork(RowWork work) {
        if (!control.canBlock() && isForced(Fallback.WORKER_THREAD)) {
            control.requireWorkerThread();
        }
        control.countWork(work);
    }

    @Override
    public boolean isForced(Fallback fallback) {
        return forcedFallbacks.test(fallback);
    }

    @Override
    public void requireWorkerThread() {
        control.requireWorkerThread();
    }

    @Override
    public void admitHeavyWork() {
        control.takeSlot();
    }

    @Override
    public boolean isWorkerThread() {
        return control.canBlock();
    }

    @Override
    public Map<Object, Object> getExecutionCache() {
        if (executionCache == null) {
            executionCache = new IdentityHashMap<>(4);
        }
        return executionCache;
    }

    @Override
    public MemoryAccount getMemoryAccount() {
        return memoryAccount;
    }

    @Override
    public void reserveValueMemory(Object producer, long sizeBytes) {
        control.countValueBytes(sizeBytes);
        memoryAccount.reserveForComputedValue(producer, sizeBytes);
    }

    @Override
    public void checkInterruption() {
        control.checkInterruption();
    }

    @Override
    public void countComparisons(long comparisonCount) {
        control.countComparisons(comparisonCount);
    }

    @Override
    public void addExaminedRows(long rowCount) {
        control.addExaminedRows(rowCount);
    }

    @Override
    public long getExaminedRowCount() {
        return control.getExaminedRowCount();
    }

    @Override
    public void chargeStoredRow(int sizeBytes) {
        control.countValueBytes(sizeBytes);
        memoryAccount.reserveForStoredRow(sizeBytes);
    }

    @Override
    public long getSelectLimit() {
        return getSettings().selectLimit();
    }

    @Override
    public long getMaxJoinSize() {
        return getSettings().maxJoinSize();
    }

    @Override
    public long getAutoIncrementStep() {
        return getSettings().autoIncrementStep();
    }

    @Override
    public long getAutoIncrementOffset() {
        return getSettings().autoIncrementOffset();
    }

    @Override
    public ZoneId getTimeZone() {
        return getSettings().timeZone();
    }

    @Override
    public Instant getStatementTime() {
        if (statementTime == null) {
            double fixedSeconds = getSettings().fixedTimeSeconds();
            statementTime = fixedSeconds > 0
                    ? Instant.EPOCH.plus(Math.round(fixedSeconds * MICROS_PER_SECOND), ChronoUnit.MICROS)
                    : Instant.now().truncatedTo(ChronoUnit.MICROS);
        }
        return statementTime;
    }

    @Override
    public boolean canStorePartialDates() {
        return true;
    }

    /** Returns null if the statement has not used the time. */
    @Nullable
    Instant findStatementTime() {
        return statementTime;
    }
}
