package io.blipdb.router.core;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** The nodes that one request has left without a response. It may be the reason why they crash. */
final class RequestAttempts {
    private static final int MAX_CRASH_COUNT = 2;

    /** A node that is running out of heap answers for a moment after each collection. */
    private static final long MIN_RECOVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A node that runs out of memory stalls first, so it may crash after the request has left, until {@code expiryNanos}. */
    private record Attempt(NodeChannel channel, NodeProcess process, long expiryNanos, boolean wasStalled) {
        String zone() {
            return channel.getNode().zone();
        }

        boolean hasCrashed() {
            return process.hasCrashed() && process.getCloseNanos() - expiryNanos < 0;
        }

        boolean mayHaveCrashed(long nowNanos) {
            return hasCrashed() || (process.isSuspected(nowNanos) && process.getCloseNanos() - expiryNanos < 0);
        }
    }

    private final List<Attempt> attempts = new ArrayList<>();

    void addAttempt(NodeChannel channel, long nowNanos) {
        attempts.removeIf(attempt -> nowNanos - attempt.expiryNanos() > 0 && !attempt.mayHaveCrashed(nowNanos));
        NodeProcess process = channel.getProcess();
        boolean wasStalled = !process.hasCrashed() && !process.isSuspected(nowNanos);
        attempts.add(new Attempt(channel, process, nowNanos + channel.getEvictionTimeoutNanos(), wasStalled));
    }

    void clear() {
        attempts.clear();
    }

    boolean isEmpty() {
        return attempts.isEmpty();
    }

    /** Returns whether a node that the request has left has crashed, or is still stalled and may yet crash. */
    boolean hasFailedNode(long nowNanos) {
        return attempts.stream()
                .anyMatch(attempt -> attempt.hasCrashed()
                        || (attempt.channel().hasFailedWithin(MIN_RECOVERY_NANOS)
                                && nowNanos - attempt.expiryNanos() < 0));
    }

    /** Selects the zones in which no node may have crashed under the request if one is healthy, and otherwise all. */
    Predicate<NodeChannel> preferZones(Balancer balancer, long nowNanos) {
        Predicate<NodeChannel> isIntact =
                channel -> !mayHaveCrashIn(channel.getNode().zone(), nowNanos);
        return balancer.hasChannel(isIntact) ? isIntact : _ -> true;
    }

    private boolean mayHaveCrashIn(String zone, long nowNanos) {
        return attempts.stream().anyMatch(attempt -> attempt.zone().equals(zone) && attempt.mayHaveCrashed(nowNanos));
    }

    /**
     * With {@code hasSeveralZones}, the crashes of one zone count once, since they may have a common cause. A node that stalled
     * first counts by itself, because the request then left it for a node that still worked.
     */
    boolean hasReachedCrashLimit(boolean hasSeveralZones) {
        return reachesLimit(Attempt::hasCrashed, hasSeveralZones);
    }

    /** Like {@link #hasReachedCrashLimit}, but also counts the crashes that are not confirmed yet. */
    boolean mayHaveReachedCrashLimit(boolean hasSeveralZones, long nowNanos) {
        return reachesLimit(attempt -> attempt.mayHaveCrashed(nowNanos), hasSeveralZones);
    }

    private boolean reachesLimit(Predicate<Attempt> isCounted, boolean hasSeveralZones) {
        // A request may have visited one process several times. Its latest attempt decides.
        Map<NodeProcess, Object> causesByProcess = new HashMap<>();
        for (Attempt attempt : attempts) {
            if (isCounted.test(attempt)) {
                causesByProcess.put(
                        attempt.process(),
                        hasSeveralZones && !attempt.wasStalled() ? attempt.zone() : attempt.process());
            }
        }
        return causesByProcess.values().stream().distinct().count() >= MAX_CRASH_COUNT;
    }
}
