package io.blipdb.sql.parser.tree;

/** An associative operator of three-valued logic. */
public enum LogicalOperator {
    AND,
    OR,
    XOR
}
