package io.blipdb.sql.binder.table;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.expression.Coercibility;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.type.SqlType;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The operand types for which a function or operator gives the same results in MariaDB. Implicit conversions differ in
 * many ways, so an unlisted signature is not trusted. A signature has one {@link #getTypeCode type code} per operand.
 */
final class CommonSignatures {
    private static final String INTEGER = "[iukn]";
    private static final String EXACT = "[iukdDqn]";
    private static final String NUMBER = "[iukdDqfn]";
    private static final String TEXT = "[sSlLzen]";
    private static final String DATE = "[tmn]";

    /** The values that both servers convert to the same text. */
    private static final String PRINTABLE = "[sSlLzeniukdtm]";

    /** Text needs the collation of a column, because the connection's differs. MariaDB rounds a compared quotient. */
    private static final String COMPARABLE = "[iukdDfn]+|(?=.*[se])" + TEXT + "+|(?=.*[tm])[tmLn]+|[bn]+";

    /** The alternative results of a conditional, which are converted to one type. */
    private static final String UNIFORM = NUMBER + "+|" + PRINTABLE + "+|[bn]+";

    private static final Pattern ISO_DATE = Pattern.compile("[12]\\d{3}-\\d\\d-\\d\\d( \\d\\d:\\d\\d:\\d\\d)?");
    private static final Pattern COMPARED_OPERANDS = Pattern.compile(COMPARABLE);
    private static final Pattern CONDITIONS = Pattern.compile(NUMBER + "+");
    private static final Pattern RESULTS = Pattern.compile(UNIFORM);
    private static final ImmutableMap<String, Pattern> SIGNATURES_BY_NAME = createSignatures();
    private static final ImmutableMap<String, Pattern> SESSION_SIGNATURES_BY_NAME = createSessionSignatures();
    private static final ImmutableMap<String, Pattern> FLOATING_POINT_SIGNATURES_BY_NAME =
            createFloatingPointSignatures();

    private final List<Column> columns;

    CommonSignatures(List<Column> columns) {
        this.columns = columns;
    }

    /** Judges {@code node} itself, and not how its operands are computed. */
    boolean isCommon(ExpressionNode node) {
        if (node instanceof ExpressionNode.Case(var operand, var branches, var otherwise)) {
            Stream<ExpressionNode> tests =
                    Stream.concat(Stream.ofNullable(operand), branches.stream().map(ExpressionNode.When::condition));
            Stream<ExpressionNode> results =
                    Stream.concat(branches.stream().map(ExpressionNode.When::result), Stream.ofNullable(otherwise));
            return matchesOperands(operand == null ? CONDITIONS : COMPARED_OPERANDS, tests)
                    && matchesOperands(RESULTS, results);
        }
        // MariaDB stores TIME(x) as CAST(x AS TIME), which drops the fraction of a second.
        return hasSignature(node, SIGNATURES_BY_NAME)
                && !(getOperationName(node).equals("time")
                        && TableExpressions.bindNode(node, columns).type().scale() > 0);
    }

    /** Like {@link #isCommon}, for two sessions with the same time zone, locale and week format. */
    boolean isCommonUnderEqualSettings(ExpressionNode node) {
        return isCommon(node) || hasSignature(node, SESSION_SIGNATURES_BY_NAME);
    }

    /** Returns whether {@code node} itself is a continuous function, of whose result only the last bits depend on the server. */
    boolean isFloatingPointArithmetic(ExpressionNode node) {
        return hasSignature(node, FLOATING_POINT_SIGNATURES_BY_NAME);
    }

    private boolean hasSignature(ExpressionNode node, ImmutableMap<String, Pattern> signaturesByName) {
        Pattern signatures = signaturesByName.get(getOperationName(node));
        return signatures != null && matchesOperands(signatures, ExpressionNodes.getChildren(node).stream());
    }

    /** Returns the lower-case name of the function or operator of {@code node}. */
    static String getOperationName(ExpressionNode node) {
        return Ascii.toLowerCase(
                switch (node) {
                    case ExpressionNode.Literal _,
                            ExpressionNode.IntroducedLiteral _,
                            ExpressionNode.ColumnReference _ -> "value";
                    case ExpressionNode.FunctionCall call -> call.name();
                    case ExpressionNode.Unary unary -> unary.operator().name();
                    case ExpressionNode.Arithmetic arithmetic ->
                        arithmetic.operator().name();
                    case ExpressionNode.Logical logical -> logical.operator().name();
                    case ExpressionNode.Comparison _, ExpressionNode.Between _, ExpressionNode.InList _ -> "comparison";
                    case ExpressionNode.IsNull _ -> "isnull";
                    case ExpressionNode.IsBoolean _ -> "is";
                    case ExpressionNode.Like _ -> "like";
                    case ExpressionNode.Case _ -> "case";
                    case ExpressionNode.Cast cast -> "cast_as_" + cast.type().name();
                    case ExpressionNode.Collate _ -> "collate";
                    case ExpressionNode.DateArithmetic _ -> "date_add";
                    case ExpressionNode.Extract _ -> "extract";
                    case ExpressionNode.TimestampDifference _ -> "timestampdiff";
                    default -> "an expression";
                });
    }

    private static ImmutableMap<String, Pattern> createSignatures() {
        var signatures = ImmutableMap.<String, Pattern>builder();
        addSignatures(signatures, "value isnull", ".?");
        addSignatures(signatures, "comparison nullif", COMPARABLE);
        addSignatures(signatures, "least greatest", NUMBER + "+|" + DATE + "+");
        addSignatures(signatures, "like strcmp", "(?=.*[se])" + TEXT + "+");
        addSignatures(signatures, "if", NUMBER + "(" + UNIFORM + ")");
        addSignatures(signatures, "ifnull coalesce", UNIFORM);
        addSignatures(signatures, "and or xor not is negate add subtract multiply divide abs sign", NUMBER + "+");
        addSignatures(signatures, "floor ceil ceiling sqrt cast_as_decimal cast_as_double", NUMBER);
        addSignatures(signatures, "integer_divide modulo mod", EXACT + "+");
        addSignatures(signatures, "round truncate", NUMBER + "k?");
        addSignatures(
                signatures,
                "bitwise_and bitwise_or bitwise_xor bitwise_not shift_left shift_right bit_count",
                INTEGER + "+");
        addSignatures(signatures, "cast_as_bigint", EXACT);
        addSignatures(signatures, "concat concat_ws", PRINTABLE + "+|[bn]+");
        addSignatures(signatures, "cast_as_char char_length character_length reverse", PRINTABLE);
        addSignatures(
                signatures, "cast_as_binary length octet_length ascii md5 sha sha1 crc32 to_base64", PRINTABLE + "|b");
        addSignatures(signatures, "sha2", "(" + PRINTABLE + "|b)k");
        addSignatures(signatures, "hex", INTEGER + "|[sSlb]");
        addSignatures(signatures, "unhex collate", TEXT);
        addSignatures(signatures, "lower lcase upper ucase", PRINTABLE);
        addSignatures(signatures, "trim ltrim rtrim", PRINTABLE + "[lk]?");
        addSignatures(signatures, "left right substr substring mid", "(" + PRINTABLE + "|b)" + INTEGER + "+");
        addSignatures(signatures, "substring_index", PRINTABLE + "l[ik]");
        addSignatures(signatures, "replace", PRINTABLE + "[lk][lkz]");
        addSignatures(signatures, "repeat", PRINTABLE + "k");
        addSignatures(signatures, "elt", "[ik]" + PRINTABLE + "+");
        addSignatures(signatures, "lpad rpad", PRINTABLE + "k[lk]");
        addSignatures(
                signatures,
                "date time year quarter month day dayofmonth dayofweek dayofyear weekday hour minute second to_days"
                        + " weekofyear last_day extract cast_as_date",
                DATE + "+");
        addSignatures(signatures, "week yearweek", DATE + "k");
        addSignatures(signatures, "date_add", DATE + INTEGER);
        addSignatures(signatures, "datediff timestampdiff", "[tmLn]+");
        addSignatures(signatures, "curdate current_date now current_timestamp", "k?");
        return signatures.buildOrThrow();
    }

    private static ImmutableMap<String, Pattern> createSessionSignatures() {
        var signatures = ImmutableMap.<String, Pattern>builder();
        addSignatures(signatures, "dayname monthname week", DATE);
        addSignatures(signatures, "date_format", DATE + "l");
        addSignatures(signatures, "from_unixtime", INTEGER + "l?");
        return signatures.buildOrThrow();
    }

    private static ImmutableMap<String, Pattern> createFloatingPointSignatures() {
        var signatures = ImmutableMap.<String, Pattern>builder();
        addSignatures(signatures, "value pi", "");
        addSignatures(signatures, "divide", "(?=.*f)" + NUMBER + "+");
        addSignatures(
                signatures,
                "negate add subtract multiply abs sqrt exp pow power ln log log2 log10 sin cos tan asin acos atan atan2 radians degrees",
                NUMBER + "+");
        return signatures.buildOrThrow();
    }

    private static void addSignatures(ImmutableMap.Builder<String, Pattern> signatures, String names, String pattern) {
        Splitter.on(' ').split(names).forEach(name -> signatures.put(name, Pattern.compile(pattern)));
    }

    private boolean matchesOperands(Pattern signatures, Stream<ExpressionNode> operands) {
        return signatures
                .matcher(operands.map(this::getTypeCode).collect(joining()))
                .matches();
    }

    /**
     * Returns i or u for a signed or unsigned integer, d for a stored or literal DECIMAL, q for one that is computed with a division and D for another, f for a floating-point number,
     * s for text in a column's collation and S for other computed text, e for an ENUM, b for bytes, t for a DATE, m for a
     * date with a time, and ? for other types. Literals are n (NULL), k (integer), z (empty), L (date) or l (other text).
     */
    private String getTypeCode(ExpressionNode node) {
        Expression operand = TableExpressions.bindNode(node, columns);
        SqlType type = operand.type();
        Object literal = node instanceof ExpressionNode.Literal constant ? constant.value() : null;
        boolean isComputed = literal == null && !(node instanceof ExpressionNode.ColumnReference);
        if (getOperationName(node).equals("year")) {
            return "i";
        }
        if (type.zerofillWidth() != null || type.collation().belongsToType()) {
            return "?";
        }
        return switch (type.kind()) {
            case NULL -> "n";
            case TINYINT, SMALLINT, MEDIUMINT, INT, BIGINT -> literal != null ? "k" : type.unsigned() ? "u" : "i";
            case DECIMAL -> containsDivision(node) ? "q" : isComputed ? "D" : "d";
            case FLOAT, DOUBLE -> "f";
            case CHAR, VARCHAR, TEXT -> {
                if (literal instanceof String text) {
                    yield text.isEmpty() ? "z" : ISO_DATE.matcher(text).matches() ? "L" : "l";
                }
                boolean hasColumnCollation = operand.coercibility() == Coercibility.IMPLICIT
                        && !ExpressionNodes.containsMatch(node, ExpressionNode.Cast.class::isInstance)
                        && ExpressionNodes.containsMatch(node, this::isTextColumn);
                yield hasColumnCollation ? "s" : "S";
            }
            case ENUM -> "e";
            case BINARY, VARBINARY, BLOB -> "b";
            case DATE -> "t";
            case DATETIME, TIMESTAMP -> "m";
            default -> "?";
        };
    }

    private static boolean containsDivision(ExpressionNode node) {
        return ExpressionNodes.containsMatch(
                node, operand -> getOperationName(operand).equals("divide"));
    }

    private boolean isTextColumn(ExpressionNode node) {
        return node instanceof ExpressionNode.ColumnReference
                && TableExpressions.bindNode(node, columns).type().isString();
    }
}
