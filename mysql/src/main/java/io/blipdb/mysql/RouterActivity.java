package io.blipdb.mysql;

/**
 * A router as one node sees it.
 *
 * @param requestCount the inputs from its clients since the previous poll
 * @param silent whether its pings have stopped on all channels
 */
public record RouterActivity(String name, String host, int sessionCount, long requestCount, boolean silent) {
    RouterActivity addChannel(RouterActivity other) {
        return new RouterActivity(
                name,
                host,
                sessionCount + other.sessionCount,
                requestCount + other.requestCount,
                silent && other.silent);
    }
}
