package io.blipdb.program;

import java.util.List;

/**
 * A declared condition handler.
 *
 * @param exitsBlock false for a CONTINUE handler
 * @param block the one that declares it
 */
record Handler(List<ConditionFilter> filters, boolean exitsBlock, Label body, Program.Span block) {
    boolean isWithinBlockOf(Handler other) {
        return other.block.containsIndex(body.getIndex());
    }
}
