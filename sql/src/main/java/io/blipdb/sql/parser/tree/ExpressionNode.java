package io.blipdb.sql.parser.tree;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A scalar or row expression. Redundant parentheses and unary plus leave no node. */
public sealed interface ExpressionNode {
    /** A constant; {@link LiteralKind} gives the class of {@code value}. */
    record Literal(LiteralKind kind, @Nullable Object value) implements ExpressionNode {
        public static final Literal NULL = new Literal(LiteralKind.NULL, null);

        public static Literal ofInteger(long value) {
            return new Literal(LiteralKind.INTEGER, value);
        }

        public static Literal ofString(String value) {
            return new Literal(LiteralKind.STRING, value);
        }
    }

    /** A STRING, HEXADECIMAL or BIT literal after a character set introducer, as in {@code _binary'a'}. */
    record IntroducedLiteral(String characterSet, Literal literal) implements ExpressionNode {}

    /** A {@code ?} placeholder or a literal lifted by the statement shape, numbered from 0 in source order. */
    record Parameter(int index, boolean isPlaceholder) implements ExpressionNode {}

    record ColumnReference(
            @Nullable String database, @Nullable String table, String name) implements ExpressionNode {}

    record UserVariable(String name) implements ExpressionNode {}

    /** A variable or parameter of a stored program, or a column of a trigger's OLD or NEW row. */
    record LocalVariable(int slot) implements ExpressionNode {}

    /** {@code @name := value}. */
    record UserVariableAssignment(String name, ExpressionNode value) implements ExpressionNode {}

    record SystemVariable(VariableScope scope, String name) implements ExpressionNode {}

    record Unary(UnaryOperator operator, ExpressionNode operand) implements ExpressionNode {}

    record Arithmetic(ArithmeticOperator operator, ExpressionNode left, ExpressionNode right)
            implements ExpressionNode {}

    record Comparison(ComparisonOperator operator, ExpressionNode left, ExpressionNode right)
            implements ExpressionNode {}

    /** Two or more operands. The list is flat so that a generated chain of thousands of ORs needs no recursion. */
    record Logical(LogicalOperator operator, List<ExpressionNode> operands) implements ExpressionNode {}

    /** {@code IS [NOT] NULL} and {@code IS [NOT] UNKNOWN}. */
    record IsNull(ExpressionNode operand, boolean negated) implements ExpressionNode {}

    /** {@code IS [NOT] TRUE} and {@code IS [NOT] FALSE}. */
    record IsBoolean(ExpressionNode operand, boolean expected, boolean negated) implements ExpressionNode {}

    record Between(ExpressionNode operand, ExpressionNode low, ExpressionNode high, boolean negated)
            implements ExpressionNode {}

    record InList(ExpressionNode operand, List<ExpressionNode> values, boolean negated) implements ExpressionNode {}

    record Like(
            ExpressionNode operand,
            ExpressionNode pattern,
            @Nullable ExpressionNode escape,
            boolean negated) implements ExpressionNode {}

    /** {@code operand} is null in a searched CASE. */
    record Case(
            @Nullable ExpressionNode operand,
            List<When> branches,
            @Nullable ExpressionNode otherwise) implements ExpressionNode {}

    record When(ExpressionNode condition, ExpressionNode result) {}

    /**
     * CAST, both forms of CONVERT and the BINARY operator. The name of {@code type} is BIGINT (SIGNED and UNSIGNED),
     * CHAR, BINARY, DECIMAL, FLOAT, DOUBLE, DATE, TIME, DATETIME, YEAR or JSON. {@code hasUsingClause} marks {@code CONVERT(... USING x)}.
     */
    record Cast(ExpressionNode operand, DataType type, boolean hasUsingClause) implements ExpressionNode {
        public Cast(ExpressionNode operand, DataType type) {
            this(operand, type, false);
        }
    }

    record Collate(ExpressionNode operand, String collation) implements ExpressionNode {}

    /** {@code date +/- INTERVAL amount unit}, DATE_ADD, DATE_SUB, ADDDATE, SUBDATE and TIMESTAMPADD. */
    record DateArithmetic(ExpressionNode date, ExpressionNode amount, IntervalUnit unit, boolean subtract)
            implements ExpressionNode {}

    record Extract(IntervalUnit unit, ExpressionNode operand) implements ExpressionNode {}

    record TimestampDifference(IntervalUnit unit, ExpressionNode start, ExpressionNode end) implements ExpressionNode {}

    /**
     * A scalar function. Special syntax is normalized to plain calls:
     *
     * <ul>
     *   <li>keywords without parentheses, such as CURRENT_TIMESTAMP, have no arguments;
     *   <li>{@code TRIM([BOTH|LEADING|TRAILING] [affix] FROM text)} is {@code TRIM|LTRIM|RTRIM(text [, affix])};
     *   <li>{@code SUBSTRING(a FROM b FOR c)} is {@code SUBSTRING(a, b, c)}; {@code POSITION(a IN b)} is {@code
     *       LOCATE(a, b)}; {@code CHAR(... USING x)} is a {@link Cast} of {@code CHAR(...)};
     *   <li>REGEXP is REGEXP_LIKE, {@code ->} is JSON_EXTRACT, {@code ->>} adds JSON_UNQUOTE, and {@code a MEMBER OF
     *       (b)} is {@code MEMBER OF(a, b)};
     *   <li>JSON_VALUE also gets a NULL of its result type, and its values ON EMPTY and ON ERROR;
     *   <li>the first argument of GET_FORMAT is a string.
     * </ul>
     */
    record FunctionCall(String name, List<ExpressionNode> arguments) implements ExpressionNode {}

    /** A call of a stored function that names its database. Any other one is a {@link FunctionCall}. */
    record QualifiedCall(TableName name, List<ExpressionNode> arguments) implements ExpressionNode {}

    /** An aggregate; {@code COUNT(*)} has no arguments. Only GROUP_CONCAT has {@code orderBy} and {@code separator}. */
    record AggregateCall(
            String name,
            List<ExpressionNode> arguments,
            boolean distinct,
            List<OrderItem> orderBy,
            @Nullable String separator)
            implements ExpressionNode {}

    /**
     * {@code function OVER window}; the function is an {@link AggregateCall} or a {@link FunctionCall} such as RANK.
     */
    record WindowCall(ExpressionNode function, WindowSpecification window) implements ExpressionNode {}

    /** {@code (a, b)} or {@code ROW(a, b)}. */
    record RowConstructor(List<ExpressionNode> values) implements ExpressionNode {}

    record ScalarSubquery(Query query) implements ExpressionNode {}

    record Exists(Query query) implements ExpressionNode {}

    record InSubquery(ExpressionNode operand, Query query, boolean negated) implements ExpressionNode {}

    /** A comparison with ALL, or with ANY or SOME if {@code all} is false. */
    record QuantifiedComparison(ComparisonOperator operator, ExpressionNode operand, boolean all, Query query)
            implements ExpressionNode {}

    /** {@code DEFAULT(column)}, or with a null column the DEFAULT keyword as a whole value in INSERT or UPDATE. */
    record DefaultValue(@Nullable ColumnReference column) implements ExpressionNode {}

    /** {@code VALUES(column)} in ON DUPLICATE KEY UPDATE. */
    record InsertedValue(ColumnReference column) implements ExpressionNode {}
}
