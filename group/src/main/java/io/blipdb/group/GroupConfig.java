package io.blipdb.group;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one member.
 *
 * @param members the members of a new cluster. Afterwards the log defines members and weights, and this list only
 *     overrides their addresses.
 * @param handoverTimeout how long the sequencer may be silent or slow before a quorum replaces it
 * @param evictionTimeout how long a member may be unreachable before it leaves the view
 * @param versions what the member advertises; only the simulation of an earlier release changes it
 * @param learner the local node, if it is no member
 * @param promotionId 0, unless {@code members} were standbys. All of them then have the same value, which becomes part of the
 *     provisional id of a new cluster. Once all are present, the longest of their logs becomes its origin.
 */
public record GroupConfig(
        int localId,
        List<Member> members,
        Duration handoverTimeout,
        Duration evictionTimeout,
        StartMode startMode,
        BufferLimits bufferLimits,
        VersionRange versions,
        @Nullable Learner learner,
        long promotionId) {
    public static final Duration DEFAULT_HANDOVER_TIMEOUT = Duration.ofMillis(100);
    public static final Duration DEFAULT_EVICTION_TIMEOUT = Duration.ofSeconds(10);
    private static final long MIN_HANDOVER_TIMEOUT_MILLIS = 40;

    public GroupConfig {
        members = Member.validateAll(members);
        checkArgument(
                learner == null
                        ? members.stream().anyMatch(member -> member.id() == localId)
                        : learner.getId() == localId,
                "localId %s is not in members",
                localId);
        checkArgument(
                handoverTimeout.toMillis() >= MIN_HANDOVER_TIMEOUT_MILLIS,
                "handoverTimeout must be at least %s ms, got %s ms",
                MIN_HANDOVER_TIMEOUT_MILLIS,
                handoverTimeout.toMillis());
        checkArgument(
                evictionTimeout.compareTo(handoverTimeout) > 0,
                "evictionTimeout %s must exceed handoverTimeout %s",
                evictionTimeout,
                handoverTimeout);
    }

    public GroupConfig(
            int localId,
            List<Member> members,
            Duration handoverTimeout,
            Duration evictionTimeout,
            StartMode startMode) {
        this(
                localId,
                members,
                handoverTimeout,
                evictionTimeout,
                startMode,
                BufferLimits.MAX,
                VersionRange.SUPPORTED,
                null,
                0);
    }

    public static GroupConfig createDefault(int localId, List<Member> members) {
        return new GroupConfig(localId, members, DEFAULT_HANDOVER_TIMEOUT, DEFAULT_EVICTION_TIMEOUT, StartMode.JOIN);
    }
}
