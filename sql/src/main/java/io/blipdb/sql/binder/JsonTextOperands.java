package io.blipdb.sql.binder;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import io.blipdb.sql.catalog.CheckConstraint;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.operator.Casts;
import io.blipdb.sql.parser.SourceDialect;
import io.blipdb.sql.parser.tree.DataType;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * MariaDB's JSON type is LONGTEXT in utf8mb4_bin with the check {@code json_valid(column)}. A function that places such
 * JSON text in a document nests it as a document, and any other text as a string.
 */
public final class JsonTextOperands {
    private static final Pattern DOCUMENT_FUNCTION =
            Pattern.compile("(?i)json_(array\\w*|object|set|insert|replace|remove|extract|merge\\w*|search)");
    private static final Pattern JSON_AGGREGATE = Pattern.compile("(?i)json_(array|object)agg");

    private final Scope scope;

    public JsonTextOperands(Scope scope) {
        this.scope = scope;
    }

    public static boolean isJsonTextColumn(Table table, int position) {
        Column column = table.getColumns().get(position);
        return isJsonTextType(column.type())
                && table.getChecks().stream()
                        .anyMatch(check -> column.name().equalsIgnoreCase(findJsonTextColumnName(check)));
    }

    /**
     * Returns the condition of {@code check} for a dump of {@code table}. The dump names the check of a JSON column, so
     * parentheses tell it from the check of validated text, which MySQL prints without any.
     */
    public static String formatDumpedCondition(CheckConstraint check, Table table) {
        String columnName = findJsonTextColumnName(check);
        int position = columnName == null ? -1 : table.findColumnPosition(columnName);
        return position >= 0 && isJsonTextColumn(table, position) && !isParenthesized(check)
                ? "(" + check.expression() + ")"
                : check.expression();
    }

    /** For MariaDB, a column is JSON if its own check is a call of {@code json_valid}, whichever column that reads. */
    private static @Nullable String findJsonTextColumnName(CheckConstraint check) {
        String argumentName = check.findJsonColumnName();
        if (argumentName == null || !isCheckOfJsonType(check)) {
            return null;
        }
        return requireNonNullElse(SourceDialect.findCheckedColumnName(check.name()), argumentName);
    }

    /** Requires the spelling of a dump and the name of a column's check. A check of an earlier release keeps MySQL's meaning. */
    static boolean isCheckOfJsonType(CheckConstraint check) {
        Boolean isExplicitlyNamed = check.explicitlyNamed();
        return check.enforced()
                && isExplicitlyNamed != null
                && (SourceDialect.findCheckedColumnName(check.name()) != null
                        || (check.expression().contains("json_valid(`")
                                && check.name().contains("_chk_")
                                && (!isExplicitlyNamed || isParenthesized(check))));
    }

    private static boolean isParenthesized(CheckConstraint check) {
        return check.expression().startsWith("(");
    }

    /** Returns whether a value of {@code type} can be JSON text. */
    public static boolean isJsonTextType(SqlType type) {
        return type.kind() == TypeKind.TEXT && type.collation() == Collation.UTF8MB4_BIN && type.length() >= 1 << 24;
    }

    /** Returns whether {@code node}, which is already bound, passes on the value of a column with JSON text. */
    public boolean isJsonText(ExpressionNode node) {
        List<ExpressionNode> results = streamFinalResults(node).toList();
        return results.stream().anyMatch(scope::isJsonText)
                && results.stream()
                        .allMatch(result -> scope.isJsonText(result)
                                || scope.hasJsonType(result)
                                || isDocumentOrNull(result, Set.of()));
    }

    /** Returns whether {@code node}, which is already bound, is a call that nests JSON text. */
    public boolean nestsJsonText(ExpressionNode node) {
        return node instanceof ExpressionNode.FunctionCall call
                && IntStream.range(0, call.arguments().size())
                        .anyMatch(index -> nestsArgument(call.name(), index)
                                && isJsonText(call.arguments().get(index)));
    }

