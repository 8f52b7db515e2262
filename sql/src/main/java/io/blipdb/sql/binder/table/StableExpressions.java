package io.blipdb.sql.binder.table;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.RulesVersion;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.ValueSource;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.TypeKind;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Recognizes the generated columns whose results for well-formed values have not changed since the {@link RulesVersion}
 * of their table. They stay in use while the migration verifies them. Releases differ mostly in conversions between
 * types, so an operation is listed with the operand types that it need not convert. Since release 0.3.0 few results have
 * changed, so for its tables an unlisted function counts too, unless it takes or returns a fractional number.
 */
record StableExpressions(Column column, Table table) {
    static boolean isStable(Column column, Table table) {
        if (table.getDefinition().rulesVersion().isBefore(RulesVersion.RELEASE_0_2)
                || OutdatedValues.findBindingError(column, table) != null) {
            return false;
        }
        var expressions = new StableExpressions(column, table);
        List<ExpressionNode> nodes =
                TableExpressions.listNodes(requireNonNull(column.source().expression()));
        return nodes.stream().allMatch(expressions::isStableOperation)
                && expressions.isStableConversion(nodes.getFirst(), column.type());
    }

    private boolean isStableOperation(ExpressionNode node) {
        List<ExpressionNode> operands = ExpressionNodes.getChildren(node);
        return switch (node) {
            case ExpressionNode.ColumnReference reference -> {
                Column operand = table.getColumns().get(table.findColumnPosition(reference.name()));
                yield !OutdatedValues.mayBeOutdated(operand, table);
            }
            case ExpressionNode.Literal _,
                    ExpressionNode.IntroducedLiteral _,
                    ExpressionNode.IsNull _,
                    ExpressionNode.Collate _ -> true;
            case ExpressionNode.Unary _,
                    ExpressionNode.Arithmetic _,
                    ExpressionNode.Logical _,
                    ExpressionNode.IsBoolean _ ->
                operands.stream().allMatch(operand -> isStableConversion(operand, SqlType.BIGINT));
            case ExpressionNode.Comparison _,
                    ExpressionNode.Between _,
                    ExpressionNode.InList _,
                    ExpressionNode.Like _ -> areComparable(operands);
            case ExpressionNode.Case selection ->
                (selection.operand() == null || areComparable(listComparedOperands(selection)))
                        && selection.branches().stream().allMatch(branch -> isStableResult(branch.result(), node))
                        && (selection.otherwise() == null || isStableResult(selection.otherwise(), node));
            case ExpressionNode.Cast cast -> isStableConversion(cast.operand(), getType(node));
            case ExpressionNode.DateArithmetic _, ExpressionNode.Extract _, ExpressionNode.TimestampDifference _ ->
                haveTypes(operands, StableExpressions::isTemporalOrInteger);
            case ExpressionNode.FunctionCall call -> isStableCall(call);
            default -> false;
        };
    }

    private boolean isStableCall(ExpressionNode.FunctionCall call) {
        List<ExpressionNode> arguments = call.arguments();
        return switch (Ascii.toLowerCase(call.name())) {
            case "abs", "ceil", "ceiling", "floor", "mod", "round", "sign", "truncate" ->
                haveTypes(arguments, SqlType::isNumeric);
            case "lower", "lcase", "upper", "ucase" ->
                hasCurrentCaseMapping(arguments.getFirst()) && areTexts(arguments);
            case "concat",
                    "concat_ws",
                    "left",
                    "right",
                    "substr",
                    "substring",
                    "substring_index",
                    "trim",
                    "ltrim",
                    "rtrim",
                    "lpad",
                    "rpad",
                    "replace",
                    "reverse",
                    "length",
                    "char_length",
                    "md5",
                    "sha1",
                    "sha2",
                    "crc32",
                    "hex",
                    "unhex",
                    "json_extract",
                    "json_unquote",
                    "json_length",
                    "json_contains",
                    "json_contains_path",
                    "json_type",
                    "json_valid" -> areTexts(arguments);
            // Releases 0.2.0 and 0.3.0 read no ISO 8601 text as a date, and 0.2.0 rounded text such as "1.5".
            case "json_value" ->
                !getType(call).hasDate()
                        && !(getType(call).family() == TypeFamily.INTEGER && isBefore(RulesVersion.RELEASE_0_3))
                        && isStableConversion(call, getType(call));
            case "date", "year", "quarter", "month", "day", "dayofmonth", "hour", "minute", "datediff" ->
                haveTypes(arguments, SqlType::isTemporal);
            case "if" -> arguments.stream().skip(1).allMatch(result -> isStableResult(result, call));
            case "ifnull", "coalesce" -> arguments.stream().allMatch(result -> isStableResult(result, call));
            case "nullif", "greatest", "least" -> areComparable(arguments);
            case "isnull" -> true;
            case "charset", "collation", "coercibility" -> false;
            default -> !isBefore(RulesVersion.RELEASE_0_3) && areTexts(arguments) && hasStableText(call);
        };
    }

