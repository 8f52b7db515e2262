package io.blipdb.mysql;

import org.HdrHistogram.Histogram;

/**
 * What the clients of a node experienced during an interval. It covers queries, executions and preparations.
 *
 * @param latencyMicros from reading a request, before any queue, to the end of its response or connection
 * @param refusedCount requests that got error 1047
 * @param unansweredCount requests whose connection closed, or whose session a router moved away
 */
public record RequestStatistics(Histogram latencyMicros, long refusedCount, long unansweredCount) {
    static final int SIGNIFICANT_DIGITS = 2;

    public static RequestStatistics createEmpty() {
        return new RequestStatistics(new Histogram(SIGNIFICANT_DIGITS), 0, 0);
    }

    /** Returns the sum, which takes over the histogram of this instance. */
    public RequestStatistics addStatistics(RequestStatistics other) {
        latencyMicros.add(other.latencyMicros);
        return new RequestStatistics(
                latencyMicros, refusedCount + other.refusedCount, unansweredCount + other.unansweredCount);
    }
}
