package io.blipdb.sql.session;

import static java.util.Objects.requireNonNull;

import io.blipdb.program.Condition;
import io.blipdb.program.Interpreter;
import io.blipdb.program.Request;
import io.blipdb.program.UnsupportedProgramException;
import io.blipdb.replication.ChildKeyspaces;
import io.blipdb.replication.Savepoint;
import io.blipdb.replication.StatementControl;
import io.blipdb.replication.StatementKind;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.account.AccessControl;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.ProgramException;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.executor.write.sequence.AutoIncrementSequence;
import io.blipdb.sql.executor.write.sequence.ValueClaim;
import io.blipdb.sql.parser.tree.EmbeddedStatement;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ProgramKind;
import io.blipdb.sql.parser.tree.ProgramRestrictions;
import io.blipdb.sql.parser.tree.SessionStatement;
import io.blipdb.sql.parser.tree.SetItem;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.parser.tree.VariableScope;
import io.blipdb.sql.routine.CompiledProgram;
import io.blipdb.sql.session.command.CallCommand;
import io.blipdb.sql.session.lock.TableUse;
import io.blipdb.sql.session.plan.Plan;
import io.blipdb.sql.session.plan.PlanRequest;
import io.blipdb.sql.session.program.BufferedResultSet;
import io.blipdb.sql.session.program.CallStack;
import io.blipdb.sql.session.program.Frame;
import io.blipdb.sql.session.program.ResultCollector;
import io.blipdb.sql.session.program.ResultDelivery;
import io.blipdb.sql.session.program.StatementResult;
import io.blipdb.sql.session.state.ProgramScope;
import io.blipdb.sql.session.state.SessionState;
import io.blipdb.sql.session.variable.SqlMode;
import io.blipdb.sql.session.variable.SystemVariable;
import io.blipdb.sql.type.TypedValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs the stored programs of one statement of a client, synchronously and in that statement's transaction. Their
 * effects are therefore undone, repeated and committed with it. It outlives the statement's restarts.
 */
final class ProgramRunner {
    /** Each level of functions and triggers takes up to a few kilobytes of the thread's stack. */
    private static final int MAX_INVOCATION_DEPTH = 64;

    private static final int MAX_CALL_DEPTH = 1024;

    /** More inserts than this do not fit on an event loop, and a worker waits for their ids without a restart. */
    private static final int MAX_KEPT_CLAIM_COUNT = 1024;

    private final Session session;
    private final SessionState state;
    private final ExecutionControl control;
    private final ExecutionContext root;
    private final long initialRowCount;

    /** One for each function and trigger that is running, after that of the client's CALL if there is one. */
    private final List<CallStack> stacks = new ArrayList<>(2);

    /** The statements that have called those functions and triggers. */
    private final List<ExecutionContext> invokers = new ArrayList<>(2);

    private final List<ValueClaim> claims = new ArrayList<>(0);
    private int usedClaimCount;
    private long idCountEstimate = 1;
    private boolean hasRunPrograms;
    private @Nullable CallSegment segment;
    private @Nullable StatementKind clientExpressionKind;
    private @Nullable Map<SystemVariable, @Nullable Object> initialSettings;

    ProgramRunner(Session session, ExecutionControl control, ExecutionContext root) {
        this.session = session;
        this.state = session.getState();
        this.control = control;
        this.root = root;
        initialRowCount = state.getRowCount();
    }

    ExecutionContext getRoot() {
        return root;
    }

    boolean hasRunPrograms() {
        return hasRunPrograms;
    }

    /** Precedes each execution of the client's statement. */
    void startExecution() {
        usedClaimCount = 0;
        hasRunPrograms = false;
        if (segment != null) {
            segment.startExecution();
        }
    }

    /** See {@link StatementRequest#isStepwise}. */
    boolean isStepwise() {
        return session.getRequest().isStepwise();
    }

    /** Undoes what the programs have done to system variables and to ROW_COUNT(). */
    void restoreSettings() {
        state.setRowCount(initialRowCount);
        if (initialSettings != null) {
            state.getVariables().restoreSettings(initialSettings);
            state.invalidatePlanningSettings();
        }
    }

    @Nullable
    CallSegment findSegment() {
        return segment;
    }

    CallSegment getSegment() {
        if (segment == null) {
            segment = new CallSegment(session, control, this);
        }
        return segment;
    }

    /** Precedes a wait or an effect that other sessions can observe, which a statement within a segment must not have. */
    void requireOwnStatement() {
        if (segment != null) {
            segment.separateCurrentStatement();
        }
    }

