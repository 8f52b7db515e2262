package io.blipdb.sql.binder;

import io.blipdb.sql.parser.tree.ArithmeticOperator;
import io.blipdb.sql.parser.tree.ComparisonOperator;
import io.blipdb.sql.parser.tree.LogicalOperator;
import io.blipdb.sql.parser.tree.UnaryOperator;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Enumerates the functions and operators, so that a test also covers those that are added later. */
public final class ExpressionTemplates {
    private ExpressionTemplates() {}

    /** Omits the names that stand for an operator. */
    public static List<String> listFunctionNames() {
        return BuiltInFunctions.REGISTRY.getNames().stream()
                .filter(name -> !name.contains(" "))
                .sorted()
                .toList();
    }

    /** Returns format strings whose first and, if there is one, second argument are the operands. */
    public static List<String> listOperators() {
        Stream<String> symbols = Stream.of(
                        Arrays.stream(ArithmeticOperator.values()).map(ExpressionTemplates::getSymbol),
                        Arrays.stream(ComparisonOperator.values()).map(ExpressionTemplates::getSymbol),
                        Arrays.stream(LogicalOperator.values()).map(LogicalOperator::name),
                        Stream.of("LIKE", "REGEXP", "MEMBER OF", "IN"))
                .flatMap(Function.identity());
        return Stream.of(
                        symbols.map(symbol -> "(%1$s " + symbol + " (%2$s))"),
                        Arrays.stream(UnaryOperator.values()).map(operator -> "(" + getSymbol(operator) + " %1$s)"),
                        Arrays.stream(ComparisonOperator.values())
                                .map(operator -> "((%1$s, 1) " + getSymbol(operator) + " (%2$s, 1))"),
                        Stream.of(
                                        "SIGNED",
                                        "DECIMAL(65, 30)",
                                        "DOUBLE",
                                        "DATETIME",
                                        "TIME",
                                        "JSON",
                                        "CHAR",
                                        "BINARY(2000000000)")
                                .map(type -> "CAST(%1$s AS " + type + ")"),
                        Stream.of(
                                "(%1$s BETWEEN %2$s AND 2)",
                                "(%1$s IN (%2$s, 2))",
                                "((%1$s, 1) IN ((%2$s, 1), (2, 2)))",
                                "(%1$s IS TRUE)",
                                "CASE %1$s WHEN %2$s THEN 1 WHEN 2 THEN 2 END",
                                "(%1$s + INTERVAL %2$s DAY_SECOND)",
                                "TRIM(%2$s FROM %1$s)"))
                .flatMap(Function.identity())
                .toList();
    }

    private static String getSymbol(ArithmeticOperator operator) {
        return switch (operator) {
            case ADD -> "+";
            case SUBTRACT -> "-";
            case MULTIPLY -> "*";
            case DIVIDE -> "/";
            case INTEGER_DIVIDE -> "DIV";
            case MODULO -> "MOD";
            case BITWISE_AND -> "&";
            case BITWISE_OR -> "|";
            case BITWISE_XOR -> "^";
            case SHIFT_LEFT -> "<<";
            case SHIFT_RIGHT -> ">>";
        };
    }

    private static String getSymbol(ComparisonOperator operator) {
        return switch (operator) {
            case EQUAL -> "=";
            case NULL_SAFE_EQUAL -> "<=>";
            case NOT_EQUAL -> "<>";
            case LESS -> "<";
            case LESS_OR_EQUAL -> "<=";
            case GREATER -> ">";
            case GREATER_OR_EQUAL -> ">=";
        };
    }

    private static String getSymbol(UnaryOperator operator) {
        return switch (operator) {
            case NEGATE -> "-";
            case NOT -> "NOT";
            case BITWISE_NOT -> "~";
        };
    }
}
