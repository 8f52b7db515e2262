package io.blipdb.sql.binder;

import com.google.common.base.Ascii;
import io.blipdb.sql.error.RefusedOperands;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.UserVariableValue;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import java.util.List;
import java.util.Set;

/** The function arguments whose meaning in MySQL depends on whether they are written as a column, a literal or an expression. */
final class WrittenArguments {
    /** The functions of whose constant result MySQL takes the time of day as an amount. */
    private static final Set<String> DATE_DROPPING_FUNCTIONS =
            Set.of("convert_tz", "current_timestamp", "date", "from_unixtime", "now", "utc_timestamp");

    private WrittenArguments() {}

    /** Returns the bound {@code arguments} of {@code call} as its function must see them. */
    static List<Expression> adjustArguments(ExpressionNode.FunctionCall call, List<Expression> arguments) {
        return switch (Ascii.toLowerCase(call.name()) + "/" + arguments.size()) {
            case "addtime/2", "subtime/2", "timestamp/2" ->
                isDateAmountRefused(call, arguments)
                        ? List.of(arguments.getFirst(), refuseDate(arguments.getLast()))
                        : arguments;
            case "charset/1", "collation/1", "coercibility/1" ->
                isReportedAsBinary(call, arguments.getFirst())
                        ? List.of(Coercions.coerceTo(arguments.getFirst(), SqlType.LONGBLOB))
                        : arguments;
            default -> arguments;
        };
    }

    private static boolean isReportedAsBinary(ExpressionNode.FunctionCall call, Expression argument) {
        return argument instanceof UserVariableValue variable
                ? variable.isUnset()
                : call.arguments().getFirst() instanceof ExpressionNode.ColumnReference
                        && argument.type().kind() == TypeKind.JSON;
    }

    /** MySQL drops the date of some expressions and gives NULL for others. Beside a time, a DATE column is a number of days. */
    private static boolean isDateAmountRefused(ExpressionNode.FunctionCall call, List<Expression> arguments) {
        SqlType amountType = arguments.getLast().type();
        boolean isFixed = arguments.getLast().variability().isFixedInStatement();
        return amountType.hasDate()
                && switch (call.arguments().getLast()) {
                    case ExpressionNode.Literal _, ExpressionNode.Parameter _ -> false;
                    // A value of the row can become a column of a temporary table.
                    case ExpressionNode.Cast _ -> !isFixed;
                    case ExpressionNode.FunctionCall amount ->
                        !isFixed || !DATE_DROPPING_FUNCTIONS.contains(Ascii.toLowerCase(amount.name()));
                    case ExpressionNode.ColumnReference _ ->
                        amountType.kind() == TypeKind.DATE
                                && !arguments.getFirst().type().hasDate()
                                && !Ascii.equalsIgnoreCase(call.name(), "timestamp");
                    default -> true;
                };
    }

    private static Expression refuseDate(Expression amount) {
        return Derivation.of(amount.type()).apply(Operand.asValue(amount), (_, _) -> {
            throw RefusedOperands.DATE_AS_TIME_AMOUNT.createError();
        });
    }
}