    /**
     * Release 0.1.0 mapped other letters. The migrations of later releases have recomputed only its virtual columns, and
     * that of 0.2.0 only those of text in a changed collation.
     */
    private boolean hasCurrentCaseMapping(ExpressionNode text) {
        return !isBefore(RulesVersion.RELEASE_0_3)
                || (column.source().kind() == ValueSource.Kind.GENERATED_VIRTUAL
                        && OutdatedValues.hasChangedKeys(getType(text)));
    }

    private boolean isStableConversion(ExpressionNode node, SqlType target) {
        if (node instanceof ExpressionNode.FunctionCall call
                && Ascii.toLowerCase(call.name()).startsWith("json_")) {
            // Release 0.2.0 parsed times differently.
            return !target.isTemporal() || !isBefore(RulesVersion.RELEASE_0_3);
        }
        SqlType source = getType(node);
        return source.kind() == TypeKind.NULL
                || (source.isNumeric() && target.isNumeric())
                || (source.isTemporal() && target.isTemporal())
                || (hasStableText(node) && !target.isNumeric() && !target.isTemporal())
                || (source.isString()
                        && !isBefore(RulesVersion.RELEASE_0_3)
                        && (target.isTemporal() || !containsTemporal(node)));
    }

    /** Text that is computed from a date or time can have that value's number, which release 0.3.0 did not use. */
    private boolean containsTemporal(ExpressionNode node) {
        return getType(node).isTemporal()
                || ExpressionNodes.getChildren(node).stream().anyMatch(this::containsTemporal);
    }

    private boolean isStableResult(ExpressionNode result, ExpressionNode conditional) {
        return isStableConversion(result, getType(conditional));
    }

    /** A literal is converted to the type of the other operands. */
    private boolean areComparable(List<ExpressionNode> operands) {
        List<ExpressionNode> variables = operands.stream()
                .filter(operand -> !(operand instanceof ExpressionNode.Literal))
                .toList();
        return haveTypes(variables, SqlType::isNumeric)
                || haveTypes(variables, SqlType::isTemporal)
                || haveTypes(variables, type -> !type.isNumeric() && !type.isTemporal());
    }

    private static List<ExpressionNode> listComparedOperands(ExpressionNode.Case selection) {
        return Stream.concat(
                        Stream.of(requireNonNull(selection.operand())),
                        selection.branches().stream().map(ExpressionNode.When::condition))
                .toList();
    }

    private boolean areTexts(List<ExpressionNode> operands) {
        return operands.stream().allMatch(this::hasStableText);
    }

    /** Returns whether all releases give the value of {@code node} the same text. The scale of a computed DECIMAL varies. */
    private boolean hasStableText(ExpressionNode node) {
        SqlType type = getType(node);
        return type.family() != TypeFamily.DOUBLE
                && (type.family() != TypeFamily.DECIMAL || node instanceof ExpressionNode.ColumnReference)
                && type.kind() != TypeKind.BIT
                && (type.zerofillWidth() == null || type.kind() == TypeKind.YEAR);
    }

    private static boolean isTemporalOrInteger(SqlType type) {
        return type.isTemporal() || type.isInteger();
    }

    private boolean haveTypes(List<ExpressionNode> operands, Predicate<SqlType> condition) {
        return operands.stream()
                .map(this::getType)
                .allMatch(type -> type.kind() == TypeKind.NULL || condition.test(type));
    }

    private SqlType getType(ExpressionNode node) {
        return node instanceof ExpressionNode.RowConstructor
                ? SqlType.NULL
                : TableExpressions.bindNode(node, table.getColumns()).type();
    }

    private boolean isBefore(RulesVersion version) {
        return table.getDefinition().rulesVersion().isBefore(version);
    }
}
