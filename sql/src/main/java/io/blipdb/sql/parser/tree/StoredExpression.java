package io.blipdb.sql.parser.tree;

/** An expression of a table definition, with source {@code text} that parses to it under the default sql_mode. */
public record StoredExpression(ExpressionNode expression, String text) {}
