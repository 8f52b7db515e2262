package io.blipdb.sql.expression;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import io.blipdb.sql.expression.DerivedType.Role;
import io.blipdb.sql.expression.DerivedType.Usage;
import io.blipdb.sql.parser.tree.ArithmeticOperator;
import io.blipdb.sql.parser.tree.ComparisonOperator;
import io.blipdb.sql.parser.tree.DataType;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.parser.tree.IntervalUnit;
import io.blipdb.sql.parser.tree.UnaryOperator;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.CommonTypes;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.convert.Conversions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the types of placeholders while a statement is bound without their values. Like MySQL, it gives a placeholder
 * the type of the operands beside it. If those are placeholders too, all take the type that the enclosing context has.
 */
public final class ParameterDerivation {
    /** Derives nothing, for a statement whose parameters have the types of their values. */
    public static final ParameterDerivation DISABLED = new ParameterDerivation(0, Collation.DEFAULT);

    private static final int STRING_LENGTH = 16_383;

    private final DerivedType[] types;
    private final Collation collation;
    private final BitSet dividendIndexes = new BitSet();
    private final Map<Integer, Predicate<SqlType>> textResultTypesByIndex = new HashMap<>();
    private final Map<Integer, Predicate<SqlType>> resultTypesByIndex = new HashMap<>();
    private final BitSet selectedIndexes = new BitSet();
    private final Map<Integer, TextConversion> textConversionsByIndex = new HashMap<>();

    /** Operands are bound once more for their types, which would take exponential time if it were repeated. */
    private final Set<ExpressionNode> visitedNodes = Sets.newIdentityHashSet();

    public ParameterDerivation(int parameterCount, Collation collation) {
        this.collation = collation;
        types = new DerivedType[parameterCount];
        Arrays.fill(types, DerivedType.NONE);
    }

    public boolean isEnabled() {
        return types.length > 0;
    }

    public SqlType getType(int index) {
        return types[index].type();
    }

    public List<DerivedType> getTypes() {
        return IntStream.range(0, types.length)
                .mapToObj(index -> new DerivedType(
                        getType(index),
                        getUsage(index),
                        types[index].needsUnsignedRange(),
                        types[index].characterSet(),
                        textConversionsByIndex.get(index),
                        getRole(index)))
                .toList();
    }

    /** Declares that the statement itself handles the loss of a character in {@code conversion} of the placeholder {@code index}. */
    public void markLookupKey(int index, TextConversion conversion) {
        if (isEnabled()) {
            textConversionsByIndex.put(
                    index,
                    new TextConversion(
                            conversion.target(),
                            TextConversion.Operation.LOOKUP,
                            conversion.isInNestedConcatenation()));
        }
    }

    private Usage getUsage(int index) {
        if (types[index].usage() != Usage.OPERAND) {
            return types[index].usage();
        }
        if (dividendIndexes.get(index)) {
            return Usage.DIVIDEND;
        }
        return textResultTypesByIndex.getOrDefault(index, _ -> false).test(getType(index))
                ? Usage.TEXT_RESULT
                : Usage.OPERAND;
    }

    private Role getRole(int index) {
        if (!resultTypesByIndex.getOrDefault(index, _ -> false).test(getType(index))) {
            return Role.OTHER;
        }
        return selectedIndexes.get(index) ? Role.SELECTED_RESULT : Role.RESULT;
    }

    /** Declares that the client receives {@code node} as a select item, which MySQL reads as text if it is a DECIMAL. */
    public void markSelectItem(ExpressionNode node) {
        if (isEnabled()) {
            Map<Integer, Predicate<SqlType>> placeholders =
                    findResultPlaceholders(node, type -> type.kind() == TypeKind.DECIMAL);
            textResultTypesByIndex.putAll(placeholders);
            placeholders.keySet().forEach(selectedIndexes::set);
        }
    }

