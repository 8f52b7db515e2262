package io.blipdb.sql.function.string;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.Values;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;

/**
 * The search of one string with {@code java.util.regex}, whose syntax is nearly that of the ICU library in MySQL.
 * Backtracking is bounded by counting the characters that the matcher reads.
 */
final class PatternSearch {
    private static final long BASE_READ_LIMIT = 2_000_000;
    private static final long READ_LIMIT_PER_CHARACTER = 100;

    /** A compiled pattern takes about a hundred bytes for each character. */
    private static final int MAX_PATTERN_LENGTH = 65_535;

    private final String text;
    private final Matcher matcher;

    PatternSearch(Pattern pattern, String text) {
        if (PatternTranslation.needsUnsupportedFolding(pattern, text)) {
            throw SqlException.unsupported(
                    "a case-insensitive back reference, or run of more than seven s, in text with a letter such as ß");
        }
        this.text = text;
        this.matcher = pattern.matcher(new MeteredText(text));
    }

    /**
     * Compiles {@code pattern} with the flags of a {@code match_type} argument; a later flag overrides an earlier one.
     */
    static Pattern compilePattern(String pattern, String options, String functionName) {
        int flags = Pattern.UNICODE_CHARACTER_CLASS;
        for (int i = 0; i < options.length(); i++) {
            flags = switch (options.charAt(i)) {
                case 'c' -> flags & ~Pattern.CASE_INSENSITIVE;
                case 'i' -> flags | Pattern.CASE_INSENSITIVE;
                case 'm' -> flags | Pattern.MULTILINE;
                case 'n' -> flags | Pattern.DOTALL;
                case 'u' -> flags | Pattern.UNIX_LINES;
                default -> throw new SqlException(ErrorCode.WRONG_ARGUMENTS, functionName);
            };
        }
        if (pattern.length() > MAX_PATTERN_LENGTH) {
            throw new SqlException(ErrorCode.REGEXP_PATTERN_TOO_BIG);
        }
        // Java would read the word boundaries of MySQL 5.7 as character classes.
        if (pattern.isEmpty() || pattern.contains("[[:<:]]") || pattern.contains("[[:>:]]")) {
            throw new SqlException(ErrorCode.REGEXP_ILLEGAL_ARGUMENT);
        }
        try {
            return Pattern.compile(
                    PatternTranslation.translatePattern(pattern, (flags & Pattern.CASE_INSENSITIVE) != 0), flags);
        } catch (PatternSyntaxException e) {
            throw createSyntaxError(e).withCause(e);
        }
    }

    private static SqlException createSyntaxError(PatternSyntaxException cause) {
        return switch (cause.getDescription()) {
            case "Unclosed group", "Unmatched closing ')'" -> new SqlException(ErrorCode.REGEXP_MISMATCHED_PAREN);
            case "Illegal repetition range" -> new SqlException(ErrorCode.REGEXP_MAX_LT_MIN);
            case "Unclosed character class" -> new SqlException(ErrorCode.REGEXP_MISSING_CLOSE_BRACKET);
            case "Illegal character range" -> new SqlException(ErrorCode.REGEXP_INVALID_RANGE);
            default -> new SqlException(ErrorCode.REGEXP_RULE_SYNTAX, 1, cause.getIndex() + 1);
        };
    }

    /** Skips the text before the 1-based {@code position}. */
    PatternSearch startAt(long position) {
        if (position < 1 || position > Values.countCharacters(text) + 1L) {
            throw new SqlException(ErrorCode.REGEXP_INDEX_OUTOFBOUNDS_ERROR);
        }
        matcher.region(text.offsetByCodePoints(0, (int) position - 1), text.length())
                .useAnchoringBounds(false)
                .useTransparentBounds(true);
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
    String replaceMatches(String replacement, long occurrence, IntPredicate isLengthAllowed) {
        StringBuilder result = new StringBuilder();
        for (boolean isFound = findOccurrence(occurrence); isFound; isFound = occurrence == 0 && findOccurrence(1)) {
            try {
                matcher.appendReplacement(result, replacement);
            } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
                throw new SqlException(ErrorCode.REGEXP_INDEX_OUTOFBOUNDS_ERROR).withCause(e);
            }
            if (!isLengthAllowed.test(result.length())) {
                return null;
            }
        }
        return matcher.appendTail(result).toString();
    }

    private static final class MeteredText implements CharSequence {
        private final String text;
        private long remainingReads;

        MeteredText(String text) {
            this.text = text;
            this.remainingReads = BASE_READ_LIMIT + READ_LIMIT_PER_CHARACTER * text.length();
        }

        @Override
        public char charAt(int index) {
            if (--remainingReads < 0) {
                throw new SqlException(ErrorCode.REGEXP_TIME_OUT);
            }
            return text.charAt(index);
        }

        @Override
        public int length() {
            return text.length();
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
