package io.blipdb.server.monitor;

import java.util.List;

/**
 * The clients of one node during about a second. Latencies run from a request's arrival.
 *
 * @param slowestRequestMicros includes the requests that are still waiting
 */
public record Traffic(
        int connectionCount,
        long commitsPerSecond,
        long requestsPerSecond,
        long refusalsPerSecond,
        long requestP50Micros,
        long requestP99Micros,
        long slowestRequestMicros,
        List<Router> routers) {
    /** The part of a router's traffic that goes to this node. */
    public record Router(String name, String host, int sessionCount, long requestsPerSecond, boolean silent) {}
}