    /**
     * Returns the placeholders that the conditional {@code node} can return, each with the derived types under which it
     * stays text. COALESCE and IFNULL convert a number in any context.
     */
    private static Map<Integer, Predicate<SqlType>> findResultPlaceholders(
            ExpressionNode node, Predicate<SqlType> keepsText) {
        if (node instanceof ExpressionNode.Parameter parameter) {
            return parameter.isPlaceholder() ? Map.of(parameter.index(), keepsText) : Map.of();
        }
        String name = node instanceof ExpressionNode.FunctionCall call ? Ascii.toLowerCase(call.name()) : "";
        boolean isCoalescing = name.equals("coalesce") || name.equals("ifnull");
        Map<Integer, Predicate<SqlType>> placeholders = new HashMap<>();
        if (isCoalescing || name.equals("if") || node instanceof ExpressionNode.Case) {
            for (ExpressionNode operand : listResultOperands(node)) {
                placeholders.putAll(findResultPlaceholders(
                        operand, isCoalescing ? keepsText.and(type -> !type.isNumeric()) : keepsText));
            }
        }
        return placeholders;
    }

    /** LIKE and the functions that return text or its length read their arguments as text. */
    private void markTextArguments(ExpressionNode call, Function<ExpressionNode, SqlType> typeResolver) {
        Map<Integer, Predicate<SqlType>> placeholders = new HashMap<>();
        for (ExpressionNode argument : ExpressionNodes.getChildren(call)) {
            if (!(argument instanceof ExpressionNode.Parameter)) {
                placeholders.putAll(
                        findResultPlaceholders(argument, type -> type.isNumeric() || type.kind() == TypeKind.JSON));
            }
        }
        if (!placeholders.isEmpty()
                && (call instanceof ExpressionNode.Like
                        || (call instanceof ExpressionNode.FunctionCall function
                                && getSignature(function).endsWith("length/1"))
                        || typeResolver.apply(call).isString())) {
            textResultTypesByIndex.putAll(placeholders);
        }
    }

    /** Derives the types of the placeholders on which the type of {@code node} depends, unless it has a type already. */
    public void deriveFromContext(ExpressionNode node, SqlType contextType, Usage usage) {
        boolean needsUnsignedRange =
                node instanceof ExpressionNode.Parameter && usage != Usage.OPERAND && exceedsSignedRange(contextType);
        deriveFromContext(node, new DerivedType(contextType, usage, needsUnsignedRange, null));
    }

    private void deriveFromContext(ExpressionNode node, DerivedType context) {
        if (isEnabled() && context.type().kind() != TypeKind.NULL && isUntyped(node)) {
            propagateType(node, context);
        }
    }

    /** Derives the types of the placeholders among the operands of {@code node}, before these are bound. */
    public void deriveOperands(ExpressionNode node, Function<ExpressionNode, SqlType> typeResolver) {
        if (!isEnabled() || !visitedNodes.add(node)) {
            return;
        }
        textConversionsByIndex.putAll(TextConversion.findConversions(node, typeResolver));
        if (!(node instanceof ExpressionNode.Parameter)) {
            findResultPlaceholders(node, _ -> true).forEach(resultTypesByIndex::putIfAbsent);
        }
        switch (node) {
            case ExpressionNode.Comparison comparison
            when comparison.operator() == ComparisonOperator.NULL_SAFE_EQUAL ->
                deriveCompared(ExpressionNodes.getChildren(node), Usage.NULL_SAFE_COMPARED, typeResolver);
            case ExpressionNode.Arithmetic arithmetic
            when arithmetic.operator() == ArithmeticOperator.DIVIDE -> markDividend(arithmetic.left());
            case ExpressionNode.Comparison _, ExpressionNode.Between _, ExpressionNode.InList _ ->
                deriveCompared(ExpressionNodes.getChildren(node), Usage.COMPARED, typeResolver);
            case ExpressionNode.Case selection
            when selection.operand() != null ->
                deriveCompared(
                        Stream.concat(
                                        Stream.ofNullable(selection.operand()),
                                        selection.branches().stream().map(ExpressionNode.When::condition))
                                .toList(),
                        Usage.COMPARED,
                        typeResolver);
            case ExpressionNode.Cast cast
            when cast.type().name() == DataType.Name.BIGINT ->
                deriveFromContext(cast.operand(), SqlType.BIGINT, Usage.OPERAND);
            case ExpressionNode.DateArithmetic sum
            when sum.unit() != IntervalUnit.SECOND && sum.unit().compareTo(IntervalUnit.YEAR) <= 0 ->
                deriveFromContext(sum.amount(), SqlType.BIGINT, Usage.OPERAND);
            case ExpressionNode.AggregateCall call
            when call.name().equalsIgnoreCase("AVG") -> call.arguments().forEach(this::markDividend);
            case ExpressionNode.Like like -> deriveText(List.of(like.operand(), like.pattern()), true, typeResolver);
            case ExpressionNode.FunctionCall call -> deriveArguments(call, typeResolver);
            default -> {}
        }
        List<ExpressionNode> operands = listResultOperands(node);
        if (!isUntyped(node) && operands.stream().anyMatch(this::isUntyped)) {
            List<SqlType> knownTypes = listKnownTypes(operands, typeResolver);
            SqlType type = getOperandType(node, unifyTypes(knownTypes));
            boolean needsUnsignedRange =
                    (!isNumericOperation(node) || hasUntypedDivisor(node)) && isFirstUnsigned(knownTypes);
            if (!needsUnsignedRange && type.isInteger() && (!isNumericOperation(node) || isDivision(node))) {
                // The result can have the placeholder's sign, and Connector/J reads it with the sign that PREPARE
                // reports.
                type = type.withUnsigned(false);
            }
            // GREATEST and LEAST compare and return documents as text.
            Usage usage = type.kind() == TypeKind.JSON && isExtremum(node) ? Usage.TEXT_RESULT : Usage.OPERAND;
            var context = new DerivedType(type, usage, needsUnsignedRange, findFirstCharacterSet(knownTypes));
            operands.forEach(operand -> deriveFromContext(operand, context));
        }
        if (node instanceof ExpressionNode.Cast
                || node instanceof ExpressionNode.Like
                || (operands.isEmpty()
                        && node instanceof ExpressionNode.FunctionCall call
                        && !getSignature(call).startsWith("json_"))) {
            markTextArguments(node, typeResolver);
        }
    }

