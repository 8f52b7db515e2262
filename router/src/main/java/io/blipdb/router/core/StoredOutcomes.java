package io.blipdb.router.core;

import com.google.common.primitives.Ints;
import io.blipdb.router.protocol.CommitOutcome;
import io.blipdb.router.protocol.Fields;
import io.blipdb.router.protocol.Progress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The outcomes of the current request that are too large for a writeset. The node sends each before its commit, which then
 * carries a reference. All stay until the request ends, because only a fence tells which has committed last.
 */
final class StoredOutcomes {
    /** It differs from the progress of any commit, which is {@link Progress#MOVABLE}. */
    private static final Progress REFERENCE_PROGRESS = new Progress(0, List.of(), Fields.NO_BYTES, Fields.NO_BYTES);

    private final Map<ByteBuffer, CommitOutcome> outcomesByReference = new HashMap<>();
    private int sizeBytes;

    int getSizeBytes() {
        return sizeBytes;
    }

    /** Returns the reference, which is encoded as an outcome of the same request. */
    byte[] addOutcome(byte[] encodedOutcome) {
        CommitOutcome outcome = CommitOutcome.decode(encodedOutcome);
        byte[] index = Ints.toByteArray(outcomesByReference.size());
        byte[] reference = new CommitOutcome(outcome.requestIndex(), REFERENCE_PROGRESS, index).encode();
        outcomesByReference.put(ByteBuffer.wrap(reference), outcome);
        sizeBytes += encodedOutcome.length;
        return reference;
    }

    /** Returns {@code outcome} unless it is a reference. */
    CommitOutcome resolveReference(CommitOutcome outcome) {
        return outcomesByReference.getOrDefault(ByteBuffer.wrap(outcome.encode()), outcome);
    }

    void clear() {
        outcomesByReference.clear();
        sizeBytes = 0;
    }
}
