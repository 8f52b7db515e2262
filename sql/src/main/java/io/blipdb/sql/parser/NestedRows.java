package io.blipdb.sql.parser;

import com.google.common.collect.Streams;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.RowConstructor;
import java.util.List;
import java.util.stream.Stream;

/** Rows of one shape compare as the flat rows of their scalars: {@code ((a, b), c)} as {@code (a, b, c)}. */
final class NestedRows {
    private NestedRows() {}

    /** Returns {@code row} without nesting, if it and {@code other}, with which it is compared, are row constructors. */
    static ExpressionNode flattenRow(ExpressionNode row, ExpressionNode other) {
        return row instanceof RowConstructor constructor
                        && other instanceof RowConstructor
                        && constructor.values().stream().anyMatch(RowConstructor.class::isInstance)
                ? new RowConstructor(streamScalars(row, other).toList())
                : row;
    }

    private static Stream<ExpressionNode> streamScalars(ExpressionNode node, ExpressionNode other) {
        List<ExpressionNode> elements = getElements(node);
        List<ExpressionNode> otherElements = getElements(other);
        if (elements.size() != otherElements.size()) {
            throw new SqlException(ErrorCode.OPERAND_COLUMNS, elements.size());
        }
        return node instanceof RowConstructor
                ? Streams.zip(elements.stream(), otherElements.stream(), NestedRows::streamScalars)
                        .flatMap(scalars -> scalars)
                : Stream.of(node);
    }

    private static List<ExpressionNode> getElements(ExpressionNode node) {
        return node instanceof RowConstructor row ? row.values() : List.of(node);
    }
}
