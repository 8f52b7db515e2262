package io.blipdb.program;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One invocation of a {@link Program}. It never executes SQL itself: its caller alternates between {@link #advance} and
 * {@link #completeRequest}, on any thread and with any wait in between, and may go back to a {@link #copy}.
 */
public final class Interpreter<S> {
    private record OpenCursor(List<?> rows, int position) {}

    /** A handler whose body is running, with the diagnostics area that GET STACKED DIAGNOSTICS reads. */
    private record ActiveHandler(
            Handler handler,
            Condition condition,
            boolean needsResolution,
            List<Condition> conditions,
            long rowCount,
            int raiseIndex,
            int resumeIndex) {}

    private final Program<S> program;
    private final @Nullable OpenCursor[] cursors;
    private ImmutableList<ActiveHandler> activeHandlers = ImmutableList.of();
    private ImmutableList<Optional<String>> operands = ImmutableList.of();
    /** MySQL keeps the cursors of the inner blocks that an EXIT handler leaves, and uses them in place of those that are declared later. */
    private ImmutableSet<Integer> abandonedCursors = ImmutableSet.of();

    /** The cursors for which MySQL would use another one. */
    private ImmutableSet<Integer> shadowedCursors = ImmutableSet.of();

    private List<Condition> conditions;
    private long rowCount;
    private int index;
    private boolean hasReturned;
    private @Nullable Condition error;
    private boolean errorNeedsResolution;
    private @Nullable Condition unresolvedError;

    /** Starts {@code program} with {@code conditions} and {@code rowCount} in its diagnostics area. */
    public Interpreter(Program<S> program, List<Condition> conditions, long rowCount) {
        this.program = program;
        this.cursors = new OpenCursor[program.getCursorCount()];
        this.conditions = conditions;
        this.rowCount = rowCount;
    }

    public Interpreter<S> copy() {
        Interpreter<S> copy = new Interpreter<>(program, conditions, rowCount);
        System.arraycopy(cursors, 0, copy.cursors, 0, cursors.length);
        copy.activeHandlers = activeHandlers;
        copy.operands = operands;
        copy.abandonedCursors = abandonedCursors;
        copy.shadowedCursors = shadowedCursors;
        copy.index = index;
        copy.hasReturned = hasReturned;
        copy.error = error;
        copy.errorNeedsResolution = errorNeedsResolution;
        copy.unresolvedError = unresolvedError;
        return copy;
    }

    public boolean isFinished() {
        return index == program.getLength();
    }

    /** Returns the value of ROW_COUNT(). */
    public long getRowCount() {
        return rowCount;
    }

    public boolean hasReturned() {
        return hasReturned;
    }

    /** Returns the error that has ended the program because no handler applied. */
    public @Nullable Condition findError() {
        return error;
    }

    /** Returns {@link Outcome#needsResolution} for the result of {@link #findError}. */
    public boolean errorNeedsResolution() {
        return errorNeedsResolution;
    }

    /** Returns an error with {@link Outcome#needsResolution} that was last taken by a handler which does not name it. */
    public @Nullable Condition findUnresolvedError() {
        return unresolvedError;
    }

    public void setUnresolvedError(@Nullable Condition newError) {
        unresolvedError = newError;
    }

    /** Passes on everything that the rest of the invocation depends on, as numbers, text and the values of cursors. */
    public void describeState(Consumer<@Nullable Object> consumer) {
        consumer.accept((long) index);
        consumer.accept(rowCount);
        for (OpenCursor cursor : cursors) {
            consumer.accept(cursor == null ? -1L : (long) cursor.rows().size() - cursor.position());
            if (cursor != null) {
                cursor.rows()
                        .subList(cursor.position(), cursor.rows().size())
                        .forEach(row -> ((List<?>) row).forEach(consumer));
            }
        }
        operands.forEach(operand -> consumer.accept(operand.orElse(null)));
        consumer.accept(abandonedCursors.toString() + shadowedCursors);
        for (ActiveHandler active : activeHandlers) {
            consumer.accept(
                    active.handler().body().getIndex() + " " + active.raiseIndex() + " " + active.resumeIndex());
            consumer.accept(active.rowCount());
            active.conditions().forEach(condition -> describeCondition(condition, consumer));
        }
        conditions.forEach(condition -> describeCondition(condition, consumer));
        if (unresolvedError != null) {
            describeCondition(unresolvedError, consumer);
        }
    }

    private static void describeCondition(Condition condition, Consumer<@Nullable Object> consumer) {
        consumer.accept(condition.level().name());
        for (ConditionItem item : ConditionItem.values()) {
            consumer.accept(condition.getItem(item));
        }
    }

    /** Returns the current diagnostics area. */
    public List<Condition> getConditions() {
        return conditions;
    }

    /**
     * Executes the current instruction and returns null, unless it needs SQL. It then returns that request and changes
     * nothing. One instruction for each call lets the caller interrupt any loop.
     */
    public @Nullable Request<S> advance() {
        switch (program.getInstruction(index)) {
            case Instruction.Execute<S>(S statement) -> {
                return new Request<>(statement, List.of());
            }
            case Instruction.Return<S>(S statement) -> {
                return new Request<>(statement, List.of());
            }
            case Instruction.Branch<S> branch -> {
                return new Request<>(branch.selector(), List.of());
            }
            case Instruction.EvaluateOperand<S> operand -> {
                return new Request<>(operand.statement(), List.of());
            }
            case Instruction.PushOperand<S> push -> {
                return new Request<>(push.expression(), List.of());
            }
            case Instruction.OpenCursor<S> open -> {
                return requestOpening(open);
            }
            case Instruction.FetchRow<S> fetch -> {
                return requestFetch(fetch);
            }
            case Instruction.ReadStatementItems<S> read -> {
                return requestStatementItems(read);
            }
            case Instruction.ReadConditionItems<S> read -> {
                return requestConditionItems(read);
            }
            case Instruction.Jump<S>(Label target) -> index = target.getIndex();
            case Instruction.Fail<S>(ProgramError failure) -> raiseError(failure);
            case Instruction.ResetCursor<S>(int cursorIndex) -> declareCursor(cursorIndex);
            case Instruction.CloseCursor<S>(int cursorIndex) -> closeCursor(cursorIndex);
            case Instruction.EndHandler<S> _ -> endHandler();
            case Instruction.Signal<S> signal -> raiseSignal(signal);
        }
        return null;
    }

    /** Continues after the request that {@link #advance} has returned. */
    public void completeRequest(Outcome outcome) {
        Instruction<S> instruction = program.getInstruction(index);
        int nextIndex = index + 1;
        if (instruction instanceof Instruction.FetchRow<S> fetch) {
            // The row is consumed even if its values cannot be assigned.
            skipRow(fetch.cursorIndex());
        }
        if (outcome.error() != null) {
            operands = ImmutableList.of();
            rowCount = outcome.rowCount();
            raiseFailure(
                    outcome.conditions(),
                    outcome.error(),
                    outcome.needsResolution(),
                    switch (instruction) {
                        case Instruction.Branch<S> branch -> branch.end().getIndex();
                        case Instruction.EvaluateOperand<S> operand ->
                            operand.end().getIndex();
                        case Instruction.PushOperand<S> push -> push.end().getIndex();
                        default -> nextIndex;
                    });
            return;
        }
        List<?> values = outcome.values();
        switch (instruction) {
            case Instruction.PushOperand<S> _ -> {
                operands =
                        append(operands, values.isEmpty() ? Optional.empty() : Optional.of((String) values.getFirst()));
                index++;
                return;
            }
            case Instruction.ReadStatementItems<S> _, Instruction.ReadConditionItems<S> _ -> {
                operands = ImmutableList.of();
                index++;
                return;
            }
            case Instruction.Branch<S> branch -> {
                // As in MySQL, a handler for a warning of the condition continues after the whole statement.
                if (activateWarningHandler(outcome.conditions(), branch.end().getIndex())) {
                    return;
                }
                nextIndex = branch.targets().get((Integer) values.getFirst()).getIndex();
            }
            case Instruction.EvaluateOperand<S> operand -> {
                if (activateWarningHandler(outcome.conditions(), operand.end().getIndex())) {
                    return;
                }
            }
            case Instruction.Return<S> _ -> {
                hasReturned = true;
                nextIndex = program.getLength();
            }
            case Instruction.OpenCursor<S> open -> cursors[open.cursorIndex()] = new OpenCursor(values, 0);

            default -> {}
        }
        rowCount = outcome.rowCount();
        raiseConditions(outcome.conditions(), null, nextIndex);
    }

    private void declareCursor(int cursorIndex) {
        if (abandonedCursors.isEmpty()) {
            cursors[cursorIndex] = null;
        } else if (!abandonedCursors.equals(Set.of(cursorIndex))) {
            shadowedCursors = addElement(shadowedCursors, cursorIndex);
        }
        index++;
    }

    private @Nullable Request<S> requestOpening(Instruction.OpenCursor<S> open) {
        if (shadowedCursors.contains(open.cursorIndex())) {
            throw new UnsupportedProgramException(
                    "opening a cursor after an EXIT handler has left an inner block with another one; declare the handler in that block");
        }
        return cursors[open.cursorIndex()] == null
                ? new Request<>(open.query(), List.of())
                : raiseError(ProgramError.CURSOR_ALREADY_OPEN);
    }

    private @Nullable Request<S> requestFetch(Instruction.FetchRow<S> fetch) {
        OpenCursor cursor = cursors[fetch.cursorIndex()];
        if (cursor == null) {
            return raiseError(ProgramError.CURSOR_NOT_OPEN);
        }
        if (cursor.position() == cursor.rows().size()) {
            return raiseError(ProgramError.NO_DATA);
        }
        List<?> row = (List<?>) cursor.rows().get(cursor.position());
        return row.size() == fetch.targetCount()
                ? new Request<>(fetch.store(), row)
                : raiseError(ProgramError.WRONG_FETCH_COUNT);
    }

    private void skipRow(int cursorIndex) {
        OpenCursor cursor = requireNonNull(cursors[cursorIndex]);
        cursors[cursorIndex] = new OpenCursor(cursor.rows(), cursor.position() + 1);
    }

    private void closeCursor(int cursorIndex) {
        if (cursors[cursorIndex] == null) {
            raiseError(ProgramError.CURSOR_NOT_OPEN);
        } else {
            cursors[cursorIndex] = null;
            raiseConditions(List.of(), null, index + 1);
        }
    }

    private @Nullable Request<S> requestStatementItems(Instruction.ReadStatementItems<S> read) {
        if (read.isStacked() && activeHandlers.isEmpty()) {
            return raiseError(ProgramError.STACKED_WITHOUT_HANDLER);
        }
        long conditionCount = getArea(read.isStacked()).size();
        long areaRowCount = read.isStacked() ? activeHandlers.getLast().rowCount() : rowCount;
        return new Request<>(
                read.store(),
                read.countsConditions().stream()
                        .map(isNumber -> isNumber ? conditionCount : areaRowCount)
                        .toList());
    }

    /** An invalid position is added to the diagnostics area, but does not fail the statement. */
    private @Nullable Request<S> requestConditionItems(Instruction.ReadConditionItems<S> read) {
        if (read.isStacked() && activeHandlers.isEmpty()) {
            return raiseError(ProgramError.STACKED_WITHOUT_HANDLER);
        }
        List<Condition> area = getArea(read.isStacked());
        long position = operands.getFirst().map(Signals::parseNumber).orElse(0L);
        if (position < 1 || position > area.size()) {
            operands = ImmutableList.of();
            conditions = append(conditions, ProgramError.INVALID_CONDITION_INDEX.createCondition());
            index++;
            return null;
        }
        return new Request<>(
                read.store(),
                read.items().stream().map(area.get((int) position - 1)::getItem).toList());
    }

    private List<Condition> getArea(boolean isStacked) {
        return isStacked ? activeHandlers.getLast().conditions() : conditions;
    }

    private void raiseSignal(Instruction.Signal<S> signal) {
        if (signal.isResignal() && activeHandlers.isEmpty()) {
            raiseError(ProgramError.RESIGNAL_WITHOUT_HANDLER);
            return;
        }
        ActiveHandler active = signal.isResignal() ? activeHandlers.getLast() : null;
        Condition condition = Signals.createCondition(signal, active == null ? null : active.condition(), operands);
        operands = ImmutableList.of();
        List<Condition> area = new ArrayList<>(active == null ? List.of() : active.conditions());
        if (active != null && signal.sqlState() == null) {
            area.remove(active.condition());
        }
        // The copies count as raised by the handler, so they outlast it.
        area.replaceAll(Condition::copy);
        area.add(condition.copy());
        condition = area.getLast();
        boolean isError = condition.level() == Condition.Level.ERROR;
        if (isError) {
            rowCount = -1;
        } else if (!signal.isResignal()) {
            rowCount = 0;
        }
        if (isError
                && active != null
                && active.needsResolution()
                && active.condition().number() == condition.number()) {
            raiseFailure(area, condition, true, index + 1);
        } else {
            raiseConditions(area, isError ? condition : null, index + 1);
        }
    }

    /** Always returns null, as the result of {@link #advance}. */
    private @Nullable Request<S> raiseError(ProgramError failure) {
        Condition condition = failure.createCondition();
        operands = ImmutableList.of();
        rowCount = -1;
        raiseConditions(List.of(condition), condition, index + 1);
        return null;
    }

    /** Replaces the diagnostics area, and continues in a handler, at {@code nextIndex}, or not at all. */
    private void raiseConditions(List<Condition> raised, @Nullable Condition raisedError, int nextIndex) {
        conditions = raised;
        if (raisedError != null) {
            raiseFailure(raised, raisedError, false, nextIndex);
        } else if (hasReturned || !activateWarningHandler(raised, nextIndex)) {
            index = nextIndex;
        }
    }

    private void raiseFailure(List<Condition> raised, Condition raisedError, boolean needsResolution, int nextIndex) {
        conditions = raised;
        // The error can leave the active handlers before their end.
        activeHandlers.forEach(this::restoreUnresolvedError);
        if (!activateHandler(raisedError, raised, needsResolution, nextIndex)) {
            error = raisedError;
            errorNeedsResolution = needsResolution;
            index = program.getLength();
        }
    }

    /** As in MySQL, the last of several warnings that has a handler decides. */
    private boolean activateWarningHandler(List<Condition> raised, int resumeIndex) {
        for (int position = raised.size() - 1; position >= 0; position--) {
            Condition condition = raised.get(position);
            if (condition.level() != Condition.Level.ERROR
                    && program.getHandlerScope(index).findHandler(condition) != null) {
                return activateHandler(condition, raised, false, resumeIndex);
            }
        }
        return false;
    }

    private boolean activateHandler(
            Condition condition, List<Condition> raised, boolean needsResolution, int resumeIndex) {
        Handler handler = program.getHandlerScope(index).findHandler(condition);
        if (handler == null || program.getHandlerScope(index).isPending(handler)) {
            return false;
        }
        conditions = raised;
        if (needsResolution) {
            unresolvedError = handler.namesCondition(condition) ? null : condition;
        }
        activeHandlers = append(
                activeHandlers,
                new ActiveHandler(handler, condition, needsResolution, raised, rowCount, index, resumeIndex));
        index = handler.body().getIndex();
        return true;
    }

    /** Even after a CONTINUE handler's ROLLBACK, the statements that follow were written for the lost transaction. */
    private void restoreUnresolvedError(ActiveHandler active) {
        Handler handler = active.handler();
        if (active.needsResolution() && !handler.exitsBlock() && !handler.namesCondition(active.condition())) {
            unresolvedError = active.condition();
        }
    }

    /** The handled conditions leave the diagnostics area. EXIT also ends the handlers that were active in its block. */
    private void endHandler() {
        ActiveHandler ended = activeHandlers.getLast();
        Handler handler = ended.handler();
        int remainingCount = activeHandlers.size() - 1;
        while (handler.exitsBlock()
                && remainingCount > 0
                && activeHandlers.get(remainingCount - 1).handler().isWithinBlockOf(handler)) {
            remainingCount--;
        }
        List<ActiveHandler> endedHandlers = activeHandlers.subList(remainingCount, activeHandlers.size());
        endedHandlers.forEach(this::restoreUnresolvedError);
        if (handler.exitsBlock()) {
            endedHandlers.forEach(active -> abandonCursors(handler.block(), active.raiseIndex()));
        }
        activeHandlers = activeHandlers.subList(0, remainingCount);
        conditions = conditions.stream()
                .filter(condition -> ended.conditions().stream().noneMatch(handled -> isSame(handled, condition)))
                .toList();
        index = handler.exitsBlock() ? handler.block().end().getIndex() : ended.resumeIndex();
    }

    private void abandonCursors(Program.Span exitedBlock, int raiseIndex) {
        for (int cursorIndex = 0; cursorIndex < cursors.length; cursorIndex++) {
            Program.Span block = program.getCursorBlock(cursorIndex);
            if (block.containsIndex(raiseIndex)
                    && block.start().getIndex() > exitedBlock.start().getIndex()) {
                abandonedCursors = addElement(abandonedCursors, cursorIndex);
            }
        }
    }

    private static ImmutableSet<Integer> addElement(Set<Integer> set, int element) {
        return ImmutableSet.<Integer>builder().addAll(set).add(element).build();
    }

    @SuppressWarnings("ReferenceEquality") // The handler's own statements can raise an equal condition.
    private static boolean isSame(Condition first, Condition second) {
        return first == second;
    }

    private static <T> ImmutableList<T> append(List<T> list, T element) {
        return ImmutableList.<T>builder().addAll(list).add(element).build();
    }
}
