package io.blipdb.replication.lock;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * Delays the revocations of a node that rarely gets a processor. It reads the heartbeats late, so {@link
 * HolderMonitor#TIMEOUT_NANOS} can pass while the holder's node is as fast as itself. The monitor of the {@link LockManager}
 * guards it.
 */
final class RevocationFilter {
    /** A failure must last for this many ticks of this node. With a processor, it has 15 within the timeout. */
    private static final int MIN_TICK_COUNT = 10;

    /** The times of the ticks within the latest timeout. */
    private final Queue<Long> tickTimesNanos = new ArrayDeque<>();

    /** For each proposed revocation, the {@link #tickCount} at the start of its timeout. */
    private Map<LockCommand, Long> startTickCounts = Map.of();

    private long tickCount;

    void recordTick(long nowNanos) {
        tickCount++;
        tickTimesNanos.add(nowNanos);
        while (nowNanos - tickTimesNanos.element() >= HolderMonitor.TIMEOUT_NANOS) {
            tickTimesNanos.remove();
        }
    }

    /** Returns those of {@code revocations} that are due, in their order. One that a call omits starts again. */
    List<LockCommand> selectDueRevocations(List<LockCommand> revocations) {
        Map<LockCommand, Long> previousCounts = startTickCounts;
        startTickCounts = new HashMap<>();
        List<LockCommand> dueRevocations = new ArrayList<>();
        for (LockCommand revocation : revocations) {
            long startTickCount = previousCounts.getOrDefault(revocation, tickCount - tickTimesNanos.size());
            startTickCounts.put(revocation, startTickCount);
            if (tickCount - startTickCount >= MIN_TICK_COUNT) {
                dueRevocations.add(revocation);
            }
        }
        return dueRevocations;
    }
}
