package io.blipdb.group.format;

import io.blipdb.group.Member;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The quorum rule: more than half of the voters and more than half of their weight. */
public record VoterSet(List<Voter> voters) {
    public VoterSet {
        voters = List.copyOf(voters);
    }

    /** Returns the voters of {@code members}, with incarnations that no member has. */
    public static VoterSet createUnassigned(List<Member> members) {
        return new VoterSet(members.stream()
                .map(member -> new Voter(member.id(), Voter.UNASSIGNED_INCARNATION, member.weight()))
                .toList());
    }

    public boolean isQuorum(Predicate<Voter> condition) {
        return isQuorum(condition, _ -> true);
    }

    /**
     * Returns whether the voters that satisfy {@code condition} are a quorum that intersects every other quorum even
     * without any minority of them that is not confirmed, and so may have forgotten what it promised or acknowledged.
     */
    public boolean isQuorum(Predicate<Voter> condition, Predicate<Voter> isConfirmed) {
        int countBalance = 0;
        int weightBalance = 0;
        boolean hasUnconfirmedVoter = false;
        for (Voter voter : voters) {
            int sign = condition.test(voter) ? 1 : -1;
            countBalance += sign;
            weightBalance += sign * voter.weight();
            hasUnconfirmedVoter |= sign > 0 && !isConfirmed.test(voter);
        }
        return countBalance > 0 && weightBalance > 0 && !(hasUnconfirmedVoter && canBeBypassed(condition, isConfirmed));
    }

    /** Returns whether the voters outside {@code condition} are a quorum with the heaviest unconfirmed minority. */
    private boolean canBeBypassed(Predicate<Voter> condition, Predicate<Voter> isConfirmed) {
        List<Voter> rolledBackVoters = voters.stream()
                .filter(condition.and(isConfirmed.negate()))
                .sorted(Comparator.comparingInt(Voter::weight).reversed())
                .limit(getToleratedRollbackCount())
                .toList();
        return isQuorum(condition.negate().or(rolledBackVoters::contains));
    }

    /** Returns how many unconfirmed voters a quorum assumes to be rolled back. */
    public int getToleratedRollbackCount() {
        return Math.max(1, (voters.size() - 1) / 2);
    }

    /** Returns the highest value that a quorum has reached. */
    public long findQuorumValue(ToLongFunction<Voter> valueFunction, Predicate<Voter> isConfirmed) {
        long highest = Long.MIN_VALUE;
        for (Voter voter : voters) {
            long value = valueFunction.applyAsLong(voter);
            if (value > highest && isQuorum(other -> valueFunction.applyAsLong(other) >= value, isConfirmed)) {
                highest = value;
            }
        }
        return highest;
    }

    public @Nullable Voter findVoter(int memberId) {
        for (Voter voter : voters) {
            if (voter.memberId() == memberId) {
                return voter;
            }
        }
        return null;
    }

    /** Returns whether {@code other} has the same members with the same weights, in whichever incarnations. */
    public boolean hasSameWeights(VoterSet other) {
        return withoutIncarnations().equals(other.withoutIncarnations());
    }

    VoterSet withoutIncarnations() {
        return mapVoters(voter -> voter.withIncarnation(Voter.UNASSIGNED_INCARNATION));
    }

    public VoterSet mapVoters(UnaryOperator<Voter> mapper) {
        return new VoterSet(voters.stream().map(mapper).toList());
    }
}
