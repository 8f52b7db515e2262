package io.blipdb.sql.binder.table;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import io.blipdb.sql.binder.BuiltInFunctions;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.ValueSource;
import io.blipdb.sql.parser.SqlParser;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.type.CollationVersion;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the virtual columns and functional key parts for which release 0.1.0 may have stored other values than their
 * expressions have today. Its differences include implicit conversions, so only the listed expressions are trusted.
 */
public final class OutdatedValues {
    private OutdatedValues() {}

    /** Returns whether the stored values of {@code column} must not be read until {@code table} has been migrated. */
    public static boolean mayBeOutdated(Column column, Table table) {
        if (column.source().kind() != ValueSource.Kind.GENERATED_VIRTUAL) {
            return false;
        }
        if (table.getDefinition().collationVersion() != CollationVersion.VERSION_1) {
            return !Boolean.TRUE.equals(table.getDefinition().hasCurrentCaseMapping())
                    && mapsCase(column, table)
                    && !readsVersionedText(column, table);
        }
        ExpressionNode node =
                SqlParser.parseExpression(requireNonNull(column.source().expression()));
        SqlType type = column.type();
        return !(type.isString() && isUnchangedText(node, table))
                && !(type.isInteger() && isUnchangedInteger(node, table))
                && !(type.kind() == TypeKind.DATE && isFieldOfDate(node, "date", table));
    }

    /**
     * Returns whether a query can compute another value from the expression of {@code column} than the column holds. By
     * the rules of version 3, JSON text does not yield to the collation of a second column, and some conversions differ.
     */
    public static boolean mayDifferFromQuery(Column column, Table table) {
        return column.usesVersion3Rules() && mayParseTemporalText(column, table);
    }

    /**
     * Returns whether a migration at cluster version 4 computes the functional key part {@code column} by the current rules,
     * so that queries can use it. An earlier binding must stay, because it has determined the column's type.
     */
    public static boolean getsCurrentRules(Column column, Table table) {
        return column.isHidden() && isRecomputedByMigration(column, table) && mayParseTemporalText(column, table);
    }

    /** The rules of version 3 parse malformed dates and times differently, which only the values of a row can reveal. */
    private static boolean mayParseTemporalText(Column column, Table table) {
        List<ExpressionNode> nodes =
                TableExpressions.listNodes(requireNonNull(column.source().expression()));
        List<SqlType> operandTypes =
                streamOperands(column, table).map(Column::type).toList();
        return operandTypes.stream().anyMatch(type -> !type.isNumeric() && !type.isTemporal())
                && (operandTypes.stream().anyMatch(SqlType::isTemporal)
                        || nodes.stream().anyMatch(OutdatedValues::isTemporalOperation));
    }

    private static boolean isTemporalOperation(ExpressionNode node) {
        return switch (node) {
            case ExpressionNode.DateArithmetic _, ExpressionNode.Extract _, ExpressionNode.TimestampDifference _ ->
                true;
            case ExpressionNode.FunctionCall call -> BuiltInFunctions.isTemporalFunction(call.name());
            case ExpressionNode.Cast cast ->
                switch (cast.type().name()) {
                    case DATE, TIME, DATETIME, TIMESTAMP -> true;
                    default -> false;
                };
            case ExpressionNode.Literal literal ->
                switch (literal.kind()) {
                    case DATE, TIME, TIMESTAMP -> true;
                    default -> false;
                };
            default -> false;
        };
    }

    /**
     * A stored column keeps its values until their rows are written. A migration has no session, so it cannot compute a
     * value that depends on one.
     */
    public static boolean isRecomputedByMigration(Column column, Table table) {
        return column.source().kind() == ValueSource.Kind.GENERATED_VIRTUAL
                && (CollationVersions.affectsValue(table, column) || mayBeOutdated(column, table))
                && !SessionDependencies.dependsOnTimeZone(column, table)
                && SessionDependencies.findSettings(column).isEmpty();
    }

