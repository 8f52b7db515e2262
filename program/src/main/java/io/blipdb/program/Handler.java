package io.blipdb.program;

import java.util.List;

/**
 * A declared condition handler.
 *
 * @param exitsBlock false for a CONTINUE handler
 * @param block the one that declares it
 */
record Handler(List<ConditionFilter> filters, boolean exitsBlock, Label body, Program.Span block) {
    /** Returns whether the handler matches the number or SQL state of {@code condition}, and not only its category. */
    boolean namesCondition(Condition condition) {
        return filters.stream()
                .anyMatch(
                        filter -> !(filter instanceof ConditionFilter.Category) && filter.matchesCondition(condition));
    }

    boolean isWithinBlockOf(Handler other) {
        return other.block.containsIndex(body.getIndex());
    }
}
