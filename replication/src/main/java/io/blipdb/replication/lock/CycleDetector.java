package io.blipdb.replication.lock;

import org.jspecify.annotations.Nullable;

/**
 * Tells whether the requests of one holder close a cycle, while the table changes only by that holder's requests and grants. It
 * searches backwards and forwards in turn, so it costs as much as the shorter of the two searches.
 */
final class CycleDetector {
    private static final int INITIAL_STEP_COUNT = 16;

    private final LockRules rules;
    private @Nullable DependentSearch dependents;

    CycleDetector(LockRules rules) {
        this.rules = rules;
    }

    boolean closesCycle(QueuedRequest request) {
        if (!rules.mayCloseCycle(request)) {
            return false;
        }
        // The request may also wait for a granted lock of a visited holder, which only a new search finds. It is then
        // blocked,
        // so that happens once.
        if (dependents != null
                && (request.waitsBehindAny(dependents.getVisited()) || findsCycle(request, dependents))) {
            return true;
        }
        dependents = new DependentSearch(rules.queues(), request.holder);
        return findsCycle(request, dependents);
    }

    private boolean findsCycle(QueuedRequest request, DependentSearch unconditionalSearch) {
        DependentSearch search = unconditionalSearch;
        for (long stepCount = 1, nextCheckCount = INITIAL_STEP_COUNT; ; stepCount++) {
            if (search.isFinished() && search.equals(unconditionalSearch)) {
                search = search.createConditionalSearch();
            }
            if (search.isFinished()) {
                return false;
            }
            QueuedRequest waiter = search.takeStep();
            if (waiter != null && WaitForGraph.findEdge(request, waiter) != null) {
                return true;
            }
            if (stepCount == nextCheckCount) {
                if (BlockerSearch.excludesCycle(rules, request, stepCount)) {
                    return false;
                }
                nextCheckCount *= 2;
            }
        }
    }
}
