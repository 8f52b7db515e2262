package io.blipdb.group.format;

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

    public boolean isQuorum(Predicate<Voter> condition) {
        int countBalance = 0;
        int weightBalance = 0;
        for (Voter voter : voters) {
            int sign = condition.test(voter) ? 1 : -1;
            countBalance += sign;
            weightBalance += sign * voter.weight();
        }
        return countBalance > 0 && weightBalance > 0;
    }

    /** Returns the highest value that a quorum has reached. */
    public long findQuorumValue(ToLongFunction<Voter> valueFunction) {
        long highest = Long.MIN_VALUE;
        for (Voter voter : voters) {
            long value = valueFunction.applyAsLong(voter);
            if (value > highest && isQuorum(other -> valueFunction.applyAsLong(other) >= value)) {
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

    public VoterSet mapVoters(UnaryOperator<Voter> mapper) {
        return new VoterSet(voters.stream().map(mapper).toList());
    }
}
