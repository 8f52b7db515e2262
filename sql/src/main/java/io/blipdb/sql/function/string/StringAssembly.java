package io.blipdb.sql.function.string;

import com.google.common.math.LongMath;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.function.Call;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Functions that join, repeat, pad or replace strings. */
public final class StringAssembly {
    private StringAssembly() {}

    public static void registerAll(FunctionRegistry registry) {
        registry.define("concat", 1, FunctionRegistry.UNLIMITED, StringAssembly::bindConcat);
        registry.define("concat_ws", 2, FunctionRegistry.UNLIMITED, StringAssembly::bindConcatWithSeparator);
        registry.define("repeat", 2, call -> bindRepeat(call, 0, 1));
        registry.define("space", 1, call -> bindRepeat(call.withDefault(1, " "), 1, 0));
        registry.define("lpad", 3, call -> bindPad(call, true));
        registry.define("rpad", 3, call -> bindPad(call, false));
        registry.define("replace", 3, StringAssembly::bindReplace);
        registry.define("insert", 4, StringAssembly::bindInsert);
        registry.define("elt", 2, FunctionRegistry.UNLIMITED, StringAssembly::bindElement);
        registry.define("make_set", 2, FunctionRegistry.UNLIMITED, StringAssembly::bindMakeSet);
        registry.define(
                "export_set",
                3,
                5,
                call -> bindExportSet(call.withDefault(3, ",").withDefault(4, -1L)));
    }

    private static Expression bindConcat(Call call) {
        Collation collation = call.resolveCollationFrom(0);
        return deriveString(sumLengths(call), collation)
                .withTextOf(call.arguments())
                .apply(
                        Operand.ofAll(call.asStringsFrom(0, collation)),
                        (parts, context) -> joinParts(call, collation, "", parts, context));
    }

    private static Expression bindConcatWithSeparator(Call call) {
        Collation collation = call.resolveCollationFrom(0);
        return deriveString(sumLengths(call) + call.getDisplayLength(0) * (call.size() - 3), collation)
                .withTextOf(call.arguments())
                .apply(
                        call.asResultString(0, collation),
                        Operand.ofNonNull(call.asStringsFrom(1, collation)),
                        (separator, parts, context) -> joinParts(call, collation, separator, parts, context));
    }

    private static Expression bindRepeat(Call call, int textIndex, int countIndex) {
        Collation collation = call.resolveCollation(textIndex);
        return deriveString(call.getDisplayLength(textIndex) * getMaxCount(call, countIndex), collation)
                .apply(call.asString(textIndex, collation), call.asLong(countIndex), (text, count, context) -> {
                    int boundedCount = Math.clamp(count, 0, Integer.MAX_VALUE);
                    return call.checkPacketLimit(collation.getCharacterSet().countBytes(text) * boundedCount, context)
                            ? text.repeat(boundedCount)
                            : null;
                });
    }

    private static Expression bindPad(Call call, boolean padsLeft) {
        Collation collation = call.resolveCollation(0);
        return deriveString(getMaxCount(call, 1), collation)
                .apply(
                        call.asString(0, collation),
                        call.asLong(1),
                        call.asResultString(2, collation),
                        (text, length, filler, context) -> {
                            // Like MySQL, it allows for the longest encoding of each character.
                            long maxBytes = LongMath.saturatedMultiply(
                                    length, collation.getCharacterSet().getMaxBytesPerCharacter());
                            if (length < 0 || !call.checkPacketLimit(maxBytes, context)) {
                                return null;
                            }
                            int missingCount = length.intValue() - Values.countCharacters(text);
                            if (missingCount <= 0 || filler.isEmpty()) {
                                return missingCount <= 0 ? StringSlicing.sliceCharacters(text, 0, length) : "";
                            }
                            String padding = StringSlicing.sliceCharacters(
                                    filler.repeat(Math.ceilDiv(missingCount, Values.countCharacters(filler))),
                                    0,
                                    missingCount);
                            return padsLeft ? padding + text : text + padding;
                        });
    }

    private static Expression bindReplace(Call call) {
        Collation collation = call.resolveCollation(0);
        return deriveString(
                        LongMath.saturatedMultiply(call.getDisplayLength(0), Math.max(1, call.getDisplayLength(2))),
                        collation)
                .apply(
                        call.asString(0, collation),
                        call.asString(1, collation),
                        call.asResultString(2, collation),
                        (text, target, replacement, context) -> target.isEmpty()
                                ? text
                                : replaceAll(call, collation, text, target, replacement, context));
    }

