package io.blipdb.sql.parser.tree;

/** A binary operator that compares two scalars or two rows. */
public enum ComparisonOperator {
    EQUAL,
    NULL_SAFE_EQUAL,
    NOT_EQUAL,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL
}
