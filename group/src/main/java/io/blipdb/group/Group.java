package io.blipdb.group;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Primary-component virtual synchrony with a uniform total order: a message is delivered only once it is durable on a
 * quorum. Every method is thread-safe and returns without blocking. Callbacks run on the group's thread and must not
 * block.
 */
public interface Group {
    /** The largest payload of {@link #broadcast}. */
    int MAX_MESSAGE_BYTES = 512 << 20;

    /** A payload above this size takes several round trips, and so gains from {@link #broadcastInBackground}. */
    int LARGE_MESSAGE_BYTES = 128 << 10;

    /** The largest payload of {@link #send}. */
    int MAX_DIRECT_MESSAGE_BYTES = 4 << 20;

    int getLocalMemberId();

    /** Returns how long a member may be unreachable before it leaves the view. */
    default Duration getEvictionTimeout() {
        return GroupConfig.DEFAULT_EVICTION_TIMEOUT;
    }

    /** Joins the group and delivers everything after {@code position}, which the consumer's store holds durably. */
    void start(DeliveryPosition position, GroupListener listener);

    /**
     * Orders {@code payload}, which must not be modified afterwards, exactly once and FIFO per member. {@code context}
     * comes back exactly once: in the local {@link Delivery.Message} or in {@link GroupListener#onBroadcastFailed}.
     */
    void broadcast(byte[] payload, Object context);

    /** Like {@link #broadcast}, except that this member's later messages may be ordered first instead of waiting for it. */
    default void broadcastInBackground(byte[] payload, Object context) {
        broadcast(payload, context);
    }

    /**
     * Like {@link #broadcastInBackground}, in two steps: members receive {@code payload} as a {@link Delivery.Preview}, and the
     * message takes its position in the order once {@code trailer} completes normally, with a few bytes. Until then this
     * member's other background or fragmented messages wait. A group may omit both steps.
     */
    default void broadcastWithTrailer(byte[] payload, CompletableFuture<byte[]> trailer, Object context) {
        broadcastInBackground(payload, context);
    }

    /** Finds a seqno at or after every message that any member delivered before this call. Calls share rounds. */
    void requestBarrier(BarrierCallback callback);

    /** Reports that all batches through {@code seqno} are applied, which reopens the delivery window. */
    void acknowledge(long seqno);

    /** Reports that a restart resumes at or after {@code position}, so the log may discard what precedes it. */
    void reportDurable(DeliveryPosition position);

    /** Retains the log after the last {@link #reportDurable} position. A donor pins before it creates a checkpoint. */
    LogPin pinLog();

    /**
     * Answers {@link GroupListener#onFullCopyNeeded}: delivery resumes after {@code position}, which the store now
     * holds durably. After a failed copy, pass the unchanged position to be asked again with current donors.
     */
    void installFullCopy(DeliveryPosition position);

    /** Sends {@code payload} to one member, possibly the local one. It may be lost, duplicated or reordered. */
    void send(int memberId, Channel channel, byte[] payload);

    /**
     * Replaces the configured members, which adds, removes or reweights some. Fails unless a quorum of the new members is
     * reachable within the eviction timeout, at most one member is new, and the change obeys the growth limit. Completes
     * once the votes follow the new list, which waits for the newcomer to catch up.
     */
    CompletableFuture<Void> reconfigure(List<Member> members);

    /**
     * Accuses the members of {@code memberMask}, one bit per id, as if they had been unreachable for the eviction timeout. They
     * stay outside the view while a quorum does so. Each call replaces the previous one.
     */
    default void accuseMembers(long memberMask) {}

    /**
     * While {@code isIsolated}, this member exchanges only messages of {@link Channel#RESOURCES} with the others, as if the network
     * lost all others. It therefore receives and acknowledges no further entry.
     */
    default void setIsolated(boolean isIsolated) {}

    /** Hands over the sequencer role and leaves the view before a shutdown. Completes within a few seconds. */
    CompletableFuture<Void> leave();

    /** Returns a recent status without waiting for the group's thread. */
    GroupStatus getStatus();
}
