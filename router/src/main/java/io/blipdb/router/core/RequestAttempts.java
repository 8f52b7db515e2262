package io.blipdb.router.core;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The nodes that one request has left without a response. It may be the reason why they crash. */
final class RequestAttempts {
    private static final int MAX_CRASH_COUNT = 2;

    /** A node that is running out of heap answers for a moment after each collection. */
    private static final long MIN_RECOVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /**
     * A node that runs out of memory stalls first, so it may crash after the request has left, until {@code expiryNanos}.
     *
     * @param isStallSuspect whether the request left a running node whose stall had not preceded it
     */
    private record Attempt(NodeChannel channel, NodeProcess process, long expiryNanos, boolean isStallSuspect) {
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
    private long sendNanos;

    void recordSend(long nowNanos) {
        sendNanos = nowNanos;
    }

    /** Returns false if {@code channel} was already overdue when the request was last sent. */
    private boolean mayHaveCausedStall(NodeChannel channel, long nowNanos) {
        return !channel.getHealth().wasOverdueAt(sendNanos, nowNanos);
    }

    void addAttempt(NodeChannel channel, long nowNanos) {
        attempts.removeIf(attempt -> nowNanos - attempt.expiryNanos() > 0 && !attempt.mayHaveCrashed(nowNanos));
        NodeProcess process = channel.getProcess();
        boolean isStallSuspect =
                !process.hasCrashed() && !process.isSuspected(nowNanos) && mayHaveCausedStall(channel, nowNanos);
        attempts.add(new Attempt(channel, process, nowNanos + channel.getEvictionTimeoutNanos(), isStallSuspect));
    }

    void clear() {
        attempts.clear();
    }

    boolean isEmpty() {
        return attempts.isEmpty();
    }

    /**
     * Returns whether the request may have stalled {@code channel} as its second node: an earlier one has crashed, or has stalled
     * under it and may yet crash.
     */
    boolean mayHaveCausedSecondFailure(NodeChannel channel, long nowNanos) {
        return !attempts.isEmpty()
                && mayHaveCausedStall(channel, nowNanos)
                && attempts.stream()
                        .anyMatch(attempt -> attempt.hasCrashed()
                                || (attempt.isStallSuspect()
                                        && attempt.channel().hasFailedWithin(MIN_RECOVERY_NANOS)
                                        && nowNanos - attempt.expiryNanos() < 0));
    }

    /**
     * Selects the zones in which the request cannot have stalled or crashed a node if one is healthy, and otherwise all.
     *
     * @param current the failing channel that still has the request, if any
     */
    Predicate<NodeChannel> preferZones(Balancer balancer, @Nullable NodeChannel current, long nowNanos) {
        Set<String> avoidedZones = new HashSet<>();
        for (Attempt attempt : attempts) {
            if (attempt.isStallSuspect() || attempt.mayHaveCrashed(nowNanos)) {
                avoidedZones.add(attempt.zone());
            }
        }
        if (current != null && mayHaveCausedStall(current, nowNanos)) {
            avoidedZones.add(current.getNode().zone());
        }
        Predicate<NodeChannel> isIntact =
                channel -> !avoidedZones.contains(channel.getNode().zone());
        return balancer.hasChannel(isIntact) ? isIntact : _ -> true;
    }

    /**
     * With {@code hasSeveralZones}, the crashes of one zone count once, since they may have a common cause, unless several
     * of its nodes have stalled under the request, one after the other.
     */
    boolean hasReachedCrashLimit(boolean hasSeveralZones) {
        return reachesLimit(Attempt::hasCrashed, hasSeveralZones);
    }

    /** Like {@link #hasReachedCrashLimit}, but also counts the crashes that are not confirmed yet. */
    boolean mayHaveReachedCrashLimit(boolean hasSeveralZones, long nowNanos) {
        return reachesLimit(attempt -> attempt.mayHaveCrashed(nowNanos), hasSeveralZones);
    }

    private boolean reachesLimit(Predicate<Attempt> isCounted, boolean hasSeveralZones) {
        List<Attempt> counted = attempts.stream().filter(isCounted).toList();
        long zoneCount = counted.stream().map(Attempt::zone).distinct().count();
        // A request may have visited one process several times.
        long processCount = counted.stream()
                .filter(attempt -> attempt.isStallSuspect() || !hasSeveralZones)
                .map(Attempt::process)
                .distinct()
                .count();
        return Math.max(zoneCount, processCount) >= MAX_CRASH_COUNT;
    }
}
