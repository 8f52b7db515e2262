package io.blipdb.sql.session;

import com.google.common.base.Ticker;
import io.blipdb.sql.session.plan.WorkHistory;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * The executions of one event loop that are within its budget, but take many times as long as a point read. The loop runs
 * them for a millisecond between two polls, so hundreds of them delay no short statement, and still get all time that is left.
 * A turn lasts as long as the wait for it if that is longer, or an overload of point reads would starve them. Their plans take
 * turns. It holds at most one execution per connection.
 */
final class SlowExecutionQueue {
    static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final Ticker ticker;
    private final Executor afterNextPoll;
    private final SequencedMap<WorkHistory, Queue<Runnable>> executionsByPlan = new LinkedHashMap<>();
    private boolean isScheduled;
    private long scheduledNanos;

    SlowExecutionQueue(Ticker ticker, Executor afterNextPoll) {
        this.ticker = ticker;
        this.afterNextPoll = afterNextPoll;
    }

    void addExecution(WorkHistory plan, Runnable execution) {
        executionsByPlan.computeIfAbsent(plan, _ -> new ArrayDeque<>()).add(execution);
        scheduleTurn();
    }

    private void scheduleTurn() {
        if (!isScheduled && !executionsByPlan.isEmpty()) {
            isScheduled = true;
            scheduledNanos = ticker.read();
            afterNextPoll.execute(this::runTurn);
        }
    }

    private void runTurn() {
        long startNanos = ticker.read();
        long turnNanos = Math.max(TURN_NANOS, startNanos - scheduledNanos);
        try {
            do {
                Map.Entry<WorkHistory, Queue<Runnable>> next = executionsByPlan.pollFirstEntry();
                Runnable execution = next.getValue().remove();
                if (!next.getValue().isEmpty()) {
                    executionsByPlan.put(next.getKey(), next.getValue());
                }
                execution.run();
            } while (!executionsByPlan.isEmpty() && ticker.read() - startNanos < turnNanos);
        } finally {
            isScheduled = false;
            scheduleTurn();
        }
    }
}
