package io.blipdb.sql.account;

import java.util.Comparator;

/** Case-sensitive matching of identifiers and host addresses against patterns with {@code %}, {@code _} and escapes. */
public final class WildcardPattern {
    /** A later first wildcard is more specific. Among equals, so is a longer pattern without its {@code %} signs. */
    static final Comparator<String> SPECIFICITY = Comparator.comparingInt(WildcardPattern::countPrefixCharacters)
            .thenComparingInt(pattern -> pattern.replace("%", "").length())
            .thenComparing(pattern -> pattern.indexOf('%') < 0);

    private WildcardPattern() {}

    /** Takes at most {@code pattern.length() * text.length()} steps, because only the last {@code %} is retried. */
    public static boolean matchesText(String pattern, String text) {
        int patternIndex = 0;
        int textIndex = 0;
        int retryPatternIndex = -1;
        int retryTextIndex = 0;
        while (textIndex < text.length()) {
            if (patternIndex < pattern.length()) {
                char symbol = pattern.charAt(patternIndex++);
                if (symbol == '%') {
                    retryPatternIndex = patternIndex;
                    retryTextIndex = textIndex;
                    continue;
                }
                char literal =
                        symbol == '\\' && patternIndex < pattern.length() ? pattern.charAt(patternIndex++) : symbol;
                if (symbol == '_' || literal == text.charAt(textIndex)) {
                    textIndex++;
                    continue;
                }
            }
            if (retryPatternIndex < 0) {
                return false;
            }
            patternIndex = retryPatternIndex;
            textIndex = ++retryTextIndex;
        }
        return pattern.chars().skip(patternIndex).allMatch(symbol -> symbol == '%');
    }

    /** Returns the number of characters before the first wildcard, or {@link Integer#MAX_VALUE} if there is none. */
    private static int countPrefixCharacters(String pattern) {
        int characterCount = 0;
        int index = 0;
        while (index < pattern.length()) {
            char symbol = pattern.charAt(index);
            if (symbol == '%' || symbol == '_') {
                return characterCount;
            }
            index += symbol == '\\' ? 2 : 1;
            characterCount++;
        }
        return Integer.MAX_VALUE;
    }
}
