package io.blipdb.sql.binder.table;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.ValueSource;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.IntervalUnit;
import io.blipdb.sql.type.TypeKind;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds what the expressions of a table definition read from the session that evaluates them. */
public final class SessionDependencies {
    private static final CharMatcher NAME_SPECIFIERS = CharMatcher.anyOf("abMW");

    private SessionDependencies() {}

    /** Returns whether the expression of {@code column} converts between an instant and a local time. */
    public static boolean dependsOnTimeZone(Column column, Table table) {
        return dependsOnTimeZone(listNodes(column), table);
    }

    /** Returns whether the value of the generated {@code column} depends on the time zone or a setting of its writer. */
    public static boolean dependsOnSession(Column column, Table table) {
        String text = column.source().expression();
        return text != null && (column.type().kind() == TypeKind.TIMESTAMP || dependsOnSession(text, table));
    }

    public static boolean dependsOnSession(String expression, Table table) {
        List<ExpressionNode> nodes = TableExpressions.listNodes(expression);
        return dependsOnTimeZone(nodes, table) || nodes.stream().anyMatch(node -> findSetting(node) != null);
    }

    /** Returns the stored generated columns of {@code table} that depend on the session. */
    public static List<Column> listStoredColumns(Table table) {
        return table.getColumns().stream()
                .filter(column ->
                        column.source().kind() == ValueSource.Kind.GENERATED_STORED && dependsOnSession(column, table))
                .toList();
    }

    /** Visits each virtual column once, however many others refer to it. */
    private static boolean dependsOnTimeZone(List<ExpressionNode> nodes, Table table) {
        Deque<ExpressionNode> pendingNodes = new ArrayDeque<>(nodes);
        BitSet visitedPositions = new BitSet();
        while (!pendingNodes.isEmpty()) {
            ExpressionNode node = pendingNodes.remove();
            if (isCallOf(node, "unix_timestamp") || isCallOf(node, "from_unixtime")) {
                return true;
            }
            if (node instanceof ExpressionNode.ColumnReference reference) {
                int position = table.findColumnPosition(reference.name());
                Column operand = table.getColumns().get(position);
                if (operand.type().kind() == TypeKind.TIMESTAMP) {
                    return true;
                }
                if (operand.source().kind() == ValueSource.Kind.GENERATED_VIRTUAL && !visitedPositions.get(position)) {
                    visitedPositions.set(position);
                    pendingNodes.addAll(listNodes(operand));
                }
            }
        }
        return false;
    }

    /** Returns the names of the system variables that the expression of {@code column} reads. */
    public static List<String> findSettings(Column column) {
        return listNodes(column).stream()
                .flatMap(node -> Stream.ofNullable(findSetting(node)))
                .toList();
    }

    /** Like MySQL, refuses UNIX_TIMESTAMP in a new expression. Tables of release 0.1.0 can have it. */
    public static void checkNewExpression(String text, ErrorCode error, String objectName) {
        if (TableExpressions.listNodes(text).stream().anyMatch(node -> isCallOf(node, "unix_timestamp"))) {
            throw new SqlException(error, objectName, "unix_timestamp");
        }
    }

    static @Nullable String findSetting(ExpressionNode node) {
        if (!(node instanceof ExpressionNode.FunctionCall call)) {
            return node instanceof ExpressionNode.Extract extract && extract.unit() == IntervalUnit.WEEK
                    ? "default_week_format"
                    : null;
        }
        return switch (Ascii.toLowerCase(call.name())) {
            case "week" -> call.arguments().size() == 1 ? "default_week_format" : null;
            case "aes_encrypt", "aes_decrypt" -> "block_encryption_mode";
            case "dayname", "monthname" -> "lc_time_names";
            case "date_format", "from_unixtime" ->
                call.arguments().size() == 2 && mayFormatNames(call.arguments().getLast()) ? "lc_time_names" : null;
            default -> null;
        };
    }

    private static boolean mayFormatNames(ExpressionNode format) {
        return !(format instanceof ExpressionNode.Literal literal && literal.value() instanceof String text)
                || NAME_SPECIFIERS.matchesAnyOf(text);
    }

    private static List<ExpressionNode> listNodes(Column column) {
        String text = column.source().expression();
        return text == null ? List.of() : TableExpressions.listNodes(text);
    }

    private static boolean isCallOf(ExpressionNode node, String name) {
        return node instanceof ExpressionNode.FunctionCall call && call.name().equalsIgnoreCase(name);
    }
}
