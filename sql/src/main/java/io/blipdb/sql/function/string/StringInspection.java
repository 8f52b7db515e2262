package io.blipdb.sql.function.string;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import io.blipdb.sql.expression.CachedValue;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Collations;
import io.blipdb.sql.expression.Constant;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.operator.Comparisons;
import io.blipdb.sql.expression.operator.Conditionals;
import io.blipdb.sql.function.Call;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.parser.tree.ComparisonOperator;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.CommonTypes;
import io.blipdb.sql.type.Members;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.Values;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Functions that measure, search or compare strings. */
public final class StringInspection {
    private static final CharMatcher PRINTABLE_ASCII = CharMatcher.inRange(' ', '~');
    private static final int MAX_CHARACTER_BYTES = 4;

    private StringInspection() {}

    public static void registerAll(FunctionRegistry registry) {
        registry.define(
                "length, octet_length",
                1,
                call -> deriveNumber().apply(call.asBytes(0), (bytes, _) -> (long) bytes.length));
        registry.define(
                "bit_length",
                1,
                call -> deriveNumber().apply(call.asBytes(0), (bytes, _) -> (long) bytes.length * Byte.SIZE));
        registry.define(
                "char_length, character_length",
                1,
                call -> deriveNumber().apply(call.asString(0, call.resolveCollation(0)), (text, _) ->
                        (long) Values.countCharacters(text)));
        registry.define(
                "ascii",
                1,
                call -> deriveNumber().apply(call.asBytes(0), (bytes, _) -> bytes.length == 0 ? 0L : bytes[0] & 0xFFL));
        registry.define("ord", 1, StringInspection::bindOrdinal);
        registry.define("locate", 2, 3, call -> bindLocate(call.withDefault(2, 1L), 1, 0));
        registry.define("instr", 2, call -> bindLocate(call.withDefault(2, 1L), 0, 1));
        registry.define("strcmp", 2, StringInspection::bindCompare);
        registry.define("find_in_set", 2, StringInspection::bindFindInSet);
        registry.define("field", 2, FunctionRegistry.UNLIMITED, StringInspection::bindField);
        registry.define(
                "charset",
                1,
                call -> createName(getCollation(call).getCharacterSet().getName()));
        registry.define("collation", 1, call -> createName(getCollation(call).getName()));
        registry.define(
                "coercibility",
                1,
                call -> new Constant((long) call.get(0).coercibility().ordinal(), SqlType.BIGINT));
    }

    private static Expression bindOrdinal(Call call) {
        Collation collation = call.resolveCollation(0);
        return deriveNumber().apply(call.asBytes(0), (bytes, _) -> {
            long ordinal = 0;
            for (int i = 0; i < Math.min(bytes.length, MAX_CHARACTER_BYTES); i++) {
                boolean isContinuation = collation.getCharacterSet().isUnicode() && (bytes[i] & 0xC0) == 0x80;
                if (i > 0 && !isContinuation) {
                    break;
                }
                ordinal = (ordinal << Byte.SIZE) | (bytes[i] & 0xFF);
            }
            return ordinal;
        });
    }

    private static Expression bindLocate(Call call, int textIndex, int targetIndex) {
        Collation collation = call.resolveCollation(textIndex);
        return deriveNumber()
                .apply(
                        call.asString(textIndex, collation),
                        call.asString(targetIndex, collation),
                        call.asLong(2),
                        (text, target, start, context) -> {
                            if (start < 1 || start > Values.countCharacters(text) + 1L) {
                                return 0L;
                            }
                            int index = text.offsetByCodePoints(0, start.intValue() - 1);
                            int positionsPerReport =
                                    Math.ceilDiv(EvaluationContext.COMPARISONS_PER_REPORT, target.length() + 1);
                            for (int positionCount = 1; !matchesAt(text, index, target, collation); positionCount++) {
                                if (positionCount % positionsPerReport == 0) {
                                    context.countComparisons(positionsPerReport * (target.length() + 1L));
                                }
                                if (index == text.length()) {
                                    return 0L;
                                }
                                index += Character.charCount(text.codePointAt(index));
                            }
                            return text.codePointCount(0, index) + 1L;
                        });
    }

