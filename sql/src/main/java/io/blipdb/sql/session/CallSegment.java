package io.blipdb.sql.session;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.blipdb.program.Condition;
import io.blipdb.program.Request;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.LockPolicy;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.Savepoint;
import io.blipdb.replication.StatementKind;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.ProgramException;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.executor.SessionMetadata;
import io.blipdb.sql.parser.tree.EmbeddedStatement;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.SessionStatement;
import io.blipdb.sql.parser.tree.ShowStatement;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.parser.tree.WriteStatement;
import io.blipdb.sql.routine.CompiledProgram;
import io.blipdb.sql.session.command.CallCommand;
import io.blipdb.sql.session.plan.Plan;
import io.blipdb.sql.session.plan.ResultDescription;
import io.blipdb.sql.session.program.BufferedResultSet;
import io.blipdb.sql.session.program.CallPosition;
import io.blipdb.sql.session.program.CallResult;
import io.blipdb.sql.session.program.CallResult.Continuation;
import io.blipdb.sql.session.program.CallStack;
import io.blipdb.sql.session.program.Frame;
import io.blipdb.sql.session.program.StatementResult;
import io.blipdb.sql.session.state.SessionState;
import io.blipdb.sql.session.state.SessionTransaction;
import io.blipdb.sql.session.variable.TransactionCharacteristics;
import io.blipdb.sql.type.TypedValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Runs as much of a client's CALL as can be one statement. No client sees anything of it before it has been confirmed,
 * so it is restarted, retried and replayed like any other statement, and no handler notices that.
 *
 * <p>If that statement is autocommitted, the procedure's own transactions are savepoints within it, and all of them commit
 * in one round at its end. The segment ends before a statement that needs the pipeline for itself, such as DDL or SLEEP().
 *
 * <p>The locks of all its statements are requested together, so a failure of the segment belongs to none of them. It is undone,
 * and repeated <i>stepwise</i>: each statement that uses data is then standalone, and the segments in between use none.
 */
final class CallSegment {
    /** A longer segment would keep old data and uncommitted writes for long, and would repeat much after a conflict. */
    private static final int MAX_DATA_STATEMENT_COUNT = 128;

    private static final int MAX_MERGED_ROW_COUNT = 128;

    /** A larger result is streamed by a statement of its own. */
    private static final long MAX_RESULT_BYTES = 256 << 10;

    private static final long RESULT_SET_OVERHEAD_BYTES = 256;

    private final Session session;
    private final SessionState state;
    private final ExecutionControl control;
    private final ProgramRunner runner;

    /** Grows with each execution that finds a statement which cannot be part of a segment. */
    private final Set<String> standaloneKeys = new HashSet<>(0);

    /** The procedures with handlers of which the latest execution has run a statement. */
    private final List<CompiledProgram> handlingPrograms = new ArrayList<>(1);

    private @Nullable Execution execution;
    private boolean hasEnteredProcedure;
    private int statementCount;

    /** Whether the lock policy is that of a query, although the statement is planned as a write. */
    private boolean hasQueryPolicy;

    /** Whether the lock policy requests the locks in the order of the statements. */
    private boolean hasStatementOrder;

    CallSegment(Session session, ExecutionControl control, ProgramRunner runner) {
        this.session = session;
        this.state = session.getState();
        this.control = control;
        this.runner = runner;
    }

    /** Precedes each execution, and the evaluation of its arguments. */
    void startExecution() {
        hasEnteredProcedure = false;
        statementCount = 0;
        handlingPrograms.clear();
        setQueryPolicy(false);
        setStatementOrder(false);
    }

    /** Returns whether the latest execution has got past the arguments of the client's CALL. */
    boolean hasEnteredProcedure() {
        return hasEnteredProcedure;
    }

    /** Returns how many statements that use the transaction the latest execution has started. */
    int getStatementCount() {
        return statementCount;
    }

    /** Returns whether a handler might take {@code condition} from a statement of the latest execution. */
    boolean hasHandlerFor(Condition condition) {
        return handlingPrograms.stream()
                .anyMatch(program -> program.getBody().program().hasHandlerFor(condition));
    }

