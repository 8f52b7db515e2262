package io.blipdb.replication.certification;

import io.blipdb.replication.DeltaEvaluator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The deltas of one transaction on one key.
 *
 * @param result the value that the steps produce at {@code baseSeqno}. If the key has not been written since, every
 *     node applies it without reading the row, so that a delta on a cold row costs no disk read in the apply stage.
 */
public record GuardedDelta(byte[] key, List<byte[]> steps, long baseSeqno, byte[] result) {
    /** A transaction that changes one row more often writes it instead, since each read replays all steps. */
    public static final int MAX_STEP_COUNT = 16;

    /** Lets the short rows of a small writeset grow. It is part of the certification rules. */
    private static final int GROWTH_ALLOWANCE_BYTES = 4096;

    /**
     * Returns how large the results of a writeset's {@code deltas} may be together. Other commits may have grown their
     * rows, whereas every limit on heap and disk space measures the writeset.
     */
    public static long computeMaxResultBytes(List<GuardedDelta> deltas) {
        long maxBytes = GROWTH_ALLOWANCE_BYTES;
        for (GuardedDelta delta : deltas) {
            maxBytes += 2L * delta.result().length;
        }
        return maxBytes;
    }

    /** Returns {@code value} after all {@code steps}, or null if it is absent or a step is rejected. */
    public static byte @Nullable [] applySteps(DeltaEvaluator evaluator, byte @Nullable [] value, List<byte[]> steps) {
        byte[] current = value;
        for (int index = 0; index < steps.size() && current != null; index++) {
            current = evaluator.applyDelta(current, steps.get(index));
        }
        return current;
    }
}
