package io.blipdb.sql.session;

import com.google.common.collect.ImmutableList;
import io.blipdb.program.Condition;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.ProgramException;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.executor.SessionMetadata;
import io.blipdb.sql.executor.write.sequence.AutoIncrementSequence;
import io.blipdb.sql.executor.write.sequence.ValueClaim;
import io.blipdb.sql.expression.StatementInputs;
import io.blipdb.sql.session.command.CallCommand;
import io.blipdb.sql.session.program.Frame;
import io.blipdb.sql.session.program.ProgramContext;
import io.blipdb.sql.session.state.Diagnostics;
import io.blipdb.sql.session.variable.SystemVariable;
import io.blipdb.sql.type.TypedValue;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The context of one statement of a stored program. What has to outlive a restart belongs to the client's statement. */
final class NestedContext extends ExecutionContext implements ProgramContext {
    private static final StatementInputs.Source STATEMENT_TIME =
            new StatementInputs.Source(StatementInputs.Kind.CLOCK, 0, 1);

    private final ProgramRunner runner;
    private final ExecutionContext root;
    private final Frame frame;

    /** The statement that has called the enclosing function or trigger, or null within a client's CALL. */
    private final @Nullable ExecutionContext invoker;

    private List<Condition> conditions = List.of();
    private long conditionCount;
    private @Nullable Instant ownTime;
    private @Nullable Frame callee;

    NestedContext(
            Session session,
            ExecutionControl control,
            ProgramRunner runner,
            Frame frame,
            @Nullable ExecutionContext invoker) {
        super(session, control);
        this.runner = runner;
        this.root = runner.getRoot();
        this.frame = frame;
        this.invoker = invoker;
    }

    /** Returns the procedure that the statement, if it is a CALL, is about to run. */
    @Nullable
    Frame findCallee() {
        return callee;
    }

    @Override
    Frame getFrame() {
        return frame;
    }

    @Override
    ProgramRunner getPrograms() {
        return runner;
    }

    @Override
    public boolean isInProgram() {
        return true;
    }

    @Override
    public boolean hasRunPrograms() {
        return runner.hasRunPrograms();
    }

    @Override
    public boolean keepsRowsAfterError() {
        return runner.hasHandlerInInvocation();
    }

    @Override
    public void startCall(CallCommand call, List<TypedValue> arguments, ResultSink sink) {
        callee = runner.enterProcedure(call, arguments, List.of(), this);
    }

    @Override
    public List<Condition> takeConditions(List<Condition> precedingConditions) {
        List<Condition> added = conditions;
        conditions = List.of();
        return added.isEmpty()
                ? precedingConditions
                : ImmutableList.<Condition>builder()
                        .addAll(precedingConditions)
                        .addAll(added)
                        .build();
    }

    /**
     * An error that does not follow from the data undoes the client's statement, so a handler could not rely on the earlier
     * writes. A stepwise segment has none, and is the repetition in which a procedure gets such an error.
     */
    @Override
    public Condition toHandledCondition(SqlException error) {
        boolean isStepwise = invoker == null && runner.isStepwise();
        if (Failures.endsProgram(error)
                || Failures.endsTransaction(error)
                || (error.isTransient() && (!isStepwise || getControl().isInterrupted()))) {
            throw error;
        }
        return ProgramException.toCondition(error);
    }

    @Override
    void addCondition(Condition condition) {
        if (conditionCount++ < Diagnostics.MAX_RETAINED_COUNT) {
            if (conditions.isEmpty()) {
                conditions = new ArrayList<>();
            }
            conditions.add(condition);
        }
    }

    @Override
    public void addWarning(ErrorCode code, String message) {
        addCondition(createCondition(Condition.Level.WARNING, code, message));
    }

    @Override
    public void addNote(ErrorCode code, String message) {
        if (getState().getVariables().isEnabled(SystemVariable.SQL_NOTES)) {
            addCondition(createCondition(Condition.Level.NOTE, code, message));
        }
    }

    /** As in MySQL, a strict statement also refuses the invalid data that IGNORE admits in its functions and triggers. */
    @Override
    public boolean isStrict() {
        return super.isStrict()
                || (isStrictModeDisabled()
                        && hasStrictInvoker()
                        && (hasSqlMode("STRICT_TRANS_TABLES") || hasSqlMode("STRICT_ALL_TABLES")));
    }

    private boolean hasStrictInvoker() {
        return invoker != null
                && (invoker.isStrict() || (invoker instanceof NestedContext nested && nested.hasStrictInvoker()));
    }

    @Override
    public Runnable saveDiagnostics() {
        List<Condition> savedConditions = List.copyOf(conditions);
        long savedCount = conditionCount;
        return () -> {
            conditions = new ArrayList<>(savedConditions);
            conditionCount = savedCount;
        };
    }

    @Override
    public long getWarningCount() {
        return conditionCount;
    }

    @Override
    Diagnostics.Contents getPreviousDiagnostics() {
        List<Condition> area = frame.getInterpreter().getConditions();
        return new Diagnostics.Contents(
                area.stream()
                        .map(condition -> SessionMetadata.Diagnostic.ofCondition(condition, condition.message()))
                        .toList(),
                area.size(),
                area.stream()
                        .filter(condition -> condition.level() == Condition.Level.ERROR)
                        .count());
    }

    /** As in MySQL, the time stands still within a function or trigger, but not within a procedure. */
    @Override
    public Instant getStatementTime() {
        if (invoker != null || getState().getVariables().getSeconds(SystemVariable.TIMESTAMP) > 0) {
            return invoker != null ? invoker.getStatementTime() : super.getStatementTime();
        }
        if (ownTime == null) {
            ownTime = getInputs()
                    .getValue(STATEMENT_TIME, Instant.class, () -> Instant.now().truncatedTo(ChronoUnit.MICROS));
        }
        return ownTime;
    }

    @Override
    public StatementInputs getInputs() {
        return root.getInputs();
    }

    @Override
    public ValueClaim getValueClaim(AutoIncrementSequence sequence, long valueCount) {
        return runner.claimValues(sequence, valueCount);
    }

    @Override
    boolean isReplay() {
        return root.isReplay();
    }

    @Override
    TableLockWait getTableLockWait() {
        return root.getTableLockWait();
    }

    @Override
    void requireOwnStatement() {
        runner.requireOwnStatement();
    }

    @Override
    public void preventRepetition() {
        requireOwnStatement();
        root.preventRepetition();
    }

    @Override
    boolean acquireNamedLock(String name, BooleanSupplier acquisition) {
        requireOwnStatement();
        return root.acquireNamedLock(name, acquisition);
    }

    @Override
    boolean isNamedLockAcquiredLater(String name) {
        return root.isNamedLockAcquiredLater(name);
    }

    @Override
    void pinRequest() {
        requireOwnStatement();
        root.pinRequest();
    }

    private static Condition createCondition(Condition.Level level, ErrorCode code, String message) {
        return new Condition(level, code.getNumber(), code.getSqlState(), Diagnostics.truncateMessage(message), null);
    }
}
