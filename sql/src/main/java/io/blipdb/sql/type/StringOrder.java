package io.blipdb.sql.type;

/** The ordering rules of a collation, apart from padding. Sort keys are stored, so they must never change. */
interface StringOrder {
    int compare(String left, String right);

    byte[] createSortKey(String text);

    default byte[] createSortKeyPrefix(String prefix) {
        return createSortKey(prefix);
    }
}