    /** Gives the same claim to the same insert of each execution, as {@link StatementContext#getValueClaim} requires. */
    ValueClaim claimValues(AutoIncrementSequence sequence, long valueCount) {
        int index = usedClaimCount++;
        if (index < claims.size() && claims.get(index).matches(sequence, valueCount)) {
            return claims.get(index);
        }
        var claim = new ValueClaim(sequence, valueCount);
        // Later claims would have lower values than this one, and ids have to ascend within a transaction.
        claims.subList(Math.min(index, claims.size()), claims.size()).clear();
        if (index < MAX_KEPT_CLAIM_COUNT) {
            claims.add(claim);
        }
        return claim;
    }

    long getIdCountEstimate() {
        return idCountEstimate;
    }

    void raiseIdCountEstimate(long idCount) {
        idCountEstimate = Math.max(idCountEstimate, idCount);
    }

    /** Returns whether a function or trigger that is running, or a procedure within one, declares a handler. */
    boolean hasHandlerInInvocation() {
        for (CallStack stack : stacks.subList(stacks.size() - invokers.size(), stacks.size())) {
            if (stack.hasHandler()) {
                return true;
            }
        }
        return false;
    }

    @Nullable
    Object callFunction(
            CompiledProgram function,
            List<TypedValue> arguments,
            @Nullable AccountName viewDefiner,
            ExecutionContext invoker) {
        if (stacks.stream()
                .anyMatch(stack -> stack.getFrames().getFirst().getProgram().equals(function))) {
            throw new SqlException(ErrorCode.SP_NO_RECURSION);
        }
        ProgramScope callerScope = state.findProgramScope();
        AccountName caller = viewDefiner != null ? viewDefiner : callerScope == null ? null : callerScope.account();
        AccessControl.checkPrivileges(session.getAccount(caller, getLatestCatalog()), function.getOwnPrivileges());
        Frame frame = enterProgram(
                function, List.of(), new Object[function.getVariableTypes().size()], caller, List.of());
        assignArguments(frame, arguments, invoker);
        runInvocation(frame, invoker);
        if (!frame.getInterpreter().hasReturned()) {
            throw new SqlException(ErrorCode.SP_NORETURNEND, function.getName().name());
        }
        frame.getInterpreter().getConditions().forEach(invoker::addCondition);
        return frame.getVariables()[function.getParameterCount()];
    }

    /** As in MySQL, the warnings of a trigger that succeeds are dropped. Returns the slots to which it has assigned NULL. */
    Set<Integer> fireTrigger(CompiledProgram trigger, @Nullable Object[] variables, ExecutionContext invoker) {
        Frame frame = enterProgram(trigger, List.of(), variables, null, List.of());
        runInvocation(frame, invoker);
        return frame.getNullAssignedSlots();
    }

    /** Returns the frame of a procedure that starts with {@code conditions} in its diagnostics area. */
    Frame enterProcedure(
            CallCommand call, List<TypedValue> arguments, List<Condition> conditions, ExecutionContext caller) {
        for (CallCommand.Output output : call.outputs()) {
            if (output.argument() instanceof ExpressionNode.LocalVariable(int slot)
                    && !stacks.isEmpty()
                    && !stacks.getLast().getTop().getProgram().isAssignable(slot)) {
                throw new SqlException(
                        ErrorCode.SP_NOT_VAR_ARG,
                        output.slot() + 1,
                        call.program().getName());
            }
        }
        checkRecursion(call.program(), stacks);
        ProgramScope callerScope = state.findProgramScope();
        Frame frame = enterProgram(
                call.program(),
                call.outputs(),
                new Object[call.program().getVariableTypes().size()],
                callerScope == null ? null : callerScope.account(),
                conditions);
        assignArguments(frame, arguments, caller);
        return frame;
    }

    void checkRecursion(CompiledProgram procedure, List<CallStack> activeStacks) {
        int depth = 0;
        int activationCount = 0;
        for (CallStack stack : activeStacks) {
            for (Frame frame : stack.getFrames()) {
                depth++;
                activationCount += frame.getProgram().equals(procedure) ? 1 : 0;
            }
        }
        long maxRecursionDepth =
                activationCount == 0 ? 0 : state.getVariables().getInteger(SystemVariable.MAX_SP_RECURSION_DEPTH);
        if (activationCount > maxRecursionDepth) {
            throw new SqlException(
                    ErrorCode.SP_RECURSION_LIMIT,
                    maxRecursionDepth,
                    procedure.getName().name());
        }
        if (depth >= MAX_CALL_DEPTH) {
            throw new SqlException(ErrorCode.STACK_OVERRUN_NEED_MORE, MAX_CALL_DEPTH);
        }
    }

