package io.blipdb.sql.parser;

import io.blipdb.sql.parser.tree.Statement;

/** A statement with {@code parameterCount} placeholders. */
public record ParsedStatement(Statement statement, int parameterCount) {}
