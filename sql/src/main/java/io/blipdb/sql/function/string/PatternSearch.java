package io.blipdb.sql.function.string;

import com.google.common.base.CharMatcher;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.function.Call;
import io.blipdb.sql.type.Values;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The search of one string with {@code java.util.regex}, whose syntax is nearly that of the ICU library in MySQL.
 * Backtracking is bounded by counting the characters that the matcher reads, and the {@link PatternProbes} that it passes.
 */
final class PatternSearch {
    private static final long BASE_READ_LIMIT = 2_000_000;
    private static final long READ_LIMIT_PER_CHARACTER = 100;

    private static final int READS_PER_REPORT = 256;
    private static final int MAX_PATTERN_LENGTH = 65_535;
    private static final long BYTES_PER_PATTERN_CHARACTER = 100;
    private static final long COMPARISONS_PER_PATTERN_CHARACTER = 32;

    /** Java builds a table for a pattern that starts with a literal, in quadratic time. A leading probe prevents that. */
    private static final int MAX_OPTIMIZED_LENGTH = 1024;

    /** The operator of character classes, within which Java permits empty quotations, and the flag x white space and a comment. */
    private static final Pattern INTERSECTION = Pattern.compile("&(?:\\s|\\\\Q\\\\E)*+[&#]");

    /** In Java each can double the time of one character's test, which cannot be interrupted. */
    private static final int MAX_INTERSECTION_COUNT = 12;

    private final String text;
    private final Matcher matcher;

    private final EvaluationContext context;

    PatternSearch(Pattern pattern, String text, EvaluationContext context) {
        if (PatternTranslation.needsUnsupportedFolding(pattern, text)) {
            throw SqlException.unsupported(
                    "a case-insensitive back reference, or run of more than seven s, in text with a letter such as ß");
        }
        this.text = text;
        this.context = context;
        this.matcher = pattern.matcher(new MeteredText(text, pattern.pattern().length(), context))
                .useTransparentBounds(true);
    }

    /**
     * Compiles {@code pattern} with the flags of a {@code match_type} argument; a later flag overrides an earlier one.
     */
    static Pattern compilePattern(String pattern, String options, Call call, EvaluationContext context) {
        int flags = Pattern.UNICODE_CHARACTER_CLASS;
        for (int i = 0; i < options.length(); i++) {
            flags = switch (options.charAt(i)) {
                case 'c' -> flags & ~Pattern.CASE_INSENSITIVE;
                case 'i' -> flags | Pattern.CASE_INSENSITIVE;
                case 'm' -> flags | Pattern.MULTILINE;
                case 'n' -> flags | Pattern.DOTALL;
                case 'u' -> flags | Pattern.UNIX_LINES;
                default -> throw new SqlException(ErrorCode.WRONG_ARGUMENTS, call.name());
            };
        }
        if (pattern.length() > MAX_PATTERN_LENGTH) {
            throw new SqlException(ErrorCode.REGEXP_PATTERN_TOO_BIG);
        }
        // Java would read the word boundaries of MySQL 5.7 as character classes.
        if (pattern.isEmpty() || pattern.contains("[[:<:]]") || pattern.contains("[[:>:]]")) {
            throw new SqlException(ErrorCode.REGEXP_ILLEGAL_ARGUMENT);
        }
        context.countComparisons(COMPARISONS_PER_PATTERN_CHARACTER * pattern.length());
        // Each unclosed token, such as a comment, reads the rest of the pattern.
        String translated = PatternTranslation.translatePattern(
                new MeteredText(pattern, 0, context), (flags & Pattern.CASE_INSENSITIVE) != 0);
        int classOffset = translated.indexOf('[');
        if (classOffset >= 0
                && INTERSECTION
                                .matcher(translated)
                                .region(classOffset, translated.length())
                                .results()
                                .count()
                        > MAX_INTERSECTION_COUNT) {
            throw new SqlException(ErrorCode.REGEXP_TIME_OUT);
        }
        context.reserveCopyMemory(call, BYTES_PER_PATTERN_CHARACTER * translated.length());
        try {
            // A probe could complete an invalid pattern. The empty alternative avoids the table of a literal.
            var _ = Pattern.compile("|" + translated, flags);
        } catch (PatternSyntaxException e) {
            throw createSyntaxError(e).withCause(e);
        }
        try {
            return Pattern.compile(
                    (pattern.length() > MAX_OPTIMIZED_LENGTH ? PatternProbes.PROBE : "")
                            + PatternProbes.insertProbes(translated),
                    flags);
        } catch (PatternSyntaxException e) {
            throw new SqlException(ErrorCode.REGEXP_PATTERN_TOO_BIG).withCause(e);
        }
    }