    CallResult startCall(CallCommand call, List<TypedValue> arguments, ResultSink sink) {
        ExecutionContext root = runner.getRoot();
        StatementRequest request = session.getRequest();
        // GET DIAGNOSTICS from a client reads the conditions of its previous statement.
        List<Condition> conditions = root.getPlan().isCall()
                ? List.of()
                : Lists.transform(root.getPreviousDiagnostics().entries(), SessionMetadata.Diagnostic::toCondition);
        Frame frame =
                runner.enterProcedure(call.bindOutputs(request.getBoundVariableNames()), arguments, conditions, root);
        var position =
                new CallPosition(new CallStack(frame), state.getRowCount(), Set.of(), request.isStepwise(), null);
        root.getMemoryAccount().release(frame.getSizeBytes());
        CallStep step = request.findCallStep();
        if (step == null && !request.isStepwise()) {
            return runFrom(position, sink);
        }
        if (step != null) {
            runner.checkRecursion(call.program(), List.of(step.position().stack()));
        }
        boolean hasUsedData = root.getPlan().readsDataInArguments();
        if (!hasUsedData && state.getTransaction().isAutocommitted()) {
            state.getTransaction().keepCharacteristics();
        }
        var suspension =
                new CallResult.Suspension(step == null ? Continuation.SEGMENT : Continuation.NESTED_CALL, position);
        return new CallResult(List.of(), null, suspension, hasUsedData);
    }

    CallResult resumeCall(ResultSink sink) {
        return runFrom(requireNonNull(session.getRequest().findCallStep()).position(), sink);
    }

    /**
     * In a transaction that outlasts the segment, a query must read and lock as it would by itself: the plain reads of a write
     * have to be current, and are locked if they are many.
     */
    private void setQueryPolicy(boolean isQuery) {
        if (isQuery != hasQueryPolicy) {
            hasQueryPolicy = isQuery;
            StatementKind kind =
                    isQuery ? StatementKind.QUERY : runner.getRoot().getPlan().getStatementKind(false);
            updateLockPolicy(policy -> policy.withKind(kind));
        }
    }

    /**
     * A transaction that outlasts the segment cannot yield in a deadlock, so its locks must not be requested in another order than
     * that of the statements. That order forbids deltas, and therefore holds only from the end of an execution.
     */
    private void setStatementOrder(boolean isStatementOrder) {
        if (isStatementOrder != hasStatementOrder) {
            hasStatementOrder = isStatementOrder;
            LockPolicy.Order order = isStatementOrder ? LockPolicy.Order.ACCESSES : LockPolicy.Order.KEYS;
            updateLockPolicy(policy -> policy.withOrder(order));
        }
    }

    private void updateLockPolicy(UnaryOperator<LockPolicy> update) {
        state.getTransaction().getTransaction().getStatementControl().updateLockPolicy(update);
    }

    /** Reports the conditions and the row count of a call that ends to the client's statement and to {@code sink}. */
    private CallResult runFrom(CallPosition position, ResultSink sink) {
        hasEnteredProcedure = true;
        standaloneKeys.addAll(position.standaloneKeys());

        Execution current = new Execution(position);
        position.stack().getFrames().forEach(this::recordHandlers);
        execution = current;
        try {
            state.setRowCount(position.rowCount());
            runner.runOnStack(current.stack, current::runStatements);
            return current.finish(sink);
        } finally {
            execution = null;
        }
    }

    private void recordHandlers(Frame frame) {
        CompiledProgram program = frame.getProgram();
        if (program.getBody().program().hasHandler() && !handlingPrograms.contains(program)) {
            handlingPrograms.add(program);
        }
    }

    /** Restarts the segment, which then ends before its current statement. */
    void separateCurrentStatement() {
        if (execution != null) {
            throw restartWithout(execution.currentKey);
        }
    }

    void chargeResultBytes(long sizeBytes) {
        Execution current = requireNonNull(execution);
        runner.getRoot().getMemoryAccount().reserve(sizeBytes);
        current.resultBytes += sizeBytes;
        if (current.resultBytes > MAX_RESULT_BYTES) {
            separateCurrentStatement();
        }
    }

    void addResultSet(BufferedResultSet resultSet, Frame frame) {
        if (!session.getClient().acceptsMultipleResults()) {
            throw new SqlException(ErrorCode.SP_BADSELECT, frame.getProgram().getName());
        }
        chargeResultBytes(RESULT_SET_OVERHEAD_BYTES);
        requireNonNull(execution).resultSets.add(resultSet);
    }

