package io.blipdb.sql.catalog;

/** The weights from which the keys of a table were built. The names are stored in the catalog. */
public enum CollationVersion {
    /** ICU's approximation of the Unicode collations in release 0.1.0. This release cannot compute such keys. */
    VERSION_1,
    /** MySQL's weights. */
    VERSION_2
}
