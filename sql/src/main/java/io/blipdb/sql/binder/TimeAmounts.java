package io.blipdb.sql.binder;

import com.google.common.base.Ascii;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.QueryBody;
import io.blipdb.sql.parser.tree.SelectItem;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The second argument of ADDTIME, SUBTIME and TIMESTAMP, which is NULL if it has a date. MySQL drops the date of a literal
 * and of most functions first, so the syntax decides.
 */
final class TimeAmounts {
    private static final Set<String> FUNCTION_NAMES = Set.of("addtime", "subtime", "timestamp");

    private TimeAmounts() {}

    /** Returns the nodes that can be the amount of {@code call} and keep their date. The function checks a column itself. */
    static List<ExpressionNode> findNodesKeepingDate(ExpressionNode.FunctionCall call) {
        return call.arguments().size() == 2
                        && FUNCTION_NAMES.contains(Ascii.toLowerCase(call.name()))
                        && !(call.arguments().getLast() instanceof ExpressionNode.ColumnReference)
                ? streamResults(call.arguments().getLast())
                        .filter(TimeAmounts::keepsDate)
                        .toList()
                : List.of();
    }

    /** Returns NULL in place of each value of {@code amount} if its type has a date. */
    static Expression rejectDate(Expression amount) {
        return amount.type().hasDate()
                ? Derivation.of(amount.type()).apply(Operand.asValue(amount), (_, _) -> null)
                : amount;
    }

    private static Stream<ExpressionNode> streamResults(ExpressionNode node) {
        return switch (node) {
            case ExpressionNode.Case selection ->
                Stream.concat(
                                selection.branches().stream().map(ExpressionNode.When::result),
                                Stream.ofNullable(selection.otherwise()))
                        .flatMap(TimeAmounts::streamResults);
            case ExpressionNode.FunctionCall call
            when Ascii.equalsIgnoreCase(call.name(), "if") ->
                call.arguments().stream().skip(1).flatMap(TimeAmounts::streamResults);
            default -> Stream.of(node);
        };
    }

    private static boolean keepsDate(ExpressionNode node) {
        return switch (node) {
            case ExpressionNode.ColumnReference _, ExpressionNode.DateArithmetic _, ExpressionNode.WindowCall _ -> true;
            // MySQL replaces a subquery without a table by its select item.
            case ExpressionNode.ScalarSubquery subquery ->
                !(subquery.query().body() instanceof QueryBody.Select select
                                && select.from().isEmpty()
                                && select.items().getFirst() instanceof SelectItem.SingleColumn item)
                        || keepsDate(item.expression());
            case ExpressionNode.FunctionCall call ->
                switch (Ascii.toLowerCase(call.name())) {
                    // MySQL derives the type TIME for a placeholder.
                    case "addtime", "subtime" ->
                        call.arguments().stream()
                                .limit(1)
                                .noneMatch(first -> first instanceof ExpressionNode.Parameter parameter
                                        && parameter.isPlaceholder());
                    case "str_to_date" -> true;
                    default -> false;
                };
            default -> false;
        };
    }
}
