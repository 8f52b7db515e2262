package io.blipdb.sql.session.program;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import io.blipdb.program.Interpreter;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.MemoryAccount;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.parser.tree.AssignmentTarget;
import io.blipdb.sql.parser.tree.EmbeddedStatement;
import io.blipdb.sql.parser.tree.ProgramVariable;
import io.blipdb.sql.routine.CompiledProgram;
import io.blipdb.sql.session.command.CallCommand;
import io.blipdb.sql.session.state.ProgramScope;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypedValue;
import io.blipdb.sql.type.Values;
import io.blipdb.sql.type.convert.ColumnAssigner;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One invocation of a stored program: its variables, its position, and the settings and account that it runs with. */
public final class Frame {
    private final CompiledProgram program;
    private final List<CallCommand.Output> outputs;
    private final @Nullable Object[] variables;
    private final Interpreter<EmbeddedStatement> interpreter;

    /** The size of the latest rows of each cursor, by the index of its query. */
    private ImmutableMap<Integer, Long> cursorBytes = ImmutableMap.of();

    /** The operand of a CASE has the type of its latest value. */
    private List<SqlType> variableTypes;

    private ImmutableSet<Integer> nullAssignedSlots = ImmutableSet.of();
    private ProgramScope scope;
    private long sizeBytes;

    public Frame(
            CompiledProgram program,
            List<CallCommand.Output> outputs,
            @Nullable Object[] variables,
            ProgramScope scope,
            Interpreter<EmbeddedStatement> interpreter) {
        this.program = program;
        this.outputs = outputs;
        this.variables = variables;
        this.scope = scope;
        this.interpreter = interpreter;
        variableTypes = program.getVariableTypes();
    }

    Frame copy() {
        Frame copy = new Frame(program, outputs, variables.clone(), scope, interpreter.copy());
        copy.cursorBytes = cursorBytes;
        copy.variableTypes = variableTypes;
        copy.sizeBytes = sizeBytes;
        return copy;
    }

    public CompiledProgram getProgram() {
        return program;
    }

    public List<CallCommand.Output> getOutputs() {
        return outputs;
    }

    /** Returns the values by slot, which are the parameters of the program's statements. */
    public @Nullable Object[] getVariables() {
        return variables;
    }

    public Interpreter<EmbeddedStatement> getInterpreter() {
        return interpreter;
    }

    public ProgramScope getScope() {
        return scope;
    }

    public void setScope(ProgramScope newScope) {
        scope = newScope;
    }

    /** Returns what this frame has reserved for its variables and cursors. */
    public long getSizeBytes() {
        return sizeBytes;
    }

    public List<SqlType> getVariableTypes() {
        return variableTypes;
    }

    /** Returns text that identifies {@code statement}, with the type of any CASE operand that it compares, in a cache of plans. */
    public String getPlanKey(EmbeddedStatement statement) {
        return statement.usage() == EmbeddedStatement.Usage.BRANCH
                        && !statement.targets().isEmpty()
                ? program.getPlanKey(statement) + "\0"
                        + variableTypes.get(
                                ((AssignmentTarget.Local) statement.targets().getFirst()).slot())
                : program.getPlanKey(statement);
    }

    /** Returns the columns of NEW to which a trigger has assigned NULL. */
    public Set<Integer> getNullAssignedSlots() {
        return nullAssignedSlots;
    }

    public TypedValue getValue(int slot) {
        return new TypedValue(program.getVariableTypes().get(slot), variables[slot]);
    }

    /** Converts {@code value} as for a column, strictly if the SQL mode is. As in MySQL, a failure leaves NULL. */
    public void assignVariable(int slot, TypedValue value, StatementContext context, MemoryAccount memory) {
        ProgramVariable.Role role = program.getBody().variables().get(slot).role();
        if (role == ProgramVariable.Role.CASE_OPERAND) {
            assignOperand(slot, value);
            return;
        }
        ColumnAssigner assigner = program.getAssigner(slot);
        Object previous = variables[slot];
        variables[slot] = null;
        if (role == ProgramVariable.Role.NEW && value.value() == null) {
            nullAssignedSlots = ImmutableSet.<Integer>builder()
                    .addAll(nullAssignedSlots)
                    .add(slot)
                    .build();
        }
        if (value.value() != null) {
            variables[slot] = context.callStrictly(() -> assigner.assign(value.value(), value.type(), 1, context));
        }
        if (!(variables[slot] instanceof Long && previous instanceof Long)
                && program.getBody().variables().get(slot).type() != null) {
            long valueBytes = Values.estimateSizeBytes(variables[slot]);
            try {
                resize(valueBytes - Values.estimateSizeBytes(previous), memory);
            } catch (SqlException refusal) {
                variables[slot] = null;
                resize(Values.estimateSizeBytes(null) - valueBytes, memory);
                throw refusal;
            }
        }
    }

    private void assignOperand(int slot, TypedValue value) {
        variables[slot] = value.value();
        if (!value.type().equals(variableTypes.get(slot))) {
            variableTypes = new ArrayList<>(variableTypes);
            variableTypes.set(slot, value.type());
        }
    }

    /** Replaces the charge for the rows of the cursor whose query is {@code query}. */
    void chargeCursor(EmbeddedStatement query, long rowBytes, MemoryAccount memory) {
        long previousBytes = cursorBytes.getOrDefault(query.index(), 0L);
        cursorBytes = ImmutableMap.<Integer, Long>builder()
                .putAll(cursorBytes)
                .put(query.index(), rowBytes)
                .buildKeepingLast();
        try {
            resize(rowBytes - previousBytes, memory);
        } catch (SqlException refusal) {
            chargeCursor(query, 0, memory);
            throw refusal;
        }
    }

    private void resize(long growthBytes, MemoryAccount memory) {
        long chargedBytes = Math.max(growthBytes, -sizeBytes);
        sizeBytes += chargedBytes;
        if (chargedBytes > 0) {
            memory.reserve(chargedBytes);
        } else if (chargedBytes < 0) {
            memory.release(-chargedBytes);
        }
    }
}
