package io.blipdb.program;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The handlers of one block, and those of the blocks around it.
 *
 * @param isActive false while the block initializes its variables. As in MySQL, a condition that one of its handlers matches is then not handled at all.
 */
record HandlerScope(
        List<Handler> handlers, boolean isActive, @Nullable HandlerScope parent) {
    static final HandlerScope EMPTY = new HandlerScope(List.of(), true, null);

    boolean isPending(Handler handler) {
        return !isActive && handlers.contains(handler);
    }

    /** Returns the most specific handler of the innermost block that has one for {@code condition}. */
    @Nullable
    Handler findHandler(Condition condition) {
        Handler found = null;
        int specificity = -1;
        for (Handler handler : handlers) {
            for (ConditionFilter filter : handler.filters()) {
                if (filter.getSpecificity() > specificity && filter.matchesCondition(condition)) {
                    found = handler;
                    specificity = filter.getSpecificity();
                }
            }
        }
        return found != null || parent == null ? found : parent.findHandler(condition);
    }
}