    private static SqlException createSyntaxError(PatternSyntaxException cause) {
        return switch (cause.getDescription()) {
            case "Unclosed group", "Unmatched closing ')'" -> new SqlException(ErrorCode.REGEXP_MISMATCHED_PAREN);
            case "Illegal repetition range" -> new SqlException(ErrorCode.REGEXP_MAX_LT_MIN);
            case "Unclosed character class" -> new SqlException(ErrorCode.REGEXP_MISSING_CLOSE_BRACKET);
            case "Illegal character range" -> new SqlException(ErrorCode.REGEXP_INVALID_RANGE);
            default -> new SqlException(ErrorCode.REGEXP_RULE_SYNTAX, 1, cause.getIndex());
        };
    }

    /** Skips the text before the 1-based {@code position}. */
    PatternSearch startAt(long position) {
        if (position < 1 || position > Values.countCharacters(text) + 1L) {
            throw new SqlException(ErrorCode.REGEXP_INDEX_OUTOFBOUNDS_ERROR);
        }
        matcher.region(text.offsetByCodePoints(0, (int) position - 1), text.length())
                .useAnchoringBounds(false);
        return this;
    }

    /** Advances by {@code occurrence} matches, and at least by one. */
    boolean findOccurrence(long occurrence) {
        try {
            boolean isFound = matcher.find();
            for (long count = 1; isFound && count < occurrence; count++) {
                isFound = matcher.find();
            }
            return isFound;
        } catch (StackOverflowError _) {
            // The matcher recurses for each repetition of a group, and holds no lock or shared state.
            throw new SqlException(ErrorCode.REGEXP_TIME_OUT);
        }
    }

    String getMatch() {
        return matcher.group();
    }

    /** Returns the 1-based position of the start of the match, or of the character after it. */
    long getPosition(boolean isAfterMatch) {
        return text.codePointCount(0, isAfterMatch ? matcher.end() : matcher.start()) + 1L;
    }

    /** Replaces one match, or all if {@code occurrence} is 0. Returns null if the result grows too long. */
    @Nullable
    String replaceMatches(String replacement, long occurrence, Call call) {
        StringBuilder result = new StringBuilder();
        long referenceCount = CharMatcher.is('$').countIn(replacement);
        for (boolean isFound = findOccurrence(occurrence); isFound; isFound = occurrence == 0 && findOccurrence(1)) {
            context.countComparisons(replacement.length());
            if (referenceCount > 0) {
                context.reserveValueMemory(call, result.length() + referenceCount * findLongestGroupLength());
            }
            try {
                matcher.appendReplacement(result, replacement);
            } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
                throw new SqlException(ErrorCode.REGEXP_INDEX_OUTOFBOUNDS_ERROR).withCause(e);
            }
            if (!call.checkResultLength(result.length(), context)) {
                return null;
            }
        }
        return matcher.appendTail(result).toString();
    }

    private int findLongestGroupLength() {
        context.countComparisons(matcher.groupCount());
        return IntStream.rangeClosed(0, matcher.groupCount())
                .map(group -> matcher.end(group) - matcher.start(group))
                .max()
                .orElseThrow();
    }

    private static final class MeteredText implements CharSequence {
        private final String text;
        private final EvaluationContext context;
        private long remainingReads;
        private long remainingProbes;

        MeteredText(String text, int patternLength, EvaluationContext context) {
            this.text = text;
            this.context = context;
            this.remainingReads = BASE_READ_LIMIT + READ_LIMIT_PER_CHARACTER * text.length();
            // Without backtracking, each probe of the pattern is passed once at each position.
            this.remainingProbes = remainingReads + (long) patternLength * text.length();
        }

        @Override
        public char charAt(int index) {
            countStep(--remainingReads);
            return text.charAt(index);
        }

        @Override
        public int length() {
            countStep(--remainingProbes);
            return text.length();
        }

        private void countStep(long remainingCount) {
            if (remainingCount < 0) {
                throw new SqlException(ErrorCode.REGEXP_TIME_OUT);
            }
            if (remainingCount % READS_PER_REPORT == 0) {
                context.countComparisons(READS_PER_REPORT);
            }
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return text.substring(start, end);
        }

        @Override
        public String toString() {
            return text;
        }
    }
}
