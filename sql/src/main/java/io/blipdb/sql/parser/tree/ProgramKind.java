package io.blipdb.sql.parser.tree;

/** The kinds of stored programs. */
public enum ProgramKind {
    PROCEDURE,
    FUNCTION,
    TRIGGER
}