    private static @Nullable String replaceAll(
            Call call, Collation collation, String text, String target, String replacement, EvaluationContext context) {
        CharacterSet characterSet = collation.getCharacterSet();
        var search = new SubstringSearch(target, context);
        long growthBytes = characterSet.countBytes(replacement) - characterSet.countBytes(target);
        long length = characterSet.countBytes(text) + search.countOccurrences(text) * growthBytes;
        return call.checkPacketLimit(length, context) ? search.replaceAll(text, replacement) : null;
    }

    private static Expression bindInsert(Call call) {
        Collation collation = call.resolveCollation(0);
        Operand<List<Long>> range = Operand.ofAll(List.of(call.asLong(1), call.asLong(2)));
        return deriveString(call.getDisplayLength(0) + call.getDisplayLength(3), collation)
                .apply(
                        call.asString(0, collation),
                        range,
                        call.asResultString(3, collation),
                        (text, positionAndLength, replacement, context) -> {
                            long position = positionAndLength.getFirst();
                            long length = positionAndLength.getLast();
                            if (position < 1 || position > Values.countCharacters(text)) {
                                return text;
                            }
                            String suffix = length < 0
                                    ? ""
                                    : StringSlicing.sliceCharacters(
                                            text, LongMath.saturatedAdd(position - 1, length), Long.MAX_VALUE);
                            return joinParts(
                                    call,
                                    collation,
                                    replacement,
                                    List.of(StringSlicing.sliceCharacters(text, 0, position - 1), suffix),
                                    context);
                        });
    }

    private static Expression bindElement(Call call) {
        Collation collation = call.resolveCollationFrom(1);
        Operand<Long> selector = call.asLong(0);
        List<Operand<String>> choices = call.asStringsFrom(1, collation);
        return deriveString(sumLengths(call), collation)
                .withTextOf(call.arguments().subList(1, call.size()))
                .build(call.arguments(), (row, context) -> {
                    Long position = selector.evaluate(row, context);
                    return position == null || position < 1 || position > choices.size()
                            ? null
                            : choices.get(position.intValue() - 1).evaluate(row, context);
                });
    }

    private static Expression bindMakeSet(Call call) {
        Collation collation = call.resolveCollationFrom(1);
        Operand<Long> selector = Operand.asBits(call.get(0));
        List<Operand<String>> choices = call.asStringsFrom(1, collation);
        return deriveString(sumLengths(call) + call.size(), collation)
                .withTextOf(call.arguments().subList(1, call.size()))
                .build(call.arguments(), (row, context) -> {
                    Long bits = selector.evaluate(row, context);
                    if (bits == null) {
                        return null;
                    }
                    List<String> members = new ArrayList<>();
                    for (int i = 0; i < Math.min(choices.size(), Long.SIZE); i++) {
                        String member =
                                (bits & (1L << i)) == 0 ? null : choices.get(i).evaluate(row, context);
                        if (member != null) {
                            members.add(member);
                        }
                    }
                    return call.checkResultLength(countJoinedBytes(collation, ",", members), context)
                            ? String.join(",", members)
                            : null;
                });
    }

    private static Expression bindExportSet(Call call) {
        Collation collation = call.resolveCollation(1, 2, 3);
        return deriveString(sumLengths(call) * Long.SIZE, collation)
                .apply(
                        Operand.asBits(call.get(0)),
                        Operand.ofAll(call.asStringsFrom(1, collation).subList(0, 3)),
                        call.asLong(4),
                        (bits, onOffSeparator, count, context) -> {
                            List<String> parts = IntStream.range(
                                            0, count < 0 || count > Long.SIZE ? Long.SIZE : count.intValue())
                                    .mapToObj(bit -> onOffSeparator.get((bits & (1L << bit)) == 0 ? 1 : 0))
                                    .toList();
                            return joinParts(call, collation, onOffSeparator.getLast(), parts, context);
                        });
    }

    private static @Nullable String joinParts(
            Call call, Collation collation, String separator, List<String> parts, EvaluationContext context) {
        return call.checkPacketLimit(countJoinedBytes(collation, separator, parts), context)
                ? String.join(separator, parts)
                : null;
    }

    private static long countJoinedBytes(Collation collation, String separator, List<String> parts) {
        long byteCount = collation.getCharacterSet().countBytes(separator) * Math.max(0, parts.size() - 1);
        for (String part : parts) {
            byteCount += collation.getCharacterSet().countBytes(part);
        }
        return byteCount;
    }

    private static long sumLengths(Call call) {
        return IntStream.range(0, call.size()).mapToLong(call::getDisplayLength).sum();
    }

    private static int getMaxCount(Call call, int index) {
        return Math.clamp(call.getConstantOr(index, Long.MAX_VALUE), 0, Integer.MAX_VALUE);
    }

    private static Derivation deriveString(long length, Collation collation) {
        return Derivation.of(SqlType.ofString(length, collation));
    }
}
