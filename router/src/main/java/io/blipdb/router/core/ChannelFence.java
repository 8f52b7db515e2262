package io.blipdb.router.core;

import io.blipdb.router.protocol.CommitOutcome;
import io.blipdb.router.protocol.FenceReply;
import io.blipdb.router.protocol.FenceRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Decides when a channel needs a fence, and tells the sessions that have left it what their streams committed. */
final class ChannelFence {
    /** The delay before a fence is repeated, usually through another node. It doubles each time. */
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(320);

    /** A fence also lets the cluster discard the outcomes of ended streams, and keeps the channel from expiring. */
    private static final long RENEWAL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(20);

    /** {@code firstNumber} is that of the first fence that covers the stream, or that queries an open one. */
    private record AwaitedStream(Stream stream, long firstNumber, boolean isRemoved) {}

    private final Map<Integer, AwaitedStream> awaitedByStreamId = new LinkedHashMap<>();
    private long sentNumber;
    private long confirmedNumber;
    /** The fence that has to be confirmed without delay. */
    private long requiredNumber;

    private long sentNanos;
    private long retryDelayNanos;

    ChannelFence(long nowNanos) {
        sentNanos = nowNanos;
    }

    void awaitOutcome(Stream stream, boolean isRemoved) {
        requireFence();
        awaitedByStreamId.put(stream.id(), new AwaitedStream(stream, requiredNumber, isRemoved));
    }

    boolean hasAwaitedStreams() {
        return !awaitedByStreamId.isEmpty();
    }

    void requireFence() {
        requiredNumber = sentNumber + 1;
    }

    /** Returns whether every required fence is in force. */
    boolean isConfirmed() {
        return confirmedNumber >= requiredNumber;
    }

    boolean isDue(long nowNanos) {
        // Dormant sessions leave at each tick, and nobody waits for their fence.
        return (sentNumber < requiredNumber && (hasAwaitedStreams() || nowNanos - sentNanos >= RETRY_DELAY_NANOS))
                || nowNanos - sentNanos >= (isConfirmed() ? RENEWAL_INTERVAL_NANOS : retryDelayNanos);
    }

    FenceRequest createRequest(long channelId, int lastStreamId, List<Integer> openStreamIds, long nowNanos) {
        retryDelayNanos =
                sentNumber < requiredNumber ? RETRY_DELAY_NANOS : Math.min(2 * retryDelayNanos, MAX_RETRY_DELAY_NANOS);
        sentNanos = nowNanos;
        return new FenceRequest(
                channelId, ++sentNumber, lastStreamId, openStreamIds, List.copyOf(awaitedByStreamId.keySet()));
    }

    /** Returns whether the reply has ended the wait of any session. */
    boolean handleReply(FenceReply reply) {
        confirmedNumber = Math.max(confirmedNumber, reply.number());
        boolean hasResolved = false;
        for (int streamId : new ArrayList<>(awaitedByStreamId.keySet())) {
            AwaitedStream awaited = awaitedByStreamId.get(streamId);
            if (awaited != null && awaited.firstNumber() <= reply.number()) {
                byte[] encoded = reply.outcomeByStreamId().get(streamId);
                CommitOutcome outcome = encoded == null ? null : CommitOutcome.decode(encoded);
                awaitedByStreamId.remove(streamId);
                hasResolved = true;
                RoutedSession session = awaited.stream().session();
                if (!awaited.isRemoved()) {
                    session.onOutcomeQueried(awaited.stream(), outcome);
                } else if (reply.isKnown()) {
                    session.onFenced(outcome);
                } else {
                    session.closeAsLost();
                }
            }
        }
        return hasResolved;
    }
}
