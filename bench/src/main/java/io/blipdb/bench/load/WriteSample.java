package io.blipdb.bench.load;

/**
 * One committed write transaction.
 *
 * @param arrivalMillis scheduled arrival, from the start of the run
 * @param nodeIndex the node at which it arrived
 */
public record WriteSample(long arrivalMillis, long latencyMicros, int nodeIndex) {
    private static final int NODE_BITS = 6;
    private static final int LATENCY_BITS = 30;
    private static final long MAXIMUM_LATENCY_MICROS = (1L << LATENCY_BITS) - 1;

    public long getCommitMillis() {
        return arrivalMillis + latencyMicros / 1000;
    }

    /** Packs the sample into 8 bytes, since a run keeps tens of millions. */
    long encode() {
        return (((arrivalMillis << LATENCY_BITS) | Math.min(latencyMicros, MAXIMUM_LATENCY_MICROS)) << NODE_BITS)
                | nodeIndex;
    }

    static WriteSample decode(long bits) {
        return new WriteSample(
                bits >>> (LATENCY_BITS + NODE_BITS),
                (bits >>> NODE_BITS) & MAXIMUM_LATENCY_MICROS,
                (int) bits & ((1 << NODE_BITS) - 1));
    }
}
