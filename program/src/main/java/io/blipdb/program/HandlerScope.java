package io.blipdb.program;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The handlers of one block, and those of the blocks around it. */
record HandlerScope(List<Handler> handlers, @Nullable HandlerScope parent) {
    static final HandlerScope EMPTY = new HandlerScope(List.of(), null);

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
