package io.blipdb.sql.session.program;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.program.Condition;
import io.blipdb.program.Outcome;
import io.blipdb.program.Request;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.MemoryAccount;
import io.blipdb.sql.parser.tree.AssignmentTarget;
import io.blipdb.sql.parser.tree.EmbeddedStatement;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypedValue;
import io.blipdb.sql.type.Values;
import io.blipdb.sql.type.convert.Conversions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes the result of a statement to the program that waits for it: assigns its values, and resumes the interpreter. */
public record ResultDelivery(Frame frame, ProgramContext context, MemoryAccount memory) {
    /** {@code result} has no rows if the statement is a STORE, which assigns the operands of {@code request}. Returns false if the statement or its assignment has failed. */
    @CanIgnoreReturnValue
    public boolean deliverResult(Request<EmbeddedStatement> request, StatementResult result) {
        EmbeddedStatement statement = request.statement();
        List<?> values = List.of();
        Condition error = result.error();
        try {
            // As in MySQL, SELECT ... INTO assigns its first row before it fails at the second.
            if (error == null
                    || (statement.usage() == EmbeddedStatement.Usage.SELECT_INTO
                            && !result.rows().isEmpty())) {
                values = takeValues(request, result);
            } else if (statement.usage() == EmbeddedStatement.Usage.ASSIGNMENT
                    && !result.columns().isEmpty()) {
                // As in MySQL, an expression that has been planned but fails leaves NULL.
                assignTargets(statement.targets(), List.of(TypedValue.NULL));
            }
        } catch (SqlException failure) {
            error = context.toHandledCondition(failure);
        }
        List<Condition> conditions = context.takeConditions(result.conditions());
        if (error != null && !conditions.contains(error)) {
            conditions = ImmutableList.<Condition>builder()
                    .addAll(conditions)
                    .add(error)
                    .build();
        }
        long rowCount = error != null
                ? -1
                : switch (statement.usage()) {
                    case STATEMENT -> result.rowCount();
                    case SELECT_INTO -> result.rows().size();
                    default -> context.getState().getRowCount();
                };
        context.getState().setRowCount(rowCount);
        frame.getInterpreter()
                .completeRequest(new Outcome(values, conditions, error, rowCount, result.needsResolution()));
        return error == null;
    }

    private List<?> takeValues(Request<EmbeddedStatement> request, StatementResult result) {
        EmbeddedStatement statement = request.statement();
        List<@Nullable Object[]> rows = result.rows();
        switch (statement.usage()) {
            case STATEMENT -> {}
            case BRANCH -> {
                return List.of(((Long) requireNonNull(rows.getFirst()[0])).intValue());
            }
            case OPERAND -> {
                Object text = Conversions.convert(
                        rows.getFirst()[0], result.columns().getFirst().type(), SqlType.LONGTEXT, context);
                return text == null ? List.of() : List.of(text);
            }
            case CURSOR -> {
                frame.chargeCursor(
                        statement,
                        rows.stream()
                                .mapToLong(ResultCollector::estimateRowBytes)
                                .sum(),
                        memory);
                return Lists.transform(rows, result::getTypedRow);
            }
            case STORE ->
                assignTargets(statement.targets(), Lists.transform(request.operands(), ResultDelivery::toTypedValue));
            case ASSIGNMENT, SELECT_INTO -> {
                if (result.columns().size() != statement.targets().size()) {
                    throw new SqlException(ErrorCode.WRONG_NUMBER_OF_COLUMNS_IN_SELECT);
                }
                if (rows.isEmpty()) {
                    context.addWarning(ErrorCode.SP_FETCH_NO_DATA, ErrorCode.SP_FETCH_NO_DATA.formatMessage());
                } else {
                    assignTargets(statement.targets(), result.getTypedRow(rows.getFirst()));
                }
            }
        }
        return List.of();
    }

    private void assignTargets(List<AssignmentTarget> targets, List<TypedValue> values) {
        for (int index = 0; index < targets.size(); index++) {
            switch (targets.get(index)) {
                case AssignmentTarget.Local(int slot) -> frame.assignVariable(slot, values.get(index), context, memory);
                case AssignmentTarget.User(String name) ->
                    context.getSession().setUserVariable(name, values.get(index));
            }
        }
    }

    private static TypedValue toTypedValue(Object operand) {
        return operand instanceof TypedValue value
                ? value
                : new TypedValue(Values.inferType(operand, Collation.UTF8MB3_GENERAL_CI), operand);
    }
}
