package io.blipdb.sql.parser.tree;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query expression. It is the body of another one only if it is parenthesized and has clauses of its own. */
public record Query(
        @Nullable With with,
        QueryBody body,
        List<OrderItem> orderBy,
        @Nullable Limit limit) implements Statement, QueryBody {}
