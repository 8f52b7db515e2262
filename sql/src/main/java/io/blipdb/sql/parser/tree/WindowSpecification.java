package io.blipdb.sql.parser.tree;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A window, which extends the named window {@code baseName} if that is not null. {@code OVER w} has only a base. */
public record WindowSpecification(
        @Nullable String baseName,
        List<ExpressionNode> partitionBy,
        List<OrderItem> orderBy,
        @Nullable Frame frame) {
    public enum FrameUnit {
        ROWS,
        RANGE
    }

    public enum BoundKind {
        UNBOUNDED_PRECEDING,
        PRECEDING,
        CURRENT_ROW,
        FOLLOWING,
        UNBOUNDED_FOLLOWING
    }

    public record Frame(FrameUnit unit, Bound start, Bound end) {}

    /** PRECEDING and FOLLOWING have an {@code offset}, with an {@code intervalUnit} if it is an INTERVAL. */
    public record Bound(
            BoundKind kind,
            @Nullable ExpressionNode offset,
            @Nullable IntervalUnit intervalUnit) {}
}