    /** Returns {@code arguments}, the bound {@code nodes}, with a cast to JSON for JSON text that the function nests. */
    List<Expression> castNestedArguments(String functionName, List<ExpressionNode> nodes, List<Expression> arguments) {
        List<Expression> converted = new ArrayList<>(arguments);
        for (int index = 0; index < nodes.size(); index++) {
            if (nestsArgument(functionName, index) && isJsonText(nodes.get(index))) {
                converted.set(index, Casts.createCast(arguments.get(index), SqlType.JSON, false));
            }
        }
        return converted;
    }

    /** Returns the references to {@code jsonColumnNames} whose values the unbound {@code node} or an operand nests. */
    public static List<ColumnReference> listNestedColumns(ExpressionNode node, Set<String> jsonColumnNames) {
        List<ColumnReference> columns = new ArrayList<>();
        List<ExpressionNode> operands = ExpressionNodes.getChildren(node);
        for (int index = 0; index < operands.size(); index++) {
            columns.addAll(listNestedColumns(operands.get(index), jsonColumnNames));
            if (node instanceof ExpressionNode.FunctionCall call && nestsArgument(call.name(), index)) {
                List<ExpressionNode> results =
                        streamFinalResults(operands.get(index)).toList();
                if (results.stream().allMatch(result -> isDocumentOrNull(result, jsonColumnNames))) {
                    Iterables.addAll(columns, Iterables.filter(results, ColumnReference.class));
                }
            }
        }
        return columns;
    }

    private static Stream<ExpressionNode> streamFinalResults(ExpressionNode node) {
        List<ExpressionNode> results = listResults(node);
        return results.isEmpty() ? Stream.of(node) : results.stream().flatMap(JsonTextOperands::streamFinalResults);
    }

    private static boolean isDocumentOrNull(ExpressionNode node, Set<String> jsonColumnNames) {
        return switch (node) {
            case ColumnReference column -> jsonColumnNames.contains(column.name());
            case ExpressionNode.FunctionCall call ->
                DOCUMENT_FUNCTION.matcher(call.name()).matches();
            case ExpressionNode.AggregateCall call ->
                JSON_AGGREGATE.matcher(call.name()).matches();
            case ExpressionNode.Cast cast -> cast.type().name() == DataType.Name.JSON;
            default -> node.equals(ExpressionNode.Literal.NULL);
        };
    }

    private static boolean nestsArgument(String functionName, int index) {
        return switch (Ascii.toLowerCase(functionName)) {
            case "json_array", "json_arrayagg" -> true;
            case "json_object", "json_objectagg" -> index % 2 == 1;
            case "json_set", "json_insert", "json_replace", "json_array_append", "json_array_insert" ->
                index > 0 && index % 2 == 0;
            default -> false;
        };
    }

    /** Returns the operands of which {@code node} returns one unchanged. */
    private static List<ExpressionNode> listResults(ExpressionNode node) {
        return switch (node) {
            case ExpressionNode.Case selection ->
                Stream.concat(
                                selection.branches().stream().map(ExpressionNode.When::result),
                                Stream.ofNullable(selection.otherwise()))
                        .toList();
            case ExpressionNode.FunctionCall call -> listResults(call.name(), call.arguments());
            case ExpressionNode.AggregateCall call -> listResults(call.name(), call.arguments());
            case ExpressionNode.WindowCall call -> listResults(call.function());
            default -> List.of();
        };
    }

    private static List<ExpressionNode> listResults(String functionName, List<ExpressionNode> arguments) {
        return switch (Ascii.toLowerCase(functionName)) {
            case "coalesce", "ifnull" -> arguments;
            case "if" -> arguments.stream().skip(1).toList();
            case "nullif", "any_value" -> arguments.stream().limit(1).toList();
            // In MariaDB, these return plain text for an operand that is no column.
            case "min", "max", "first_value", "last_value", "nth_value" ->
                startsWithColumn(arguments) ? List.of(arguments.getFirst()) : List.of();
            case "lag", "lead" ->
                startsWithColumn(arguments)
                        ? Stream.concat(
                                        arguments.stream().limit(1),
                                        arguments.stream().skip(2))
                                .toList()
                        : List.of();
            default -> List.of();
        };
    }

    private static boolean startsWithColumn(List<ExpressionNode> arguments) {
        return !arguments.isEmpty() && arguments.getFirst() instanceof ColumnReference;
    }
}
