package io.blipdb.mysql;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Limits how many requests outside a transaction an event loop starts between two polls of its sockets. In an overload
 * the backlog then waits here, while open transactions stay short. Otherwise each of their statements would wait behind
 * all connections, and they would conflict far more often. It holds at most one request per connection.
 */
final class RequestQueue {
    /** A smaller batch costs capacity; see journal/application-workloads.md. */
    static final int MAX_STARTS_PER_POLL = 128;

    private record Entry(int requestCount, Runnable starter) {}

    private final Executor afterNextPoll;
    private final Queue<Entry> requests = new ArrayDeque<>();
    private int remainingStartCount = MAX_STARTS_PER_POLL;
    private boolean isScheduled;

    RequestQueue(Executor afterNextPoll) {
        this.afterNextPoll = afterNextPoll;
    }

    /** Returns whether a request may start now. If not, the caller passes it to {@link #addRequest}. */
    boolean tryStartRequest() {
        return tryStartRequests(1);
    }

    /** Like {@link #tryStartRequest}, for requests that start together. They may exceed the limit. */
    boolean tryStartRequests(int requestCount) {
        if (isScheduled || remainingStartCount <= 0) {
            return false;
        }
        remainingStartCount -= requestCount;
        return true;
    }

    /** {@code request} must not throw. */
    void addRequest(Runnable request) {
        addRequests(1, request);
    }

    void addRequests(int requestCount, Runnable starter) {
        requests.add(new Entry(requestCount, starter));
        if (!isScheduled) {
            isScheduled = true;
            afterNextPoll.execute(this::startRequests);
        }
    }

    private void startRequests() {
        remainingStartCount = MAX_STARTS_PER_POLL;
        while (remainingStartCount > 0 && !requests.isEmpty()) {
            Entry entry = requests.remove();
            remainingStartCount -= entry.requestCount();
            entry.starter().run();
        }
        isScheduled = !requests.isEmpty();
        if (isScheduled) {
            afterNextPoll.execute(this::startRequests);
        }
    }
}
