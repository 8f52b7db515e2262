package io.blipdb.sql.expression.operator;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Values;
import java.util.Arrays;
import java.util.List;

/** A compiled LIKE pattern. Matching backtracks only to the last {@code %}, so it is never exponential. */
public final class LikePattern {
    public static final int DEFAULT_ESCAPE = '\\';

    private static final int ANY_CHARACTER = -1;
    private static final int ANY_SEQUENCE = -2;
    private static final int NO_ESCAPE = -3;

    /** Code points and wildcards. */
    private final int[] elements;

    private LikePattern(int[] elements) {
        this.elements = elements;
    }

    public static LikePattern compile(String pattern, int escape) {
        int[] elements = pattern.codePoints().toArray();
        int size = 0;
        int index = 0;
        while (index < elements.length) {
            int current = elements[index++];
            if (current == escape && index < elements.length) {
                elements[size++] = elements[index++];
            } else {
                elements[size++] = current == '%' ? ANY_SEQUENCE : current == '_' ? ANY_CHARACTER : current;
            }
        }
        return new LikePattern(Arrays.copyOf(elements, size));
    }

    /** Creates {@code operand LIKE pattern ESCAPE escape}. */
    public static Expression createPredicate(Expression operand, Expression pattern, Expression escape) {
        Collation collation = Coercions.resolveCollation(List.of(operand, pattern), "like", Collation.DEFAULT);
        Operand<LikePattern> compiled = Operand.ofAll(List.of(
                        Operand.asString(pattern, collation),
                        Operand.asString(escape, collation).orElse("\\")))
                .mapCached((texts, context) -> {
                    context.reserveValueMemory(
                            pattern, (long) Integer.BYTES * texts.getFirst().length());
                    return compile(texts.getFirst(), parseEscape(texts.getLast()));
                });
        return Derivation.of(SqlType.PREDICATE)
                .apply(
                        Operand.asString(operand, collation),
                        compiled,
                        (text, matcher, context) -> Logic.toValue(matcher.matches(text, collation, context)));
    }

    /** Returns the characters of {@code pattern} before its first wildcard. */
    public static String getLiteralPrefix(String pattern, int escape) {
        int[] prefix = Arrays.stream(compile(pattern, escape).elements)
                .takeWhile(element -> element >= 0)
                .toArray();
        return new String(prefix, 0, prefix.length);
    }

    public boolean matches(String text, Collation collation, EvaluationContext context) {
        int textIndex = 0;
        int patternIndex = 0;
        int retryTextIndex = 0;
        int retryPatternIndex = -1;
        context.countComparisons(((long) text.length() + elements.length) / EvaluationContext.BYTES_PER_COMPARISON);
        for (int stepCount = 1; textIndex < text.length(); stepCount++) {
            if (stepCount % EvaluationContext.COMPARISONS_PER_REPORT == 0) {
                context.countComparisons(EvaluationContext.COMPARISONS_PER_REPORT);
            }
            int current = text.codePointAt(textIndex);
            boolean hasElement = patternIndex < elements.length;
            if (hasElement && elements[patternIndex] == ANY_SEQUENCE) {
                retryPatternIndex = ++patternIndex;
                retryTextIndex = textIndex;
            } else if (hasElement
                    && (elements[patternIndex] == ANY_CHARACTER
                            || collation.areCharactersEqual(elements[patternIndex], current))) {
                patternIndex++;
                textIndex += Character.charCount(current);
            } else if (retryPatternIndex < 0 || retryPatternIndex == elements.length) {
                return retryPatternIndex >= 0;
            } else {
                retryTextIndex += Character.charCount(text.codePointAt(retryTextIndex));
                textIndex = retryTextIndex;
                patternIndex = retryPatternIndex;
            }
        }
        while (patternIndex < elements.length && elements[patternIndex] == ANY_SEQUENCE) {
            patternIndex++;
        }
        return patternIndex == elements.length;
    }

    private static int parseEscape(String escape) {
        if (Values.countCharacters(escape) > 1) {
            throw new SqlException(ErrorCode.WRONG_ARGUMENTS, "ESCAPE");
        }
        return escape.isEmpty() ? NO_ESCAPE : escape.codePointAt(0);
    }
}