    private RestartStatementException restartWithout(String planKey) {
        standaloneKeys.add(planKey);
        return new RestartStatementException(CompletableFuture.completedFuture(true));
    }

    private final class Execution {
        private final CallPosition position;
        private final CallStack stack;
        private final SessionTransaction transaction = state.getTransaction();
        private final ExecutionContext root = runner.getRoot();
        private final boolean isAutocommitted = root.usesTransaction() && transaction.isAutocommitted();
        private final boolean isInOpenTransaction = root.usesTransaction() && !isAutocommitted;
        private final boolean hasArgumentData = root.getPlan().readsDataInArguments();
        private final List<BufferedResultSet> resultSets = new ArrayList<>(1);
        private String currentKey = "";
        private long resultBytes;

        /** Where the procedure's open transaction has started, if that is part of this statement. */
        private @Nullable Savepoint transactionStart;

        private String beginKey = "";
        private int dataStatementCount;
        private long changedRowCount;
        private boolean hasLocked = root.getPlan().locksRowsInArguments();
        private boolean hasLockedTwice;
        private boolean needsWritePolicy = hasLocked || needsCurrentReads(root.getPlan());
        private boolean hasQueried;
        private boolean hasEndedTransaction = isAutocommitted && hasArgumentData;
        private @Nullable Continuation continuation;

        Execution(CallPosition position) {
            this.position = position;
            stack = position.stack().copy();
        }

        void runStatements() {
            try {
                root.getMemoryAccount().reserve(stack.getSizeBytes());
            } catch (SqlException refusal) {
                // The stack exists already, and is now counted. No handler could take an error between two statements.
                if (!position.isStepwise()) {
                    throw refusal;
                }
            }
            if (position.pendingResult() != null) {
                runner.deliverResult(stack.getTop(), position.pendingResult());
            }
            Request<EmbeddedStatement> request;
            do {
                request = runner.findNextRequest(stack);
            } while (request != null && tryExecute(request));
            if (transactionStart != null) {
                // The transaction outlasts this statement, so it has to be a real one.
                throw restartWithout(beginKey);
            }
            setQueryPolicy(isInOpenTransaction && !needsWritePolicy);
            setStatementOrder(isInOpenTransaction && hasLockedTwice);
        }

        /** Returns false if the segment has to end before {@code request}. */
        private boolean tryExecute(Request<EmbeddedStatement> request) {
            EmbeddedStatement statement = request.statement();
            Statement syntax = statement.syntax();
            currentKey = stack.getTop().getProgram().getPlanKey(statement);
            recordHandlers(stack.getTop());
            if (syntax == null) {
                runner.executeRequest(stack, request, null);
                return true;
            }
            if (syntax instanceof SessionStatement.Rollback) {
                stack.clearUnresolvedError();
            }
            if (standaloneKeys.contains(currentKey) || !root.isRepeatable()) {
                return suspend(Continuation.STANDALONE);
            }
            if (syntax instanceof SessionStatement.Begin
                    || syntax instanceof SessionStatement.Commit
                    || syntax instanceof SessionStatement.Rollback) {
                return tryControlTransaction(syntax);
            }
            if (isAlwaysStandalone(syntax)) {
                return suspend(Continuation.STANDALONE);
            }
            Plan plan = findPlan(statement);
            boolean usesTransaction = plan == null || plan.usesTransaction();
            if (usesTransaction && !root.usesTransaction()) {
                return suspend(position.isStepwise() ? Continuation.STANDALONE : Continuation.SEGMENT);
            }
            boolean usesData = usesTransaction && (plan == null || !plan.isCall() || plan.readsDataInArguments());
            if (usesData && needsNewSnapshot(plan)) {
                return suspend(Continuation.SEGMENT);
            }
            if (usesData && hasLocked && plan != null && plan.hasImmediateRead()) {
                // Such a read locks during the execution, and so would precede the locks of the earlier statements.
                if (isInOpenTransaction) {
                    return suspend(Continuation.SEGMENT);
                }
                if (dataStatementCount < MAX_DATA_STATEMENT_COUNT) {
                    // Each request restarts the segment, which would take quadratic time in a long loop.
                    root.getTransaction().getStatementControl().acquireEarlierLocks();
                }
            }
            // MySQL refuses such a write before it starts a transaction.
            boolean isRefusedWrite = plan != null
                    && plan.needsWriteAccess()
                    && transaction.getCharacteristics().readOnly();
            boolean writes = plan != null && plan.mayWrite();
            boolean readsLikeWrite = writes || (plan != null && needsCurrentReads(plan));
            if (usesData) {
                setQueryPolicy(isInOpenTransaction && !readsLikeWrite);
            }
            statementCount += usesTransaction ? 1 : 0;
            runner.executeRequest(stack, request, plan);
            if (usesData && !isRefusedWrite) {
                dataStatementCount++;
                hasEndedTransaction |= isAutocommitted && transactionStart == null;
                if (writes || (plan != null && !plan.isCall() && plan.hasLockingRead())) {
                    hasLockedTwice = hasLocked;
                    hasLocked = true;
                    changedRowCount += Math.max(0, state.getRowCount());
                }
                needsWritePolicy |= readsLikeWrite;
                hasQueried |= plan != null && !readsLikeWrite && hasUnlockedRead(plan);
                if (needsWritePolicy && isInOpenTransaction && wouldLockQueriedRows()) {
                    throw restartWithout(currentKey);
                }
            }
            return true;
        }

