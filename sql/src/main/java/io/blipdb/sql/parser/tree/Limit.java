package io.blipdb.sql.parser.tree;

import org.jspecify.annotations.Nullable;

/** Each value is an INTEGER or UNSIGNED_INTEGER literal, or a parameter. */
public record Limit(ExpressionNode rowCount, @Nullable ExpressionNode offset) {}