    private void deriveArguments(ExpressionNode.FunctionCall call, Function<ExpressionNode, SqlType> typeResolver) {
        List<ExpressionNode> arguments = call.arguments();
        switch (getSignature(call)) {
            case "nullif/2" -> deriveCompared(arguments, Usage.COMPARED, typeResolver);
            case "round/1", "round/2", "truncate/2" ->
                deriveFromContext(arguments.getFirst(), SqlType.WIDEST_DECIMAL, Usage.OPERAND);
            case "ntile/1" -> deriveFromContext(arguments.getFirst(), SqlType.BIGINT, Usage.ROW_COUNT);
            case "lag/2", "lag/3", "lead/2", "lead/3", "nth_value/2" ->
                deriveFromContext(arguments.get(1), SqlType.BIGINT, Usage.ROW_COUNT);
            default -> {}
        }
        switch (Ascii.toLowerCase(call.name())) {
            case "upper", "ucase", "lower", "lcase", "concat", "concat_ws" ->
                deriveText(arguments, false, typeResolver);
            case "field" -> {
                if (arguments.stream().anyMatch(this::isUntyped)
                        && isFirstUnsigned(listKnownTypes(arguments, typeResolver))) {
                    deriveCompared(arguments, Usage.COMPARED, typeResolver);
                }
            }
            default -> {}
        }
    }

    /**
     * The placeholders among {@code operands} are text if all other operands are. Unless {@code isComparison}, they need
     * no other operand, ignore numbers and times, and have the character set of the connection.
     */
    private void deriveText(
            List<ExpressionNode> operands, boolean isComparison, Function<ExpressionNode, SqlType> typeResolver) {
        List<ExpressionNode> placeholders = operands.stream()
                .filter(operand -> operand instanceof ExpressionNode.Parameter && isUntyped(operand))
                .toList();
        if (placeholders.isEmpty()) {
            return;
        }
        List<SqlType> defaultTypes = List.of(SqlType.ofString(STRING_LENGTH, collation));
        List<SqlType> knownTypes = listKnownTypes(operands, typeResolver);
        if (knownTypes.stream()
                .allMatch(
                        type -> isComparison ? type.family() == TypeFamily.STRING : !Conversions.isByteString(type))) {
            var context = new DerivedType(
                    unifyTypes(isComparison ? knownTypes : defaultTypes),
                    Usage.OPERAND,
                    false,
                    findFirstCharacterSet(isComparison ? knownTypes : defaultTypes));
            placeholders.forEach(placeholder -> deriveFromContext(placeholder, context));
        }
    }

