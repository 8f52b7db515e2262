package io.blipdb.sql.expression;

import com.google.common.base.Ascii;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.SqlType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The conversion of a placeholder in a string function to the character set of the column that its text is combined with.
 *
 * @param isInNestedConcatenation whether the placeholder is within a CONCAT that lacks the column
 */
public record TextConversion(CharacterSet target, Operation operation, boolean isInNestedConcatenation) {
    /** What combines the text with the column. */
    public enum Operation {
        /** A comparison or search, whose result contains none of the text. */
        COMPARISON,
        /** A comparison that finds no row, instead of failing, if the target lacks a character of the text. */
        LOOKUP,
        /** The result has the collation of the strongest operand. */
        CONCATENATION,
        /** The result has the collation of the first operand. */
        INSERTION
    }

    private static final Set<String> CONCATENATION_NAMES = Set.of("concat", "concat_ws");
    private static final Set<String> CONDITIONAL_NAMES = Set.of("if", "ifnull", "coalesce");
    private static final Set<String> MAPPING_NAMES =
            Set.of("upper", "ucase", "lower", "lcase", "trim", "ltrim", "rtrim");

    public boolean isCompared() {
        return operation == Operation.COMPARISON || operation == Operation.LOOKUP;
    }

    /** Returns whether a binary value is read in {@link #target} instead of the character set of its placeholder. */
    public boolean isDecodedInTarget() {
        return !isInNestedConcatenation && !(operation == Operation.CONCATENATION && target.isUnicode());
    }

    /** Returns the conversions that {@code node} applies to the placeholders of its operands, by parameter index. */
    public static Map<Integer, TextConversion> findConversions(
            ExpressionNode node, Function<ExpressionNode, SqlType> typeResolver) {
        List<ExpressionNode> operands = ExpressionNodes.getChildren(node);
        if (node instanceof ExpressionNode.Comparison
                || node instanceof ExpressionNode.Between
                || node instanceof ExpressionNode.InList
                || node instanceof ExpressionNode.Like) {
            return operands.stream().anyMatch(ExpressionNode.FunctionCall.class::isInstance)
                    ? findConversions(operands, operands.stream(), Operation.COMPARISON, typeResolver)
                    : Map.of();
        }
        if (node instanceof ExpressionNode.Case || CONDITIONAL_NAMES.contains(getFunctionName(node))) {
            List<ExpressionNode> results = ParameterDerivation.listResultOperands(node);
            return results.stream().anyMatch(ExpressionNode.FunctionCall.class::isInstance)
                    ? findConversions(results, results.stream(), Operation.CONCATENATION, typeResolver)
                    : Map.of();
        }
        return switch (getFunctionName(node)) {
            case "concat", "concat_ws" ->
                findConversions(operands, operands.stream(), Operation.CONCATENATION, typeResolver);
            case "replace", "insert", "lpad", "rpad" ->
                findConversions(operands, operands.stream().limit(1), Operation.INSERTION, typeResolver);
            case "instr", "substring_index" ->
                findConversions(operands, operands.stream().limit(1), Operation.COMPARISON, typeResolver);
            case "locate" ->
                findConversions(operands, operands.stream().skip(1).limit(1), Operation.COMPARISON, typeResolver);
            default -> Map.of();
        };
    }

    /** The collation of {@code decisiveOperands} is known only if they consist of columns, literals and placeholders. */
    private static Map<Integer, TextConversion> findConversions(
            List<ExpressionNode> operands,
            Stream<ExpressionNode> decisiveOperands,
            Operation operation,
            Function<ExpressionNode, SqlType> typeResolver) {
        List<TextSource> placeholders = operands.stream()
                .flatMap(operand -> streamSources(operand, false))
                .filter(source ->
                        source.node() instanceof ExpressionNode.Parameter parameter && parameter.isPlaceholder())
                .toList();
        List<ExpressionNode> columns = decisiveOperands
                .flatMap(operand -> streamSources(operand, false))
                .map(TextSource::node)
                .filter(node -> !(node instanceof ExpressionNode.Literal || node instanceof ExpressionNode.Parameter))
                .toList();
        if (placeholders.isEmpty() || !columns.stream().allMatch(ExpressionNode.ColumnReference.class::isInstance)) {
            return Map.of();
        }
        List<CharacterSet> targets = columns.stream()
                .map(typeResolver)
                .filter(type -> !type.isNumeric() && !type.isTemporal())
                .map(type -> type.collation().findBinaryFormat() == null
                        ? type.collation().getCharacterSet()
                        : CharacterSet.BINARY)
                .distinct()
                .toList();
        Map<Integer, TextConversion> conversions = new HashMap<>();
        if (targets.size() == 1 && targets.getFirst() != CharacterSet.BINARY) {
            placeholders.forEach(source -> conversions.put(
                    ((ExpressionNode.Parameter) source.node()).index(),
                    new TextConversion(targets.getFirst(), operation, source.isConcatenated())));
        }
        return conversions;
    }

    private record TextSource(ExpressionNode node, boolean isConcatenated) {}

    /** Returns the innermost operands from which {@code node} takes its characters and its collation. */
    private static Stream<TextSource> streamSources(ExpressionNode node, boolean isConcatenated) {
        String name = getFunctionName(node);
        boolean isConcatenation = CONCATENATION_NAMES.contains(name);
        return node instanceof ExpressionNode.FunctionCall call
                        && (isConcatenation
                                || (MAPPING_NAMES.contains(name)
                                        && call.arguments().size() == 1))
                ? call.arguments().stream()
                        .flatMap(argument -> streamSources(argument, isConcatenated || isConcatenation))
                : Stream.of(new TextSource(node, isConcatenated));
    }

    private static String getFunctionName(ExpressionNode node) {
        return node instanceof ExpressionNode.FunctionCall call ? Ascii.toLowerCase(call.name()) : "";
    }
}
