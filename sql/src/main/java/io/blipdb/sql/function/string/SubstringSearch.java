package io.blipdb.sql.function.string;

import io.blipdb.sql.expression.EvaluationContext;

/**
 * Finds {@code target}, which is not empty, by its code units. A search of {@link String} can take the product of both lengths
 * in one call, so it gets only a prefix, and each candidate is reported to {@code context}.
 */
final class SubstringSearch {
    private static final int MAX_PREFIX_LENGTH = 8;

    private final String target;
    private final String prefix;
    private final EvaluationContext context;

    SubstringSearch(String target, EvaluationContext context) {
        this.target = target;
        this.prefix = target.substring(0, Math.min(target.length(), MAX_PREFIX_LENGTH));
        this.context = context;
    }

    /** Returns the first occurrence at or after {@code startIndex}, or -1. */
    int findNext(String text, int startIndex) {
        int index = text.indexOf(prefix, startIndex);
        while (index >= 0 && !matchesAt(text, index)) {
            index = text.indexOf(prefix, index + 1);
        }
        return index;
    }

    /** Returns the last occurrence at or before {@code startIndex}, or -1. */
    int findPrevious(String text, int startIndex) {
        int index = text.lastIndexOf(prefix, startIndex);
        while (index >= 0 && !matchesAt(text, index)) {
            index = text.lastIndexOf(prefix, index - 1);
        }
        return index;
    }

    /** Counts the occurrences from the left, without overlaps. */
    long countOccurrences(String text) {
        long count = 0;
        for (int index = findNext(text, 0); index >= 0; index = findNext(text, index + target.length())) {
            count++;
        }
        return count;
    }

    String replaceAll(String text, String replacement) {
        StringBuilder result = new StringBuilder();
        int copiedLength = 0;
        for (int index = findNext(text, 0); index >= 0; index = findNext(text, copiedLength)) {
            result.append(text, copiedLength, index).append(replacement);
            copiedLength = index + target.length();
        }
        return copiedLength == 0
                ? text
                : result.append(text, copiedLength, text.length()).toString();
    }

    private boolean matchesAt(String text, int index) {
        context.countComparisons(1L + target.length() / EvaluationContext.BYTES_PER_COMPARISON);
        return text.startsWith(target, index);
    }
}