        /** An autocommitted segment reads like a write in all its statements. */
        private boolean needsCurrentReads(Plan plan) {
            return isInOpenTransaction
                    && plan.needsCurrentReads(transaction.getCharacteristics().isolationLevel());
        }

        /** A write that has read many rows locks them, which would include those of the segment's queries. */
        private boolean wouldLockQueriedRows() {
            return hasQueried && root.getTransaction().getStatementControl().hasReadManyRows();
        }

        /** Returns null after an error, which executing the statement then passes to the handlers. */
        private @Nullable Plan findPlan(EmbeddedStatement statement) {
            try {
                return runner.planStatement(statement, stack.getTop());
            } catch (SqlException _) {
                return null;
            }
        }

        /** Returns whether a statement with {@code plan}, or the start of a transaction if that is null, must not share this snapshot. */
        private boolean needsNewSnapshot(@Nullable Plan plan) {
            TransactionCharacteristics characteristics = transaction.getCharacteristics();
            if (hasLocked
                    && plan != null
                    && characteristics.isolationLevel() != IsolationLevel.SERIALIZABLE
                    && hasUnlockedRead(plan)) {
                // Such a read is not certified, and has to see what the previous holders of the locks have committed.
                return true;
            }
            boolean isLong = dataStatementCount >= MAX_DATA_STATEMENT_COUNT;
            if (!isAutocommitted || transactionStart != null) {
                return isLong && characteristics.isolationLevel() == IsolationLevel.READ_COMMITTED;
            }
            // With autocommit off, the statement starts a transaction that only a later statement of the client may
            // end.
            return (plan != null && !state.getVariables().isAutocommitEnabled())
                    || isLong
                    || changedRowCount >= MAX_MERGED_ROW_COUNT
                    || ((plan == null || plan.mayWrite()) && wouldLockQueriedRows())
                    || (hasLocked && control.canBlock())
                    || (hasEndedTransaction
                            && !characteristics.equals(
                                    state.getVariables().getStatementSettings().characteristics()));
        }

        private boolean tryControlTransaction(Statement syntax) {
            boolean isPlain = switch (syntax) {
                case SessionStatement.Begin begin ->
                    !begin.consistentSnapshot()
                            && begin.readOnly() == null
                            && !session.getTableLocks().hasLocks();
                case SessionStatement.Commit commit -> !commit.chain() && !commit.release();
                case SessionStatement.Rollback rollback -> !rollback.chain() && !rollback.release();
                default -> false;
            };
            boolean isBegin = syntax instanceof SessionStatement.Begin;
            if (!isPlain || position.isStepwise()) {
                return suspend(Continuation.STANDALONE);
            }
            if (!isAutocommitted) {
                return suspend(
                        isBegin && !hasRealTransaction() ? Continuation.AUTOCOMMIT_SEGMENT : Continuation.STANDALONE);
            }
            if (transactionStart != null) {
                if (syntax instanceof SessionStatement.Rollback) {
                    root.getTransaction().rollbackTo(transactionStart);
                }
                transactionStart = null;
                hasEndedTransaction = true;
            }
            if (isBegin) {
                if (needsNewSnapshot(null)) {
                    return suspend(Continuation.AUTOCOMMIT_SEGMENT);
                }
                transactionStart = root.getTransaction().createSavepoint();
                beginKey = currentKey;
            }
            runner.deliverResult(stack.getTop(), StatementResult.EMPTY);
            return true;
        }