    /** Runs {@code action} with {@code stack} as the innermost one, and then returns to the caller's scope. */
    void runOnStack(CallStack stack, Runnable action) {
        ProgramScope callerScope = state.findProgramScope();
        stacks.add(stack);
        try {
            action.run();
        } finally {
            stacks.removeLast();
            state.setProgramScope(callerScope);
        }
    }

    /** Runs {@code stack} up to its next statement, and enters the scope of that. Returns null if it has finished. */
    @Nullable
    Request<EmbeddedStatement> findNextRequest(CallStack stack) {
        while (!stack.isFinished()) {
            root.countKeyedRow();
            Frame frame = stack.getTop();
            state.setProgramScope(frame.getScope());
            if (frame.getInterpreter().isFinished()) {
                returnToCaller(stack);
                continue;
            }
            try {
                Request<EmbeddedStatement> request = frame.getInterpreter().advance();
                if (request != null) {
                    return request;
                }
            } catch (UnsupportedProgramException refusal) {
                throw SqlException.unsupported(requireNonNull(refusal.getMessage()));
            }
            state.setRowCount(frame.getInterpreter().getRowCount());
        }
        return null;
    }

    /** Returns the plan of {@code statement}, which belongs to the program of {@code frame}. */
    Plan planStatement(EmbeddedStatement statement, Frame frame) {
        if (!root.usesTransaction()) {
            return planInCatalog(statement, frame, getLatestCatalog());
        }
        Catalog catalog = session.getEngine().getLocalCatalog().getAtSnapshot(root.getTransaction());
        try {
            return planInCatalog(statement, frame, catalog);
        } catch (SqlException error) {
            Catalog latest = getLatestCatalog();
            if (latest.getVersion() <= catalog.getVersion()) {
                throw error;
            }
            // If the statement is valid in the latest catalog, an unknown table or column would be a misleading answer.
            var _ = planInCatalog(statement, frame, latest);
            throw new SqlException(ErrorCode.TABLE_DEF_CHANGED).withCause(error);
        }
    }

    private Plan planInCatalog(EmbeddedStatement statement, Frame frame, Catalog catalog) {
        return session.getEngine()
                .getPlanCache()
                .getEmbeddedPlan(
                        frame.getPlanKey(statement),
                        requireNonNull(statement.syntax()),
                        frame.getVariableTypes(),
                        new PlanRequest(
                                catalog, state, session.getAccount(catalog), control.canBlock(), System.nanoTime()));
    }

    /**
     * Executes the statement of {@code request} for the top frame of {@code stack}. As in MySQL, one that fails is undone by itself,
     * except within a function or trigger.
     *
     * @param plan null if it has not been planned yet
     */
    void executeRequest(CallStack stack, Request<EmbeddedStatement> request, @Nullable Plan plan) {
        Frame frame = stack.getTop();
        NestedContext context = createContext(frame);
        EmbeddedStatement statement = request.statement();
        Transaction transaction = root.usesTransaction() ? root.getTransaction() : null;
        Savepoint savepoint = transaction == null || !invokers.isEmpty() ? null : transaction.createSavepoint();
        StatementResult result = statement.syntax() == null
                ? StatementResult.EMPTY
                : executeStatement(statement, plan, frame, context, transaction);
        Frame callee = context.findCallee();
        if (callee != null && result.error() == null) {
            stack.pushFrame(callee);
        } else if (!new ResultDelivery(frame, context, root.getMemoryAccount()).deliverResult(request, result)
                && savepoint != null) {
            root.getTransaction().rollbackTo(savepoint);
        }
    }

    void deliverResult(Frame frame, StatementResult result) {
        state.setProgramScope(frame.getScope());
        new ResultDelivery(frame, createContext(frame), root.getMemoryAccount())
                .deliverResult(requireNonNull(frame.getInterpreter().advance()), result);
    }