    /**
     * Returns whether an update that changes no operand of {@code column} must keep its value, which release 0.1.0 may have
     * computed differently, and which child rows may reference.
     */
    public static boolean isKeptByUpdate(Column column, Table table) {
        return column.source().kind() == ValueSource.Kind.GENERATED_STORED
                && column.usesVersion3Rules()
                && !SessionDependencies.dependsOnTimeZone(column, table)
                && SessionDependencies.findSettings(column).isEmpty();
    }

    /** Returns whether a virtual {@code column} calls UPPER or LOWER, itself or through another. */
    private static boolean mapsCase(Column column, Table table) {
        return column.source().kind() == ValueSource.Kind.GENERATED_VIRTUAL
                && (TableExpressions.listNodes(requireNonNull(column.source().expression())).stream()
                                .anyMatch(node -> node instanceof ExpressionNode.FunctionCall call
                                        && call.name().matches("(?i)upper|lower"))
                        || streamOperands(column, table).anyMatch(operand -> mapsCase(operand, table)));
    }

    /** Every release's migration has recomputed a column that reads text in a collation with two versions. */
    private static boolean readsVersionedText(Column column, Table table) {
        return column.isGenerated()
                && streamOperands(column, table)
                        .anyMatch(operand -> operand.type()
                                        .collation()
                                        .atVersion(CollationVersion.VERSION_1)
                                        .isSuperseded()
                                || readsVersionedText(operand, table));
    }

    private static Stream<Column> streamOperands(Column column, Table table) {
        return TableExpressions.findColumnNames(requireNonNull(column.source().expression())).stream()
                .map(name -> table.getColumns().get(table.findColumnPosition(name)));
    }

    private static boolean isUnchangedText(ExpressionNode node, Table table) {
        if (!(node instanceof ExpressionNode.FunctionCall call)) {
            SqlType type = getOperandType(node, table);
            return node instanceof ExpressionNode.Literal || type.isString() || type.kind() == TypeKind.JSON;
        }
        List<ExpressionNode> arguments = call.arguments();
        return switch (Ascii.toLowerCase(call.name())) {
            case "concat", "concat_ws", "reverse", "md5", "sha1", "unhex", "json_unquote" ->
                arguments.stream().allMatch(argument -> isUnchangedText(argument, table));
            case "left", "right", "substring", "substring_index", "sha2", "json_extract" ->
                isUnchangedText(arguments.getFirst(), table)
                        && arguments.stream()
                                .skip(1)
                                .allMatch(argument -> argument instanceof ExpressionNode.Literal literal
                                        && !String.valueOf(literal.value()).contains("**"));
            default -> false;
        };
    }

    private static boolean isUnchangedInteger(ExpressionNode node, Table table) {
        return switch (node) {
            case ExpressionNode.Literal literal -> literal.value() instanceof Long;
            case ExpressionNode.Arithmetic arithmetic ->
                isUnchangedInteger(arithmetic.left(), table) && isUnchangedInteger(arithmetic.right(), table);
            default ->
                getOperandType(node, table).isInteger()
                        || isFieldOfDate(node, "year", table)
                        || isFieldOfDate(node, "month", table);
        };
    }

    private static boolean isFieldOfDate(ExpressionNode node, String functionName, Table table) {
        return node instanceof ExpressionNode.FunctionCall call
                && call.name().equalsIgnoreCase(functionName)
                && getOperandType(call.arguments().getFirst(), table).hasDate();
    }

    /** Returns the type of a column whose stored values are current, and that of NULL for any other node. */
    private static SqlType getOperandType(ExpressionNode node, Table table) {
        if (!(node instanceof ExpressionNode.ColumnReference reference)) {
            return SqlType.NULL;
        }
        Column column = table.getColumns().get(table.findColumnPosition(reference.name()));
        return mayBeOutdated(column, table) ? SqlType.NULL : column.type();
    }
}
