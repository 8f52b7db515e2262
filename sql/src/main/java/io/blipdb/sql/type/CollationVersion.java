package io.blipdb.sql.type;

/** The rules by which a table's columns compare and its keys are built. The names are stored in the catalog. */
public enum CollationVersion {
    /** ICU's approximation of the Unicode collations. A table that was created before cluster version 3 starts here. */
    VERSION_1,
    /** MySQL's weights, from the tables of {@link WeightTable}. */
    VERSION_2
}