    private void markDividend(ExpressionNode node) {
        if (node instanceof ExpressionNode.Parameter parameter) {
            dividendIndexes.set(parameter.index());
        }
        ExpressionNodes.getChildren(node).forEach(this::markDividend);
    }

    private void deriveCompared(
            List<ExpressionNode> operands, Usage usage, Function<ExpressionNode, SqlType> typeResolver) {
        List<List<ExpressionNode>> rows = new ArrayList<>();
        for (ExpressionNode operand : operands) {
            if (operand instanceof ExpressionNode.RowConstructor row) {
                rows.add(row.values());
            }
        }
        if (!rows.isEmpty()) {
            int columnCount = rows.stream().mapToInt(List::size).min().orElseThrow();
            for (int i = 0; i < columnCount; i++) {
                int columnIndex = i;
                deriveCompared(rows.stream().map(row -> row.get(columnIndex)).toList(), usage, typeResolver);
            }
        } else if (operands.stream().anyMatch(this::isUntyped)) {
            List<SqlType> knownTypes = listKnownTypes(operands, typeResolver);
            var context = new DerivedType(
                    unifyTypes(knownTypes), usage, isFirstUnsigned(knownTypes), findFirstCharacterSet(knownTypes));
            operands.forEach(operand -> deriveFromContext(operand, context));
        }
    }

    private List<SqlType> listKnownTypes(
            List<ExpressionNode> operands, Function<ExpressionNode, SqlType> typeResolver) {
        return operands.stream()
                .filter(operand -> !isUntyped(operand))
                .map(typeResolver)
                .toList();
    }

    private static SqlType unifyTypes(List<SqlType> knownTypes) {
        return knownTypes.stream().reduce(SqlType.NULL, CommonTypes::unify);
    }

    /** MySQL reports the signedness of the first operand that has a type. */
    private static boolean isFirstUnsigned(List<SqlType> knownTypes) {
        return !knownTypes.isEmpty() && exceedsSignedRange(knownTypes.getFirst());
    }

    private static boolean exceedsSignedRange(SqlType type) {
        return type.unsigned()
                && (type.kind() == TypeKind.BIGINT || (type.kind() == TypeKind.BIT && type.length() == Long.SIZE));
    }

    /** As in MySQL, the first operand with a type decides. A UUID or address also has a binary form. */
    private static @Nullable CharacterSet findFirstCharacterSet(List<SqlType> knownTypes) {
        SqlType first = knownTypes.isEmpty() ? SqlType.NULL : knownTypes.getFirst();
        return first.family() == TypeFamily.STRING && first.collation().findBinaryFormat() == null
                ? first.collation().getCharacterSet()
                : null;
    }

    /** Unlike other operands of an unsigned number, the divisor of MOD or DIV has no use for a sign. */
    private boolean hasUntypedDivisor(ExpressionNode node) {
        return isDivision(node) && isUntyped(ExpressionNodes.getChildren(node).getLast());
    }

    private static boolean isDivision(ExpressionNode node) {
        return switch (node) {
            case ExpressionNode.Arithmetic arithmetic ->
                arithmetic.operator() == ArithmeticOperator.MODULO
                        || arithmetic.operator() == ArithmeticOperator.INTEGER_DIVIDE;
            case ExpressionNode.FunctionCall call -> getSignature(call).equals("mod/2");
            default -> false;
        };
    }

    private void propagateType(ExpressionNode node, DerivedType context) {
        if (node instanceof ExpressionNode.Parameter parameter) {
            types[parameter.index()] = new DerivedType(
                    widenType(context.type()),
                    context.usage(),
                    context.needsUnsignedRange(),
                    context.type().family() == TypeFamily.STRING ? context.characterSet() : null);
        }
        List<ExpressionNode> operands = listResultOperands(node);
        // MySQL reports a placeholder beside NULL as signed.
        boolean keepsRange = !isNumericOperation(node) && !operands.contains(ExpressionNode.Literal.NULL);
        for (ExpressionNode operand : operands) {
            propagateType(
                    operand,
                    new DerivedType(
                            getOperandType(node, context.type()),
                            Usage.OPERAND,
                            context.needsUnsignedRange() && keepsRange,
                            context.characterSet()));
        }
    }

