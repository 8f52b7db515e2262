package io.blipdb.sql.session.program;

import io.blipdb.program.Condition;
import io.blipdb.program.Interpreter;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.MemoryAccount;
import io.blipdb.sql.parser.tree.EmbeddedStatement;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.session.command.CallCommand;
import io.blipdb.sql.type.TypedValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The frames of a procedure, function or trigger and of the procedures that it is calling, the outermost first. */
public final class CallStack {
    private final List<Frame> frames = new ArrayList<>(2);

    public CallStack(Frame first) {
        frames.add(first);
    }

    public CallStack copy() {
        CallStack copy = new CallStack(frames.getFirst().copy());
        frames.subList(1, frames.size()).forEach(frame -> copy.pushFrame(frame.copy()));
        return copy;
    }

    public List<Frame> getFrames() {
        return frames;
    }

    public Frame getTop() {
        return frames.getLast();
    }

    public void pushFrame(Frame frame) {
        frames.add(frame);
    }

    public boolean isFinished() {
        return frames.size() == 1 && getTop().getInterpreter().isFinished();
    }

    public boolean hasHandler() {
        for (Frame frame : frames) {
            if (frame.getProgram().getBody().program().hasHandler()) {
                return true;
            }
        }
        return false;
    }

    public boolean hasHandlerFor(Condition condition) {
        return frames.stream()
                .anyMatch(frame -> frame.getProgram().getBody().program().hasHandlerFor(condition));
    }

    /** Returns the error that has rolled back the transaction, if a handler for SQLEXCEPTION hides that from the call. */
    public @Nullable Condition findUnresolvedError() {
        for (Frame frame : frames) {
            Condition error = frame.getInterpreter().findUnresolvedError();
            if (error != null) {
                return error;
            }
        }
        return null;
    }

    public void clearUnresolvedError() {
        frames.forEach(frame -> frame.getInterpreter().setUnresolvedError(null));
    }

    public long getSizeBytes() {
        return frames.stream().mapToLong(Frame::getSizeBytes).sum();
    }

    /** Ends the finished procedure on top. Returns it as a result of the CALL below it, after assigning its OUT parameters there. */
    public StatementResult popFrame(ProgramContext context, MemoryAccount memory) {
        Frame callee = frames.removeLast();
        memory.release(callee.getSizeBytes());
        Interpreter<EmbeddedStatement> ended = callee.getInterpreter();
        if (ended.findUnresolvedError() != null) {
            getTop().getInterpreter().setUnresolvedError(ended.findUnresolvedError());
        }
        try {
            for (CallCommand.Output output :
                    ended.findError() == null ? callee.getOutputs() : List.<CallCommand.Output>of()) {
                switch (output.argument()) {
                    case ExpressionNode.LocalVariable(int slot) ->
                        getTop().assignVariable(slot, callee.getValue(output.slot()), context, memory);
                    case ExpressionNode.UserVariable(String name) ->
                        context.getSession().setUserVariable(name, callee.getValue(output.slot()));
                    default -> throw new IllegalStateException("A program's statement has a placeholder");
                }
            }
        } catch (SqlException failure) {
            Condition error = context.toHandledCondition(failure);
            return new StatementResult(List.of(), List.of(), List.of(error), error, -1);
        }
        return new StatementResult(
                List.of(),
                List.of(),
                ended.getConditions(),
                ended.findError(),
                Math.max(0, context.getState().getRowCount()),
                ended.errorNeedsResolution());
    }

    /** Passes on every value that the rest of the call depends on. */
    public void describeState(Consumer<@Nullable Object> consumer) {
        for (Frame frame : frames) {
            consumer.accept(frame.getProgram().getFingerprint());
            consumer.accept(frame.getScope().settings().sqlMode().toString());
            for (CallCommand.Output output : frame.getOutputs()) {
                consumer.accept(output.argument().toString());
            }
            Arrays.stream(frame.getVariables()).forEach(consumer);
            frame.getInterpreter()
                    .describeState(value -> consumer.accept(value instanceof TypedValue typed ? typed.value() : value));
        }
    }
}
