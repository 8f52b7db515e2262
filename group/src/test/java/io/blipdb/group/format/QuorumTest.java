package io.blipdb.group.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class QuorumTest {
    @Test
    void quorumNeedsAMajorityOfBothVotersAndWeight() {
        VoterSet set = createVoterSet(List.of(3, 1, 1));
        assertThat(set.isQuorum(voter -> voter.memberId() == 0)).isFalse();
        assertThat(set.isQuorum(voter -> voter.memberId() != 0)).isFalse();
        assertThat(set.isQuorum(voter -> voter.memberId() != 2)).isTrue();
    }

    @Property
    void noSplitLeavesAQuorumOnBothSides(
            @ForAll @Size(min = 1, max = 9) List<@IntRange(max = 3) Integer> weights, @ForAll int sideMask) {
        VoterSet set = createVoterSet(weights);
        Predicate<Voter> side = voter -> (sideMask & (1 << voter.memberId())) != 0;
        assertThat(set.isQuorum(side) && set.isQuorum(side.negate())).isFalse();
    }

    @Property
    void quorumIsAcceptedExactlyIfItMeetsEveryOtherWithoutAnyMinorityOfUnconfirmedVoters(
            @ForAll @Size(min = 1, max = 7) List<@IntRange(max = 3) Integer> weights,
            @ForAll @IntRange(max = 127) int presentMask,
            @ForAll @IntRange(max = 127) int confirmedMask) {
        VoterSet set = createVoterSet(weights);
        boolean canBeBypassed = IntStream.range(1, 1 << weights.size())
                .filter(mask -> (mask & presentMask & ~confirmedMask) == mask)
                .filter(mask -> Integer.bitCount(mask) == 1 || 2 * Integer.bitCount(mask) < weights.size())
                .anyMatch(mask -> set.isQuorum(selectVoters(~presentMask | mask)));

        assertThat(set.isQuorum(selectVoters(presentMask), selectVoters(confirmedMask)))
                .isEqualTo(set.isQuorum(selectVoters(presentMask)) && !canBeBypassed);
    }

    private static Predicate<Voter> selectVoters(int mask) {
        return voter -> (mask & (1 << voter.memberId())) != 0;
    }

    @Test
    void jointQuorumValueIsTheLowerOfBothSets() {
        VoterSet three = createVoterSet(List.of(1, 1, 1));
        VoterSet five = createVoterSet(List.of(1, 1, 1, 1, 1));
        Membership joint = Membership.createUnformed(1, List.of(), 0).withVoterSets(List.of(five, three));
        assertThat(five.findQuorumValue(Voter::memberId, _ -> true)).isEqualTo(2);
        assertThat(joint.findQuorumValue(Voter::memberId, _ -> true)).isEqualTo(1);
        assertThat(joint.isQuorum(voter -> voter.memberId() >= 2, _ -> true)).isFalse();
    }

    private static VoterSet createVoterSet(List<Integer> weights) {
        return new VoterSet(IntStream.range(0, weights.size())
                .mapToObj(id -> new Voter(id, 1, weights.get(id)))
                .toList());
    }
}
