package io.blipdb.sql.type;

/** The ordering rules of a collation, apart from padding. Sort keys are stored, so they must never change. */
interface StringOrder {
    int compare(String left, String right);

    byte[] createSortKey(String text);

    /** Returns the sort key of {@code text}, or a prefix of it of at least {@code minimumBytes} if that is cheaper. */
    default byte[] createLeadingSortKey(String text, int minimumBytes) {
        return createSortKey(text);
    }

    /** Returns whether LIKE distinguishes {@code codePoint} even from the characters with the same weights. */
    default boolean matchesOnlyItself(int codePoint) {
        return false;
    }

    default byte[] createSortKeyPrefix(String prefix) {
        return createSortKey(prefix);
    }
}
