package io.blipdb.sql.account;

/** Case-sensitive matching of identifiers and host addresses against patterns with {@code %}, {@code _} and escapes. */
public final class WildcardPattern {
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
}
