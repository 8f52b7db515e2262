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

    /** Returns {@code value} after all {@code steps}, or null if it is absent or a step is rejected. */
    public static byte @Nullable [] applySteps(DeltaEvaluator evaluator, byte @Nullable [] value, List<byte[]> steps) {
        byte[] current = value;
        for (int index = 0; index < steps.size() && current != null; index++) {
            current = evaluator.applyDelta(current, steps.get(index));
        }
        return current;
    }
}