    /** MySQL compares the target with as many bytes of the text, so in UTF-8 e does not match é, but ss matches ß. */
    private static boolean matchesAt(String text, int start, String target, Collation collation) {
        for (int index = 0; index < target.length(); index++) {
            if (start + index == text.length()) {
                return false;
            }
            char actual = text.charAt(start + index);
            char expected = target.charAt(index);
            if (collation.getCharacterSet().isUnicode()
                    && !(PRINTABLE_ASCII.matches(actual) && PRINTABLE_ASCII.matches(expected))) {
                return matchesBytesAt(text, start, target, collation);
            }
            if (!collation.areCharactersEqual(actual, expected)) {
                return false;
            }
        }
        return true;
    }

    private static boolean matchesBytesAt(String text, int start, String target, Collation collation) {
        long remainingBytes = collation.getCharacterSet().countBytes(target);
        int end = start;
        while (remainingBytes > 0 && end < text.length()) {
            remainingBytes -= CharacterSet.countUtf8Bytes(text.charAt(end++));
        }
        return remainingBytes == 0
                && !Character.isHighSurrogate(text.charAt(end - 1))
                && collation.compare(text.substring(start, end), target) == 0;
    }

    private static Expression bindCompare(Call call) {
        Collation collation = call.resolveCollation(0, 1);
        return deriveNumber().apply(call.asString(0, collation), call.asString(1, collation), (left, right, _) ->
                (long) Integer.signum(collation.compare(left, right)));
    }

    private static Expression bindFindInSet(Call call) {
        Collation collation = call.resolveCollation(0, 1);
        SqlType setType = call.getType(1);
        boolean usesDeclaredOrder =
                setType.kind() == TypeKind.SET && call.get(0).variability().isFixedInStatement();
        return deriveNumber()
                .apply(call.asString(0, collation), call.asString(1, collation), (target, text, context) -> {
                    Iterable<String> members = Members.splitSet(text);
                    // The commas make trailing spaces significant under every collation.
                    String delimitedTarget = target + ",";
                    int index = Iterables.indexOf(members, member -> {
                        context.countComparisons((long) member.length() + delimitedTarget.length());
                        return collation.compare(member + ",", delimitedTarget) == 0;
                    });
                    return (index >= 0 && usesDeclaredOrder
                                    ? Members.findIndex(setType, Iterables.get(members, index))
                                    : index)
                            + 1L;
                });
    }

    private static Expression bindField(Call call) {
        List<Expression> positions = IntStream.rangeClosed(1, call.size())
                .<Expression>mapToObj(position -> new Constant((long) (position % call.size()), SqlType.BIGINT))
                .toList();
        boolean isNumeric =
                call.arguments().stream().anyMatch(argument -> argument.type().isNumeric());
        boolean isExact = Coercions.needsExactText(call.arguments());
        SqlType textType = SqlType.LONGTEXT.withCollation(call.resolveCollation(0));
        List<Expression> operands = call.arguments().stream()
                .map(argument -> Coercions.coerceTo(
                        argument,
                        !isNumeric
                                ? textType
                                : isExact && argument.type().isString()
                                        ? SqlType.WIDEST_DECIMAL
                                        : Coercions.getNumericType(argument.type())))
                .toList();
        return CachedValue.shareOperand(
                operands.getFirst(),
                target -> Conditionals.createCase(
                        operands.stream()
                                .skip(1)
                                .map(candidate -> Comparisons.create(ComparisonOperator.EQUAL, target, candidate))
                                .toList(),
                        positions));
    }

    private static Collation getCollation(Call call) {
        Collations.refuseMalformedText(call.get(0));
        return Objects.requireNonNullElse(CommonTypes.findCollation(call.getType(0)), Collation.BINARY);
    }

    private static Expression createName(String name) {
        return new Constant(name, SqlType.ofVarchar(64, Collation.UTF8MB3_GENERAL_CI));
    }

    private static Derivation deriveNumber() {
        return Derivation.of(SqlType.BIGINT).withInheritedNullability();
    }
}