        /** Returns false if the session's transaction, if any, consists only of the snapshot that this statement has not used. */
        private boolean hasRealTransaction() {
            boolean isOwnSnapshot = root.usesTransaction()
                    && transaction.isInFirstStatement()
                    && !transaction.isExplicit()
                    && dataStatementCount == 0
                    && !hasArgumentData;
            return transaction.hasState() && !isOwnSnapshot;
        }

        /** Always returns false, as the result of {@link #tryExecute}. */
        private boolean suspend(Continuation reason) {
            continuation = reason;
            return false;
        }

        CallResult finish(ResultSink sink) {
            boolean hasUsedData = dataStatementCount > 0 || hasEndedTransaction || hasArgumentData;
            if (isAutocommitted && !hasUsedData) {
                transaction.keepCharacteristics();
            }
            long rowCount = Math.max(0, state.getRowCount());
            sink.setUpdateResult(rowCount, rowCount, 0, "");
            if (continuation != null) {
                var next = new CallPosition(
                        stack, state.getRowCount(), Set.copyOf(standaloneKeys), position.isStepwise(), null);
                return new CallResult(resultSets, null, new CallResult.Suspension(continuation, next), hasUsedData);
            }
            Frame frame = stack.getTop();
            Condition error = findFinalError();
            frame.getInterpreter().getConditions().stream()
                    .takeWhile(condition -> !condition.equals(error))
                    .forEach(root::addCondition);
            if (error == null) {
                returnOutParameters(frame);
            }
            return new CallResult(resultSets, error == null ? null : new ProgramException(error), null, hasUsedData);
        }

        /** After success or another error, the client would assume that its transaction still has the earlier writes. */
        private @Nullable Condition findFinalError() {
            Condition error = stack.getTop().getInterpreter().findError();
            Condition unresolved = stack.findUnresolvedError();
            return unresolved == null || (error != null && error.number() == unresolved.number()) ? error : unresolved;
        }

        private void returnOutParameters(Frame frame) {
            List<ResultColumn> columns = new ArrayList<>(0);
            List<@Nullable Object> values = new ArrayList<>(0);
            for (CallCommand.Output output : frame.getOutputs()) {
                TypedValue value = frame.getValue(output.slot());
                if (output.argument() instanceof ExpressionNode.UserVariable(String name)) {
                    root.getSession().setUserVariable(name, value);
                } else {
                    columns.add(new ResultColumn(
                            frame.getProgram()
                                    .getBody()
                                    .variables()
                                    .get(output.slot())
                                    .name(),
                            value.type()));
                    values.add(value.value());
                }
            }
            if (!columns.isEmpty()) {
                resultSets.add(new BufferedResultSet(
                        new ResultDescription(columns), Collections.singletonList(values.toArray()), true));
            }
        }
    }

    private static boolean hasUnlockedRead(Plan plan) {
        return plan.needsLatestCommits()
                || plan.dependencies() == null
                || (!plan.changesData() && !plan.hasLockingRead())
                || (!plan.changesData() && plan.tableUses().stream().anyMatch(use -> !use.exclusive()));
    }

    /** The pipeline reads the session's settings only when a statement starts. */
    static boolean isAlwaysStandalone(Statement syntax) {
        return switch (syntax) {
            case Statement.ProgramQuery _,
                    Query _,
                    WriteStatement _,
                    Statement.Call _,
                    SessionStatement.Do _,
                    ShowStatement.ShowWarnings _ -> false;
            case SessionStatement.SetVariables _ ->
                ProgramRunner.setsVariable(syntax, name -> !"sql_mode".equals(name));
            default -> true;
        };
    }
}