    private StatementResult executeStatement(
            EmbeddedStatement statement,
            @Nullable Plan knownPlan,
            Frame frame,
            NestedContext context,
            @Nullable Transaction transaction) {
        Plan plan = knownPlan;
        ResultCollector collector = null;
        try {
            if (!invokers.isEmpty()) {
                checkNesting(requireNonNull(statement.syntax()), frame);
            }
            plan = plan != null ? plan : planStatement(statement, frame);
            checkInvokerTables(plan);
            boolean isForClient = statement.usage() == EmbeddedStatement.Usage.STATEMENT && plan.hasResultSet();
            collector = new ResultCollector(
                    plan.description().getColumns().size(),
                    statement.usage(),
                    isForClient ? getSegment()::chargeResultBytes : context.getMemoryAccount()::reserve);
            executePlan(plan, frame, context, transaction, collector);
            if (isForClient) {
                getSegment().addResultSet(new BufferedResultSet(plan.description(), collector.getRows(), false), frame);
            }
            return new StatementResult(
                    plan.description().getColumns(),
                    collector.getRows(),
                    context.takeConditions(List.of()),
                    null,
                    isForClient ? -1 : collector.getRowCount(session.getClient().countsFoundRows()));
        } catch (SqlException failure) {
            Condition error = context.toHandledCondition(failure);
            return new StatementResult(
                    plan == null ? List.of() : plan.description().getColumns(),
                    collector != null && failure.getCode() == ErrorCode.TOO_MANY_ROWS ? collector.getRows() : List.of(),
                    context.takeConditions(List.of()),
                    error,
                    -1);
        }
    }

    private void executePlan(
            Plan plan, Frame frame, NestedContext context, @Nullable Transaction transaction, ResultSink sink) {
        boolean setsSqlMode = setsVariable(plan.syntax(), "sql_mode"::equals);
        if (initialSettings == null && setsVariable(plan.syntax(), _ -> true)) {
            initialSettings = state.getVariables().copySettings();
        }
        SqlMode sessionMode = state.getVariables().getSqlMode();
        if (transaction != null
                && root.getPlan().changesData()
                && (!invokers.isEmpty() || state.getTransaction().isAutocommitted())) {
            // The client's statement certifies only the definitions that it names itself.
            plan.descriptorKeys().forEach(transaction::requireUnchanged);
        }
        Runnable execution = () ->
                context.executePlan(plan, frame.getVariables(), plan.usesTransaction() ? transaction : null, sink);
        if (transaction != null && !invokers.isEmpty()) {
            executeForInvoker(plan, transaction.getStatementControl(), execution);
        } else {
            execution.run();
        }
        if (setsSqlMode) {
            // As in MySQL, the new mode lasts until the program ends.
            frame.setScope(frame.getScope().withSqlMode(state.getVariables().getSqlMode()));
            state.getVariables().setValue(SystemVariable.SQL_MODE, sessionMode);
        }
    }

    /** A statement of a trigger or function sets its own foreign keys in the lock policy, and its invoker continues afterwards. */
    private void executeForInvoker(Plan plan, StatementControl statementControl, Runnable execution) {
        statementControl.recordProgramExecution();
        ChildKeyspaces invokerChildren = statementControl.getLockPolicy().children();
        try {
            if (isInClientExpression()) {
                executeInClientExpression(plan, statementControl, execution);
            } else {
                execution.run();
            }
        } finally {
            if (invokerChildren != null) {
                statementControl.updateLockPolicy(policy -> policy.withChildren(
                        CombinedChildKeyspaces.combineKeyspaces(invokerChildren, policy.children())));
            }
        }
    }

    /** Returns whether a function is running for a client's SET or DO that reads the latest rows and cannot write. */
    private boolean isInClientExpression() {
        Plan rootPlan = root.getPlan();
        return !rootPlan.changesData()
                && !rootPlan.isCall()
                && session.getRequest().findCallStep() == null
                && !state.getTransaction().isAutocommitted()
                && rootPlan.needsCurrentReads(
                        state.getTransaction().getCharacteristics().isolationLevel());
    }

    /**
     * As in InnoDB, a SELECT statement reads its own tables at the snapshot. Any other statement reads like the client's expression,
     * also in a function that such a SELECT calls.
     */
    private void executeInClientExpression(Plan plan, StatementControl statementControl, Runnable execution) {
        StatementKind invokerKind = statementControl.getLockPolicy().kind();
        if (invokers.size() == 1) {
            clientExpressionKind = invokerKind;
        }
        StatementKind kind = plan.isPlainProgramSelect() ? StatementKind.QUERY : requireNonNull(clientExpressionKind);
        statementControl.updateLockPolicy(policy -> policy.withKind(kind));
        try {
            execution.run();
        } finally {
            statementControl.updateLockPolicy(policy -> policy.withKind(invokerKind));
        }
    }

    /** Returns whether {@code syntax} assigns a setting of the session whose name, or null for SET NAMES, passes {@code nameFilter}. */
    static boolean setsVariable(Statement syntax, Predicate<@Nullable String> nameFilter) {
        return syntax instanceof SessionStatement.SetVariables(List<SetItem> items)
                && !(items.getFirst() instanceof SetItem.SetUserVariable)
                && nameFilter.test(
                        items.getFirst() instanceof SetItem.SetSystemVariable set
                                        && set.scope() != VariableScope.GLOBAL
                                        && set.scope() != VariableScope.PERSIST
                                ? set.name()
                                : null);
    }

