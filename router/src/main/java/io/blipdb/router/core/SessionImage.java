package io.blipdb.router.core;

import io.blipdb.router.protocol.Fields;
import io.blipdb.router.protocol.Progress;
import io.blipdb.router.protocol.Resumption;
import io.blipdb.router.protocol.Resumption.RecordedRequest;
import io.blipdb.router.protocol.StateEntry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The router's copy of a session as of its latest response: its state, and the requests of its open transaction. */
final class SessionImage {
    /** With {@link #MAX_RECORD_BYTES}, this keeps a resumption within one frame. */
    private static final int MAX_STATE_BYTES = 8 << 20;

    private static final int MAX_RECORD_BYTES = 2 << 20;
    private static final int OBJECT_OVERHEAD_BYTES = 96;

    private final Map<Long, StateEntry> state = new LinkedHashMap<>();
    private List<RecordedRequest> record = new ArrayList<>();
    private byte[] status = Fields.NO_BYTES;
    private long stateBytes;
    private long recordBytes;
    private int flags;
    private int moveCount;

    /** Nodes send only changes, so a session whose state was discarded can never move again. */
    private boolean isStateDiscarded;

    private boolean isRecordDiscarded;

    /** {@code request} is null if it was too large to keep. */
    void applyProgress(Progress progress, byte @Nullable [] request) {
        flags = progress.flags();
        if (isStateDiscarded) {
            return;
        }
        status = progress.status();
        for (StateEntry change : progress.changes()) {
            applyChange(change);
        }
        if (progress.hasFlag(Progress.CLEARS_RECORD)) {
            record.clear();
            recordBytes = 0;
            isRecordDiscarded = false;
        }
        if (progress.hasFlag(Progress.RECORDS_REQUEST) && !isRecordDiscarded) {
            recordRequest(request, progress.additions());
        }
        if (stateBytes > MAX_STATE_BYTES) {
            discardLargerPart();
        }
    }

    boolean isMovable() {
        return (flags & Progress.MOVABLE) != 0 && !isStateDiscarded && !isRecordDiscarded;
    }

    /** Returns whether a resumption would continue the session with its transaction aborted. */
    boolean isResumableAfterLoss() {
        return (flags & Progress.RESUMABLE_AFTER_LOSS) != 0 && !isStateDiscarded;
    }

    /** Returns whether a move would have to replay requests. */
    boolean hasRecord() {
        return !record.isEmpty();
    }

    boolean hasOnlyRead() {
        return hasRecord() && (flags & Progress.HAS_ONLY_READ) != 0;
    }

    /** Returns whether the session has no lock that would expire while it waits for its node. */
    boolean canWaitWithoutTimeout() {
        return hasOnlyRead() && (flags & Progress.HOLDS_NAMED_LOCKS) == 0;
    }

    /** Returns whether another node can test the replay without an effect on the open transaction. */
    boolean canProbe() {
        return hasOnlyRead() || (hasRecord() && (flags & Progress.CAN_PROBE_WRITES) != 0);
    }

    boolean allowsEarlyBegin() {
        return isMovable() && flags == (Progress.MOVABLE | Progress.CLEARS_RECORD | Progress.ALLOWS_EARLY_BEGIN);
    }

    /** Returns no bytes if there is no entry with {@code key}. */
    byte[] getStateValue(long key) {
        StateEntry entry = state.get(key);
        return entry == null ? Fields.NO_BYTES : entry.value();
    }

    long getSizeBytes() {
        return stateBytes + recordBytes + status.length;
    }

    /** Frees memory, at the price that the session cannot move until its transaction ends, or never. */
    void discardLargerPart() {
        if (stateBytes > recordBytes) {
            isStateDiscarded = true;
            state.clear();
            stateBytes = 0;
        }
        discardRecord();
    }

    Resumption createResumption(boolean isProbe) {
        if (isResumableAfterLoss()) {
            // The transaction is aborted from here on, so a further move loses nothing.
            flags |= Progress.MOVABLE;
        }
        return new Resumption(isProbe, ++moveCount, List.copyOf(state.values()), status, record);
    }

    private void applyChange(StateEntry change) {
        StateEntry previous = change.value().length == 0 ? state.remove(change.key()) : state.put(change.key(), change);
        stateBytes += computeSizeBytes(change) - computeSizeBytes(previous);
    }

    private void recordRequest(byte @Nullable [] request, byte[] additions) {
        if (request == null || recordBytes + request.length + additions.length > MAX_RECORD_BYTES) {
            discardRecord();
        } else {
            record.add(new RecordedRequest(request, additions));
            recordBytes += OBJECT_OVERHEAD_BYTES + request.length + additions.length;
        }
    }

    private void discardRecord() {
        isRecordDiscarded = true;
        record = new ArrayList<>();
        recordBytes = 0;
    }

    private static long computeSizeBytes(@Nullable StateEntry entry) {
        return entry == null || entry.value().length == 0 ? 0 : OBJECT_OVERHEAD_BYTES + entry.value().length;
    }
}
