package io.blipdb.binlog.follower;

import io.blipdb.sql.binder.table.TableExpressions;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.BudgetedContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.ExpressionNode.FunctionCall;
import io.blipdb.sql.parser.tree.ExpressionNode.Literal;
import io.blipdb.sql.parser.tree.StoredExpression;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.convert.EqualConversions;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;

/**
 * {@code JSON_VALUE(column, '$.a.b')} or {@code JSON_UNQUOTE(JSON_EXTRACT(column, '$.a.b'))} of a text column. MariaDB returns
 * a scalar as the document spells it, so a row's text tells whether the result here is equal.
 */
record ExtractedMember(int position, String pointer, boolean isJsonValue, Expression expression) {
    private static final Pattern MEMBER_PATH = Pattern.compile("\\$(\\.[A-Za-z_]\\w*)+");

    /** MariaDB's JSON_EXTRACT does not match a name with an escaped letter or digit. */
    private static final Pattern ESCAPED_ALPHANUMERIC = Pattern.compile("\\\\u00(3\\d|[4-7])");

    /** MariaDB takes the first of duplicate members, and rejects a document with 32 levels. */
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .streamReadConstraints(
                    StreamReadConstraints.builder().maxNestingDepth(30).build())
            .build();

    /** Returns null if {@code generation} has another form, or reads no nongenerated utf8mb4 column of {@code table}. */
    static @Nullable ExtractedMember parseExpression(StoredExpression generation, Table table) {
        List<ExpressionNode> arguments = listArguments(generation.expression(), "json_value");
        boolean isJsonValue = !arguments.isEmpty();
        if (!isJsonValue) {
            List<ExpressionNode> unquoted = listArguments(generation.expression(), "json_unquote");
            arguments = unquoted.size() == 1 ? listArguments(unquoted.getFirst(), "json_extract") : List.of();
        }
        // MariaDB's JSON_VALUE has no clauses, so its further arguments are the parser's defaults.
        if (!(isJsonValue || arguments.size() == 2)
                || !(arguments.getFirst() instanceof ColumnReference operand)
                || !(arguments.get(1) instanceof Literal(var _, String path))
                || !MEMBER_PATH.matcher(path).matches()) {
            return null;
        }
        int position = table.findColumnPosition(operand.name());
        Column column = position < 0 ? null : table.getColumns().get(position);
        if (column == null
                || column.isGenerated()
                || column.type().collation().getCharacterSet() != CharacterSet.UTF8MB4) {
            return null;
        }
        return new ExtractedMember(
                position,
                path.substring(1).replace('.', '/'),
                isJsonValue,
                TableExpressions.bindText(generation.text(), table.getColumns()));
    }

    private static List<ExpressionNode> listArguments(ExpressionNode node, String functionName) {
        return node instanceof FunctionCall call && call.name().equalsIgnoreCase(functionName)
                ? call.arguments()
                : List.of();
    }

    /** Returns whether a column of {@code type} is known to get MariaDB's value for {@code row}. */
    boolean hasEqualValue(@Nullable Object[] row, SqlType type) {
        if (!(row[position] instanceof String document)) {
            return row[position] == null;
        }
        if (ESCAPED_ALPHANUMERIC.matcher(document).find()) {
            return false;
        }
        try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), document)) {
            Object actual = expression.evaluate(row, new BudgetedContext(ZoneOffset.UTC, Instant.EPOCH, _ -> false));
            boolean isEqual = actual == null;
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                // MariaDB rejects a document with an unpaired surrogate.
                if (parser.getString()
                        .codePoints()
                        .anyMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE)) {
                    return false;
                }
                if ((token.isScalarValue() || token.isStructEnd())
                        && parser.streamReadContext().pathAsPointer().toString().equals(pointer)) {
                    isEqual = token.isScalarValue() && matchesScalar(token, parser.getString(), actual, type);
                }
            }
            return isEqual;
        } catch (JacksonException | SqlException _) {
            return false;
        }
    }

    private boolean matchesScalar(JsonToken token, String text, @Nullable Object actual, SqlType type) {
        if (isJsonValue && token == JsonToken.VALUE_NULL) {
            return actual == null;
        }
        String expected = isJsonValue && token.isBoolean() ? (token == JsonToken.VALUE_TRUE ? "1" : "0") : text;
        Predicate<Object> equalValues = EqualConversions.findEqualValues(expression.type(), type);
        // MariaDB's JSON_UNQUOTE returns utf8mb3.
        if (!(actual instanceof String actualText)
                || expected.chars().anyMatch(unit -> Character.isSurrogate((char) unit))
                || !equalValues.test(expected)
                || !equalValues.test(actualText)) {
            return false;
        }
        return type.kind() == TypeKind.DECIMAL
                ? new BigDecimal(expected).compareTo(new BigDecimal(actualText)) == 0
                : expected.equals(actualText);
    }
}
