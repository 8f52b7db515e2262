package io.blipdb.replication.transfer;

/**
 * How many chunks may be in flight. More than the link holds only build a queue, behind which the protocol's messages
 * wait, so the window converges to the size at which the median round trip is twice the shortest.
 */
final class CongestionWindow {
    /** Scheduling delays on a busy donor look like a queue, and would shrink the window until the link idles. */
    static final int MIN_CHUNK_COUNT = 8;

    static final int MAX_CHUNK_COUNT = 64;

    private long minRoundTripNanos = Long.MAX_VALUE;
    private double chunkCount = MIN_CHUNK_COUNT;

    int getChunkCount() {
        return (int) chunkCount;
    }

    /** Changes the window by about one chunk a round trip. One that the rate limit leaves unused does not grow. */
    void recordRoundTrip(long roundTripNanos, int outstandingCount) {
        minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
        if (roundTripNanos >= 2 * minRoundTripNanos) {
            chunkCount = Math.max(chunkCount - 1 / chunkCount, MIN_CHUNK_COUNT);
        } else if (outstandingCount >= getChunkCount()) {
            chunkCount = Math.min(chunkCount + 1 / chunkCount, MAX_CHUNK_COUNT);
        }
    }
}
