package io.blipdb.testkit.simulation.invariant;

import io.blipdb.group.LearnerIdentity;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.Metadata;
import io.blipdb.group.format.ResumePoint;
import io.blipdb.group.format.Voter;
import io.blipdb.group.format.VoterSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What each incarnation has ever synced, as observed below the protocol core, and the voter sets that logs have held.
 */
public final class DiskLedger {
    private record Incarnation(int nodeId, long id) {}

    private record Acceptor(Incarnation incarnation, long epoch) {}

    private final Set<VoterSet> voterSets = new HashSet<>();
    private final Map<Incarnation, Long> promisedEpochs = new HashMap<>();
    private final Map<Acceptor, Long> acceptedSeqnos = new HashMap<>();
    private final NavigableMap<Long, Set<VoterSet>> voterSetsBySeqno = new TreeMap<>();
    private @Nullable ResumePoint delivered;

    /** Restates the quorum rule, so that the checks do not depend on the code under test. */
    public static boolean isQuorum(VoterSet set, Predicate<Voter> condition) {
        List<Voter> matching = set.voters().stream().filter(condition).toList();
        return 2 * matching.size() > set.voters().size() && 2 * sumWeights(matching) > sumWeights(set.voters());
    }

    public Set<VoterSet> getVoterSets() {
        return voterSets;
    }

    /** Returns the voter sets of the last delivered membership, and of all that any log has held after it. */
    public List<VoterSet> listCurrentVoterSets() {
        if (delivered == null) {
            return List.copyOf(voterSets);
        }
        List<VoterSet> sets = new ArrayList<>(delivered.decodeMembership().voterSets());
        voterSetsBySeqno.tailMap(delivered.position().seqno(), false).values().forEach(sets::addAll);
        return sets;
    }

    public boolean isRevoked(LearnerIdentity identity) {
        return delivered != null && delivered.decodeMembership().roster().isRevoked(identity);
    }

    void recordDelivered(ResumePoint point) {
        delivered = point;
    }

    /** Returns whether any incarnation of the node has synced the seqno of {@code position}, in its epoch or later. */
    boolean hasSynced(int nodeId, LogPosition position) {
        return acceptedSeqnos.entrySet().stream()
                .anyMatch(entry -> entry.getKey().incarnation().nodeId() == nodeId
                        && entry.getKey().epoch() >= position.epoch()
                        && entry.getValue() >= position.seqno());
    }

    public void recordMembership(long seqno, Membership membership) {
        voterSetsBySeqno.computeIfAbsent(seqno, _ -> new HashSet<>()).addAll(membership.voterSets());
        voterSets.addAll(membership.voterSets());
    }

    public void recordSync(Metadata metadata, LogPosition last) {
        Incarnation incarnation = new Incarnation(metadata.memberId(), metadata.incarnation());
        promisedEpochs.merge(incarnation, metadata.promisedEpoch(), Math::max);
        if (last.epoch() == metadata.promisedEpoch()) {
            acceptedSeqnos.merge(new Acceptor(incarnation, last.epoch()), last.seqno(), Math::max);
        }
    }

    boolean hasPromised(int nodeId, long incarnationId, long epoch) {
        return promisedEpochs.getOrDefault(new Incarnation(nodeId, incarnationId), 0L) >= epoch;
    }

    /** Returns whether {@code voter} synced {@code seqno} of {@code epoch} before it promised any later epoch. */
    boolean hasAccepted(Voter voter, long epoch, long seqno) {
        return acceptedSeqnos.getOrDefault(
                        new Acceptor(new Incarnation(voter.memberId(), voter.incarnation()), epoch), 0L)
                >= seqno;
    }

    boolean isAnyQuorum(Predicate<Voter> condition) {
        return voterSets.stream().anyMatch(set -> isQuorum(set, condition));
    }

    private static int sumWeights(List<Voter> voters) {
        return voters.stream().mapToInt(Voter::weight).sum();
    }
}