    /** A function or trigger was checked when it was created, but not the procedures that it calls. */
    private void checkNesting(Statement syntax, Frame frame) {
        if (frame.getProgram().getKind() == ProgramKind.PROCEDURE) {
            SqlException error = ProgramRestrictions.findNestingError(
                    syntax, stacks.getLast().getFrames().getFirst().getProgram().getKind());
            if (error != null) {
                throw error;
            }
        }
    }

    /** The statements that wait for a function or trigger have read their tables already, or are reading them. */
    private void checkInvokerTables(Plan plan) {
        for (int index = 0; index < invokers.size(); index++) {
            for (TableUse use : plan.tableUses()) {
                if (use.exclusive()
                        && !use.isCascade()
                        && invokers.get(index).getPlan().tableUses().stream()
                                .anyMatch(other ->
                                        !other.isCascade() && other.table().equals(use.table()))) {
                    throw new SqlException(
                            ErrorCode.CANT_UPDATE_USED_TABLE_IN_SF_OR_TRG,
                            use.table().name());
                }
            }
        }
    }

    private void returnToCaller(CallStack stack) {
        Frame caller = stack.getFrames().get(stack.getFrames().size() - 2);
        state.setProgramScope(caller.getScope());
        NestedContext context = createContext(caller);
        StatementResult result = stack.popFrame(context, root.getMemoryAccount());
        new ResultDelivery(caller, context, root.getMemoryAccount())
                .deliverResult(requireNonNull(caller.getInterpreter().advance()), result);
    }

    /** Runs a function or trigger. As in MySQL, it leaves the session's last id and FOUND_ROWS() as they were. */
    private void runInvocation(Frame frame, ExecutionContext invoker) {
        if (invokers.size() == MAX_INVOCATION_DEPTH) {
            throw new SqlException(ErrorCode.STACK_OVERRUN_NEED_MORE, MAX_INVOCATION_DEPTH);
        }
        long lastInsertId = state.getVariables().getLastInsertId();
        long foundRowCount = state.getFoundRowCount();
        var stack = new CallStack(frame);
        hasRunPrograms = true;
        invokers.add(invoker);
        try {
            runOnStack(stack, () -> {
                for (var request = findNextRequest(stack); request != null; request = findNextRequest(stack)) {
                    executeRequest(stack, request, null);
                }
            });
        } finally {
            invokers.removeLast();
            root.getMemoryAccount().release(stack.getSizeBytes());
            if (state.getVariables().getLastInsertId() != lastInsertId) {
                state.getVariables().setValue(SystemVariable.LAST_INSERT_ID, lastInsertId);
            }

            state.setFoundRowCount(foundRowCount);
        }
        Condition error = frame.getInterpreter().findError();
        if (error != null) {
            frame.getInterpreter().getConditions().stream()
                    .takeWhile(condition -> !condition.equals(error))
                    .forEach(invoker::addCondition);
            throw new ProgramException(error);
        }
    }

    private Frame enterProgram(
            CompiledProgram program,
            List<CallCommand.Output> outputs,
            @Nullable Object[] variables,
            @Nullable AccountName caller,
            List<Condition> conditions) {
        AccountName definer = program.findDefiner();
        if (definer != null) {
            Catalog catalog = getLatestCatalog();
            if (catalog.getAccounts().findAccount(definer) == null) {
                throw new SqlException(ErrorCode.NO_SUCH_USER, definer.user(), definer.host());
            }
            AccessControl.checkPrivileges(session.getAccount(definer, catalog), program.getOwnPrivileges());
        }
        return new Frame(
                program,
                outputs,
                variables,
                ProgramScope.enterProgram(program, caller, state.findProgramScope()),
                new Interpreter<>(program.getBody().program(), conditions, state.getRowCount()));
    }

    private void assignArguments(Frame frame, List<TypedValue> arguments, ExecutionContext caller) {
        for (int slot = 0; slot < arguments.size(); slot++) {
            frame.assignVariable(slot, arguments.get(slot), caller, root.getMemoryAccount());
        }
    }

    private NestedContext createContext(Frame frame) {
        return new NestedContext(session, control, this, frame, invokers.isEmpty() ? null : invokers.getLast());
    }

    private Catalog getLatestCatalog() {
        return session.getEngine().getLocalCatalog().getLatest(control.canBlock());
    }
}
