package io.blipdb.sql.catalog;

/**
 * The oldest rules that may have computed or checked a stored value of a table. The names are stored in the catalog. A
 * release that changes the result of an expression appends a constant, which queues every table for its migration.
 */
public enum RulesVersion {
    /** Foreign keys on text were also checked by other collations. */
    RELEASE_0_1,
    /** A migration has found a generated value that differs from its expression. */
    MISMATCHED,
    /** Also that of the tables of release 0.1.0 that 0.2.0 or 0.3.0 has migrated, whose stored columns were kept. */
    RELEASE_0_2,
    RELEASE_0_3,
    RELEASE_0_4;

    public static final RulesVersion CURRENT = RELEASE_0_4;

    public boolean isBefore(RulesVersion other) {
        return compareTo(other) < 0;
    }
}
