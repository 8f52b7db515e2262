package io.blipdb.sql.function.string;

import io.blipdb.sql.error.SqlException;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Rewrites a regular expression from the syntax of ICU, which MySQL uses, to that of {@code java.util.regex}. */
final class PatternTranslation {
    /** The parts of a pattern that are longer than one character. */
    private static final Pattern TOKEN = Pattern.compile("""
\\\\Q.*?(?:\\\\E|\\z) | \\\\[pPNx]\\{[^}]*+} | \\\\k<\\w*+> | \\\\[xu]\\p{XDigit}{1,4} | \\\\c?.
| \\[:(?<negation>\\^?)(?<className>[\\w=]++):] | \\[\\^?]? | --(?=\\[|\\\\[pP])
| \\(\\?\\#[^)]*+\\) | \\(\\?<\\w++> | \\(\\?[a-z-]++[:)] | .
""", Pattern.COMMENTS | Pattern.DOTALL);

    /** The characters whose case folding is longer than one character, such as ß, by that folding. */
    private static final Map<String, String> CHARACTERS_BY_FOLDING = findExpandingCharacters();

    private static final int MAX_FOLDING_LENGTH = 3;

    private PatternTranslation() {}

    static String translatePattern(String pattern, boolean ignoresCase) {
        StringBuilder result = new StringBuilder();
        Matcher token = TOKEN.matcher(pattern);
        int classDepth = 0;
        for (int position = 0; position < pattern.length() && token.find(position); ) {
            String text = token.group();
            String className = token.group("className");
            if (className != null) {
                result.append(token.group("negation").isEmpty() ? "\\p{" : "\\P{")
                        .append(className.contains("=") ? "" : "Is")
                        .append(className)
                        .append('}');
            } else if (classDepth > 0 && text.equals("--")) {
                throw SqlException.unsupported("the difference of character classes in a regular expression");
            } else if (classDepth == 0 && ignoresCase && Character.isLetter(text.codePointAt(0))) {
                text = appendLetters(pattern, position, result);
            } else if (classDepth > 0 || !text.startsWith("(?#")) {
                classDepth += text.startsWith("[") ? 1 : classDepth > 0 && text.equals("]") ? -1 : 0;
                result.append(text);
            }
            position += text.length();
        }
        return result.toString();
    }

    /** Appends the letter at {@code start}, or alternatives if it starts a long case folding. Returns the consumed text. */
    private static String appendLetters(String pattern, int start, StringBuilder result) {
        for (int end = Math.min(pattern.length(), start + MAX_FOLDING_LENGTH); end > start; end--) {
            String letters = pattern.substring(start, end);
            boolean splitsRepetition =
                    end > start + 1 && end < pattern.length() && "*+?{".indexOf(pattern.charAt(end)) >= 0;
            String folding = foldCase(letters);
            if (!splitsRepetition && CHARACTERS_BY_FOLDING.containsKey(folding)) {
                result.append("(?:")
                        .append(folding)
                        .append("|[")
                        .append(CHARACTERS_BY_FOLDING.get(folding))
                        .append("])");
                return letters;
            }
        }
        String letter = Character.toString(pattern.codePointAt(start));
        result.append(letter);
        return letter;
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
