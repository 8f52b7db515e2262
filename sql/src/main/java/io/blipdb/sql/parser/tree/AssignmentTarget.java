package io.blipdb.sql.parser.tree;

/** What a statement of a stored program assigns to. */
public sealed interface AssignmentTarget {
    record Local(int slot) implements AssignmentTarget {}

    record User(String name) implements AssignmentTarget {}
}
