package io.blipdb.sql.function.string;

import com.google.common.base.Ascii;
import io.blipdb.sql.error.SqlException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rewrites a regular expression from the syntax of ICU, which MySQL uses, to that of {@code java.util.regex}. */
final class PatternTranslation {
    /** The parts of a pattern that are longer than one character. */
    private static final Pattern TOKEN = Pattern.compile("""
\\\\Q.*?(?:\\\\E|\\z) | \\\\[pPNx]\\{[^}]*+} | \\\\k<\\w*+> | \\\\x\\p{XDigit}{1,2} | \\\\u\\p{XDigit}{4} | \\\\c?.
| \\[:(?<negation>\\^?)(?<className>[\\w=]++):] | \\[\\^?]? | --(?=\\[|\\\\[pP])
| \\(\\?\\#[^)]*+\\) | \\(\\?<\\w++> | \\(\\?[a-z-]++[:)] | .
""", Pattern.COMMENTS | Pattern.DOTALL);

    /** The characters whose case folding is longer than one character, such as ß, by that folding. */
    private static final Map<String, String> CHARACTERS_BY_FOLDING = findExpandingCharacters();

    private static final int MAX_FOLDING_LENGTH = 3;

    /** The alternatives for overlapping foldings, as in {@code ssss}, multiply with their length. */
    private static final int MAX_OVERLAP_LENGTH = 6;

    /** An empty group that precedes each case-insensitive back reference, and each cut in overlapping foldings. */
    private static final String INEXACT_FOLDING_MARKER = "(?i:)";

    private static final String COMPILED_FOLDING_MARKER = PatternProbes.insertProbes(INEXACT_FOLDING_MARKER);

    private static final Pattern CODE_POINT_ESCAPE =
            Pattern.compile("\\\\(?:x\\{(\\p{XDigit}{1,5})}|[xu](\\p{XDigit}+))");
    private static final Pattern FLAGS = Pattern.compile("\\(\\?([a-z]*)-?([a-z]*)[:)]");

    private final StringBuilder result = new StringBuilder();

    /** The case-insensitive literal letters that have not been appended yet. */
    private final StringBuilder letters = new StringBuilder();

    /** Whether each open group ignores case; the first element is that of the innermost. */
    private final Deque<Boolean> ignoresCaseByGroup = new ArrayDeque<>();

    private int classDepth;

    private PatternTranslation() {}

    static String translatePattern(CharSequence pattern, boolean ignoresCase) {
        PatternTranslation translation = new PatternTranslation();
        translation.ignoresCaseByGroup.push(ignoresCase);
        for (Matcher token = TOKEN.matcher(pattern); token.find(); ) {
            translation.appendToken(token);
        }
        translation.flushLetters(false);
        return translation.result.toString();
    }

    /** Returns whether {@code pattern} could miss a match in {@code text} by a long case folding, which Java lacks. */
    static boolean needsUnsupportedFolding(Pattern pattern, String text) {
        return pattern.pattern().contains(COMPILED_FOLDING_MARKER)
                && text.chars()
                        .anyMatch(unit -> unit > Ascii.MAX
                                && foldCase(Character.toString(unit)).length() > 1);
    }

    private void appendToken(Matcher token) {
        String text = token.group();
        String className = token.group("className");
        boolean foldsCase = classDepth == 0 && ignoresCaseByGroup.getFirst();
        if (className != null) {
            appendText((token.group("negation").isEmpty() ? "\\p{" : "\\P{")
                    + (className.contains("=") ? "" : "Is")
                    + className
                    + '}');
        } else if (classDepth > 0 && text.equals("--")) {
            throw SqlException.unsupported("the difference of character classes in a regular expression");
        } else if (foldsCase && text.startsWith("\\Q")) {
            text.substring(2, text.length() - (text.endsWith("\\E") ? 2 : 0))
                    .codePoints()
                    .forEach(codePoint -> appendCharacter(codePoint, "\\x{" + Integer.toHexString(codePoint) + "}"));
        } else if (foldsCase && text.matches("\\\\([1-9]|k<.*)")) {
            appendText(INEXACT_FOLDING_MARKER + text);
        } else if (classDepth == 0 && (text.startsWith("(") || text.equals(")"))) {
            appendGroupToken(text);
        } else if (foldsCase && !text.startsWith("[")) {
            Matcher escape = CODE_POINT_ESCAPE.matcher(text);
            appendCharacter(
                    escape.matches()
                            ? Integer.parseInt(escape.group(escape.group(1) == null ? 2 : 1), 16)
                            : text.codePointAt(0),
                    text);
        } else {
            classDepth += text.startsWith("[") ? 1 : classDepth > 0 && text.equals("]") ? -1 : 0;
            appendText(text);
        }
    }

