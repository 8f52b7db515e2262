package io.blipdb.replication.lock;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The clock of {@code lock_wait_timeout}. It stops during a blip, which can prolong any table lock and must cause no error. An
 * impairment that outlasts the eviction timeout is no blip. Any thread may read it.
 */
final class LockWaitTicker extends Ticker {
    /** A longer interval between ticks is a pause of this process. */
    private static final long MAX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A node that is impaired again sooner continues its impairment, so a node that often lags cannot stop the clock for ever. */
    private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Tick(long timeNanos, long valueNanos, boolean isStopped) {
        long getValueAt(long nowNanos) {
            return valueNanos + (isStopped ? 0 : Math.clamp(nowNanos - timeNanos, 0, MAX_STEP_NANOS));
        }
    }

    private record Impairment(long startNanos, long endNanos) {}

    private final Ticker ticker;
    private final long maxBlipNanos;
    private final Map<Integer, Impairment> impairmentsByNodeId = new HashMap<>();
    private volatile Tick lastTick;

    LockWaitTicker(Ticker ticker, Duration evictionTimeout) {
        this.ticker = ticker;
        maxBlipNanos = evictionTimeout.toNanos();
        lastTick = new Tick(ticker.read(), 0, false);
    }

    @Override
    public long read() {
        return lastTick.getValueAt(ticker.read());
    }

    /** {@code impairedNodeIds} are the nodes of the view that are unreachable or lag. One thread at a time calls it. */
    void onTick(Set<Integer> impairedNodeIds) {
        long nowNanos = ticker.read();
        impairmentsByNodeId.values().removeIf(impairment -> nowNanos - impairment.endNanos() >= RECOVERY_NANOS);
        boolean isBlip = false;
        for (int nodeId : impairedNodeIds) {
            Impairment earlier = impairmentsByNodeId.get(nodeId);
            long startNanos = earlier == null ? nowNanos : earlier.startNanos();
            impairmentsByNodeId.put(nodeId, new Impairment(startNanos, nowNanos));
            isBlip |= nowNanos - startNanos < maxBlipNanos;
        }
        lastTick = new Tick(nowNanos, lastTick.getValueAt(nowNanos), isBlip);
    }
}
