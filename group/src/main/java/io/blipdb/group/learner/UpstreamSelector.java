package io.blipdb.group.learner;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.blipdb.group.Learner;
import io.blipdb.group.format.LearnerMessage;
import io.blipdb.group.state.ConditionTimer;
import io.blipdb.group.state.NodeContext;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a learner's upstream. One measure covers a member that is silent and one that is cut off from the others: how
 * recently a quorum has answered it. Members are judged against the best one, so an outage of all changes nothing.
 */
final class UpstreamSelector {
    /** A preferred member is chosen again once it has worked for this long. */
    private static final long STEADY_NANOS = SECONDS.toNanos(5);
    /** The age of a healthy member's quorum contact varies by two heartbeats. */
    private static final int TOLERATED_HEARTBEAT_COUNT = 3;

    private final NodeContext context;
    private final Sources sources;
    private final Comparator<Source> preference;
    private final ConditionTimer preferenceTimer;
    private @Nullable Source upstream;

    UpstreamSelector(NodeContext context, Sources sources) {
        this.context = context;
        this.sources = sources;
        this.preferenceTimer = new ConditionTimer(context.clock());
        Learner local = requireNonNull(context.config().learner());
        // The learners of a zone rotate through its members.
        this.preference = Comparator.<Source, Boolean>comparing(
                        source -> source.node.zone().equals(local.zone()))
                .thenComparing(source -> !source.status.isSequencer())
                .thenComparing(source -> isAssigned(source, local.getId()))
                .thenComparingInt(source -> source.node.id());
    }

    @Nullable
    Source getUpstream() {
        return upstream;
    }

    int getUpstreamId() {
        return upstream == null ? LearnerMessage.NO_NODE : upstream.node.id();
    }

    /** Returns whether the other members should be polled as often as the upstream, so that a successor is known in time. */
    boolean isSuspecting() {
        return upstream == null
                || !upstream.status.isFit()
                || context.clock()
                        .hasElapsed(
                                upstream.quorumContactNanos,
                                getToleranceNanos() - context.timeouts().heartbeatNanos() / 2);
    }

    /** Returns whether the upstream has changed. */
    boolean selectUpstream() {
        List<Source> candidates = sources.getAll().stream()
                .filter(source -> source.isMember() && source.isInContact())
                .toList();
        Source previous = upstream;
        if (previous == null || !candidates.contains(previous)) {
            upstream = candidates.stream()
                    .max(Comparator.comparingLong(source -> source.quorumContactNanos))
                    .orElse(null);
            return !Objects.equals(previous, upstream);
        }
        // What a member said at its last slow poll does not show that it works now.
        upstream = candidates.stream()
                .filter(source -> !context.clock()
                        .hasElapsed(source.heardNanos, 2 * context.timeouts().heartbeatNanos()))
                .filter(source -> isHealthier(source, previous))
                .max(Comparator.<Source, Boolean>comparing(source -> source.status.isFit())
                        .thenComparing(preference))
                .orElseGet(() -> selectPreferred(candidates, previous));
        return !previous.equals(upstream);
    }

    private Source selectPreferred(List<Source> candidates, Source current) {
        Source preferred = candidates.stream()
                .filter(source -> source.status.isFit()
                        && !context.clock()
                                .hasElapsed(
                                        source.quorumContactNanos,
                                        3 * context.timeouts().handoverNanos()))
                .max(preference)
                .orElse(current);
        return preferenceTimer.hasHeld(!preferred.equals(current), STEADY_NANOS)
                        && preferred.heardNanos >= current.heardNanos
                ? preferred
                : current;
    }

    private boolean isHealthier(Source candidate, Source current) {
        long leadNanos = candidate.quorumContactNanos - current.quorumContactNanos;
        if (Math.abs(leadNanos) > getToleranceNanos()) {
            return leadNanos > 0;
        }
        return candidate.status.isPrimary()
                && (!current.status.isPrimary()
                        || (candidate.status.isFit() && !current.wasFitWithin(sources.getSwitchDelayNanos())));
    }

    private boolean isAssigned(Source source, int learnerId) {
        Learner local = requireNonNull(context.config().learner());
        List<Source> members = sources.getAll().stream()
                .filter(other -> other.isMember() && !other.status.isSequencer())
                .toList();
        List<Source> inZone = members.stream()
                .filter(other -> other.node.zone().equals(local.zone()))
                .toList();
        List<Source> shared = inZone.isEmpty() ? members : inZone;
        long index = sources.getMembership().roster().learners().stream()
                .filter(other -> other.getId() < learnerId
                        && (inZone.isEmpty() || other.zone().equals(local.zone())))
                .count();
        return !shared.isEmpty() && shared.get((int) (index % shared.size())).equals(source);
    }

    private long getToleranceNanos() {
        return Math.max(TOLERATED_HEARTBEAT_COUNT * context.timeouts().heartbeatNanos(), sources.getSwitchDelayNanos());
    }
}
