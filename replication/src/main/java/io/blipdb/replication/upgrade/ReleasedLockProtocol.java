package io.blipdb.replication.upgrade;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Ticker;
import io.blipdb.group.Channel;
import io.blipdb.group.Group;
import io.blipdb.replication.codec.BinaryWriter;

/**
 * What the members of release 0.3.0 expect of a peer's lock manager. They need its heartbeats to tell a failed member from their
 * own isolation, and only the peer itself releases the locks of its earlier process. The apply thread owns it.
 */
public final class ReleasedLockProtocol {
    /** The context of its broadcasts. A later tick repeats one that fails. */
    public static final Object BROADCAST_CONTEXT = new Object();

    private static final int HEARTBEAT_FORMAT = 2;
    private static final long HEARTBEAT_INTERVAL_NANOS = MILLISECONDS.toNanos(15);
    private static final long RELEASE_INTERVAL_NANOS = MILLISECONDS.toNanos(150);

    /** A longer interval between two ticks was a pause, in which no session could move. */
    private static final long MAX_TICK_NANOS = MILLISECONDS.toNanos(100);

    private final Group group;
    private final Ticker ticker;
    private long lastTickNanos;

    // On a clock that advances while the node is in the primary component.
    private long primaryNanos;
    private long nextHeartbeatNanos;
    private long nextReleaseNanos;

    public ReleasedLockProtocol(Group group, Ticker ticker) {
        this.group = group;
        this.ticker = ticker;
        this.lastTickNanos = ticker.read();
    }

    /** Runs while the node is in the primary component. */
    public void onTick(ReleasedLockTable table, long appliedSeqno) {
        long nowNanos = ticker.read();
        primaryNanos += Math.min(nowNanos - lastTickNanos, MAX_TICK_NANOS);
        lastTickNanos = nowNanos;
        if (primaryNanos >= nextHeartbeatNanos) {
            nextHeartbeatNanos = primaryNanos + HEARTBEAT_INTERVAL_NANOS;
            sendHeartbeats(appliedSeqno);
        }
        if (primaryNanos >= nextReleaseNanos) {
            nextReleaseNanos = primaryNanos + RELEASE_INTERVAL_NANOS;
            boolean areSessionsMoving =
                    primaryNanos < group.getEvictionTimeout().toNanos();
            byte[] entry = table.encodeReleaseEntry(group.getLocalMemberId(), areSessionsMoving);
            if (entry != null) {
                group.broadcast(entry, BROADCAST_CONTEXT);
            }
        }
    }

    private void sendHeartbeats(long appliedSeqno) {
        byte[] heartbeat = new BinaryWriter(8)
                .writeByte(HEARTBEAT_FORMAT)
                .writeVarint(appliedSeqno)
                .toByteArray();
        for (int memberId : group.getStatus().view().memberIds()) {
            if (memberId != group.getLocalMemberId()) {
                group.send(memberId, Channel.LOCKS, heartbeat);
            }
        }
    }
}
