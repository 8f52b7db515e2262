package io.blipdb.sql.binder;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.operator.Casts;
import io.blipdb.sql.parser.tree.DataType;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the {@link JsonText} that a function places in a document. */
public final class JsonTextOperands {
    private static final Pattern DOCUMENT_FUNCTION =
            Pattern.compile("(?i)json_(array\\w*|object|set|insert|replace|remove|extract|merge\\w*|search)");
    private static final Pattern JSON_AGGREGATE = Pattern.compile("(?i)json_(array|object)agg");

    private final Scope scope;

    public JsonTextOperands(Scope scope) {
        this.scope = scope;
    }

    /** Classifies the value of {@code node}, which is already bound. */
    public JsonText classifyValue(ExpressionNode node) {
        return streamFinalResults(node)
                .map(result -> isDocumentOrNull(result, Set.of()) ? JsonText.NEUTRAL : scope.classifyJsonText(result))
                .reduce(JsonText.NEUTRAL, JsonText::combineWith);
    }

    /** Returns {@code arguments}, the bound {@code nodes}, with a cast to JSON for JSON text that the function nests. */
    List<Expression> castNestedArguments(String functionName, List<ExpressionNode> nodes, List<Expression> arguments) {
        List<Expression> converted = new ArrayList<>(arguments);
        for (int index = 0; index < nodes.size(); index++) {
            JsonText text = nestsArgument(functionName, index) ? classifyValue(nodes.get(index)) : JsonText.PLAIN;
            if (text == JsonText.AMBIGUOUS) {
                throw JsonTextColumns.createRefusal("text with a json_valid check that may be MariaDB's JSON");
            }
            if (text == JsonText.DOCUMENT) {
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
            // MariaDB's JSON stays a document in another character set, but not after a CAST.
            case ExpressionNode.Cast cast when cast.hasUsingClause() -> List.of(cast.operand());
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
