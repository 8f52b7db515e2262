package io.blipdb.sql.parser.tree;

/** One sort key. An INTEGER literal is the position of a select item. */
public record OrderItem(ExpressionNode expression, boolean descending) {}
