package io.blipdb.group.format;

import io.blipdb.group.Learner;
import io.blipdb.group.LearnerIdentity;
import io.blipdb.group.LearnerRole;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The learners of a cluster, in the order of their ids. It keeps one revocation for each id, which also covers the earlier
 * generations, so its size is bounded however many learners come and go.
 */
public record LearnerRoster(List<Learner> learners, List<LearnerIdentity> revocations) {
    public static final LearnerRoster EMPTY = new LearnerRoster(List.of(), List.of());

    public @Nullable Learner findLearner(int id) {
        for (Learner learner : learners) {
            if (learner.getId() == id) {
                return learner;
            }
        }
        return null;
    }

    public boolean isRegistered(LearnerIdentity identity) {
        Learner registered = findLearner(identity.id());
        return registered != null && registered.identity().equals(identity);
    }

    public boolean isRevoked(LearnerIdentity identity) {
        return revocations.stream()
                .anyMatch(revoked -> revoked.id() == identity.id() && revoked.generation() >= identity.generation());
    }

    /** Returns whether {@code identity} is not registered yet, and has the id of a removed replica. */
    public boolean succeedsReplica(LearnerIdentity identity) {
        return !isRegistered(identity)
                && revocations.stream()
                        .anyMatch(revoked -> revoked.id() == identity.id() && revoked.role() == LearnerRole.REPLICA);
    }

    /** Adds {@code learner}, or updates its addresses, zone and pool. */
    public LearnerRoster withLearner(Learner learner) {
        return new LearnerRoster(
                Stream.concat(streamLearnersExcept(learner.getId()), Stream.of(learner))
                        .sorted(Comparator.comparingInt(Learner::getId))
                        .toList(),
                revocations);
    }

    public LearnerRoster withRevocation(LearnerIdentity identity) {
        return new LearnerRoster(
                streamLearnersExcept(identity.id()).toList(),
                Stream.concat(revocations.stream().filter(other -> other.id() != identity.id()), Stream.of(identity))
                        .toList());
    }

    /** Returns the roster with which a recovered or promoted cluster starts. */
    public LearnerRoster withoutLearners() {
        return new LearnerRoster(List.of(), revocations);
    }

    private Stream<Learner> streamLearnersExcept(int id) {
        return learners.stream().filter(learner -> learner.getId() != id);
    }
}