    private void appendGroupToken(String text) {
        if (text.startsWith("(?#")) {
            return;
        }
        appendText(text);
        Matcher flags = FLAGS.matcher(text);
        boolean ignoresCase = ignoresCaseByGroup.getFirst();
        if (flags.matches()) {
            ignoresCase = (ignoresCase || flags.group(1).contains("i"))
                    && !flags.group(2).contains("i");
        }
        if (text.endsWith(")") && (text.length() > 1 || ignoresCaseByGroup.size() > 1)) {
            ignoresCaseByGroup.pop();
        }
        if (text.startsWith("(")) {
            ignoresCaseByGroup.push(ignoresCase);
        }
    }

    /** Appends {@code text}, which denotes {@code codePoint} if that is a letter. */
    private void appendCharacter(int codePoint, String text) {
        if (Character.isBmpCodePoint(codePoint) && Character.isLetter(codePoint)) {
            letters.appendCodePoint(codePoint);
        } else {
            appendText(text);
        }
    }

    private void appendText(String text) {
        flushLetters("*+?{".contains(text));
        result.append(text);
    }

    private void flushLetters(boolean repeatsLastLetter) {
        if (letters.isEmpty()) {
            return;
        }
        int end = letters.length() - (repeatsLastLetter ? 1 : 0);
        appendFolded(letters.substring(0, end));
        appendFolded(letters.substring(end));
        letters.setLength(0);
    }

    /** Appends what matches every string with the case folding of {@code text}. */
    private void appendFolded(String text) {
        String folding = text.chars()
                .mapToObj(Character::toString)
                .map(letter -> foldCase(letter).length() > 1 ? foldCase(letter) : letter)
                .collect(Collectors.joining());
        for (int start = 0, end; start < folding.length(); start = end) {
            end = start + 1;
            for (int position = start; position < end && position < start + MAX_OVERLAP_LENGTH; position++) {
                for (int length = 2; length <= MAX_FOLDING_LENGTH; length++) {
                    if (findCharacters(folding, position, length) != null) {
                        end = Math.max(end, position + length);
                    }
                }
            }
            if (end - start > MAX_OVERLAP_LENGTH && end < folding.length()) {
                result.append(INEXACT_FOLDING_MARKER);
            }
            result.append(formatAlternatives(folding.substring(start, end)));
        }
    }

    private static String formatAlternatives(String folding) {
        if (folding.length() < 2) {
            return folding;
        }
        StringJoiner alternatives = new StringJoiner("|", "(?:", ")");
        alternatives.add(folding.charAt(0) + formatAlternatives(folding.substring(1)));
        for (int length = 2; length <= MAX_FOLDING_LENGTH; length++) {
            String characters = findCharacters(folding, 0, length);
            if (characters != null) {
                alternatives.add("[" + characters + "]" + formatAlternatives(folding.substring(length)));
            }
        }
        return alternatives.toString();
    }

    private static @Nullable String findCharacters(String folding, int start, int length) {
        return start + length > folding.length()
                ? null
                : CHARACTERS_BY_FOLDING.get(foldCase(folding.substring(start, start + length)));
    }

    private static Map<String, String> findExpandingCharacters() {
        return IntStream.rangeClosed(0, Character.MAX_VALUE)
                .filter(Character::isLetter)
                .mapToObj(Character::toString)
                .filter(letter -> foldCase(letter).length() > 1)
                .collect(Collectors.groupingBy(PatternTranslation::foldCase, Collectors.joining()));
    }

    private static String foldCase(String text) {
        return text.toLowerCase(Locale.ROOT).toUpperCase(Locale.ROOT).toLowerCase(Locale.ROOT);
    }
}
