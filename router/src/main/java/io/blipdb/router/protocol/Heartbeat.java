package io.blipdb.router.protocol;

import io.netty.buffer.ByteBuf;

/**
 * A node's immediate answer to a ping. Each ping also starts a read barrier unless one is pending, so a node that has no
 * quorum or is behind in applying reports a growing wait.
 *
 * @param isPrimary whether the latest barrier succeeded
 * @param lastBarrierNanos how long the latest barrier took
 * @param pendingBarrierNanos the age of the pending barrier, or 0
 * @param uptimeNanos how long the process has served routers, since its code is slow until it is compiled
 */
public record Heartbeat(
        boolean isPrimary, boolean isDraining, long lastBarrierNanos, long pendingBarrierNanos, long uptimeNanos) {
    public static Heartbeat readFrom(ByteBuf source) {
        return new Heartbeat(
                source.readBoolean(), source.readBoolean(), source.readLong(), source.readLong(), source.readLong());
    }

    public void writeTo(ByteBuf target) {
        target.writeBoolean(isPrimary).writeBoolean(isDraining);
        target.writeLong(lastBarrierNanos).writeLong(pendingBarrierNanos).writeLong(uptimeNanos);
    }
}
