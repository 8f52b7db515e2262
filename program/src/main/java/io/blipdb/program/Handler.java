package io.blipdb.program;

import java.util.List;

/**
 * A declared condition handler.
 *
 * @param exitsBlock false for a CONTINUE handler
 * @param blockStart the first instruction of the block that declares it
 */
record Handler(List<ConditionFilter> filters, boolean exitsBlock, Label body, Label blockStart, Label blockEnd) {
    boolean isWithinBlockOf(Handler other) {
        return body.getIndex() >= other.blockStart.getIndex() && body.getIndex() < other.blockEnd.getIndex();
    }
}