    /** Returns whether the type of {@code node} depends only on placeholders that have no type yet. */
    private boolean isUntyped(ExpressionNode node) {
        if (node instanceof ExpressionNode.Parameter(int index, boolean isPlaceholder)) {
            return isPlaceholder && getType(index).kind() == TypeKind.NULL;
        }
        boolean hasPlaceholder = false;
        for (ExpressionNode operand : listResultOperands(node)) {
            if (!operand.equals(ExpressionNode.Literal.NULL)) {
                if (!isUntyped(operand)) {
                    return false;
                }
                hasPlaceholder = true;
            }
        }
        return hasPlaceholder;
    }

    /** Returns the operands from whose types the type of {@code node} follows. */
    static List<ExpressionNode> listResultOperands(ExpressionNode node) {
        return switch (node) {
            case ExpressionNode.Arithmetic arithmetic -> List.of(arithmetic.left(), arithmetic.right());
            case ExpressionNode.Unary unary when unary.operator() == UnaryOperator.NEGATE -> List.of(unary.operand());
            case ExpressionNode.Case selection ->
                Stream.concat(
                                selection.branches().stream().map(ExpressionNode.When::result),
                                Stream.ofNullable(selection.otherwise()))
                        .toList();
            case ExpressionNode.FunctionCall call when isNumericOperation(call) -> call.arguments();
            case ExpressionNode.FunctionCall call ->
                switch (Ascii.toLowerCase(call.name())) {
                    case "coalesce", "ifnull", "greatest", "least" -> call.arguments();
                    case "if" -> call.arguments().stream().skip(1).toList();
                    case "lag", "lead" ->
                        call.arguments().size() == 3
                                ? List.of(
                                        call.arguments().getFirst(),
                                        call.arguments().getLast())
                                : List.of();
                    default -> List.of();
                };
            default -> List.of();
        };
    }

    private static boolean isExtremum(ExpressionNode node) {
        return node instanceof ExpressionNode.FunctionCall call
                && (Ascii.equalsIgnoreCase(call.name(), "greatest") || Ascii.equalsIgnoreCase(call.name(), "least"));
    }

    private static boolean isNumericOperation(ExpressionNode node) {
        return node instanceof ExpressionNode.FunctionCall call
                ? switch (getSignature(call)) {
                    case "abs/1", "ceil/1", "ceiling/1", "floor/1", "mod/2" -> true;
                    default -> false;
                }
                : node instanceof ExpressionNode.Arithmetic || node instanceof ExpressionNode.Unary;
    }

    /** Bitwise operators also accept binary strings. YEAR and BIT stay, since a driver chooses its wire type by them. */
    private static SqlType getOperandType(ExpressionNode node, SqlType type) {
        boolean acceptsString = node instanceof ExpressionNode.Arithmetic arithmetic
                && arithmetic.operator().isBitwise();
        if (acceptsString && type.isString()) {
            return type.family() == TypeFamily.BINARY && !type.isBinaryLiteral() ? type : SqlType.NULL;
        }
        boolean keepsType = type.kind() == TypeKind.NULL || type.family() == TypeFamily.INTEGER;
        return isNumericOperation(node) && !keepsType ? Coercions.getNumericType(type) : type;
    }

    private static String getSignature(ExpressionNode.FunctionCall call) {
        return Ascii.toLowerCase(call.name()) + "/" + call.arguments().size();
    }

    private SqlType widenType(SqlType type) {
        return switch (type.family()) {
            case INTEGER -> type.isInteger() ? SqlType.ofInteger(TypeKind.BIGINT, type.unsigned()) : type;
            case DECIMAL -> SqlType.ofDecimal(SqlType.MAX_DECIMAL_PRECISION, type.scale());
            case DOUBLE -> SqlType.DOUBLE;
            case STRING ->
                SqlType.ofVarchar(
                        STRING_LENGTH, collation == Collation.BINARY ? Collation.UTF8MB4_0900_BIN : collation);
            case BINARY -> SqlType.ofVarbinary(STRING_LENGTH);
            case TIME, DATETIME, TIMESTAMP -> SqlType.of(type.kind(), 0, SqlType.MAX_TEMPORAL_SCALE);
            case NULL, DATE, JSON -> type;
        };
    }
}
