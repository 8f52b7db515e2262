package io.blipdb.group.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.blipdb.group.Member;
import io.blipdb.group.VersionRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the growth limit with a search over all rollbacks, partitions and reboots. Sets of members are bit masks. */
class VoterHistoryTest {
    private static final long ALL_MEMBERS = -1;

    /** An earlier set, and the members whose disks hold its replacement. */
    private record Replacement(VoterSet voters, int holderMask) {}

    /** Covers all weights up to 3, all quorums of holders, all removals, and up to six new members. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void changeIsPermittedExactlyIfNoToleratedRollbackLetsTheOldVotersResume(int voterCount) {
        int allMask = (1 << voterCount) - 1;
        for (List<Integer> weights : Lists.cartesianProduct(Collections.nCopies(voterCount, List.of(0, 1, 2, 3)))) {
            VoterSet current = createVoterSet(allMask, weights);
            if (weights.equals(weights.stream().sorted().toList())) {
                IntStream.rangeClosed(1, allMask)
                        .filter(holderMask -> current.isQuorum(selectVoters(holderMask)))
                        .forEach(holderMask -> assertEveryChange(current, holderMask));
            }
        }
    }

    private static void assertEveryChange(VoterSet current, int holderMask) {
        int voterCount = current.voters().size();
        for (int addedCount = 0; addedCount <= 6; addedCount++) {
            for (int keptMask = addedCount == 0 ? 1 : 0; keptMask < 1 << voterCount; keptMask++) {
                int nextMask = keptMask | (((1 << addedCount) - 1) << voterCount);
                assertThat(VoterHistory.EMPTY.permitsChange(current, createVoterSet(nextMask, List.of()), holderMask))
                        .as("%s, holders %x, next voters %x", current, holderMask, nextMask)
                        .isEqualTo(!canResume(new Replacement(current, holderMask), nextMask));
            }
        }
    }

    @Test
    void noEarlierSetCanResumeAfterAnySequenceOfPermittedChanges() {
        SplittableRandom random = new SplittableRandom(1);
        int changeCount =
                IntStream.range(0, 2000).map(_ -> applyRandomChanges(random)).sum();

        assertThat(changeCount).isGreaterThan(2000);
    }

    /** Adds, removes, replaces and reweights among eight ids while some members are down. Returns the permitted count. */
    private static int applyRandomChanges(SplittableRandom random) {
        int currentMask = random.nextInt(1, 64);
        VoterSet current = createVoterSet(currentMask, List.of());
        VoterHistory history = VoterHistory.EMPTY;
        List<Replacement> replacements = new ArrayList<>();
        for (int index = 0; index < 12; index++) {
            int nextMask = currentMask ^ (1 << random.nextInt(8)) ^ (random.nextInt(2) << random.nextInt(8));
            int holderMask = currentMask & ~(1 << random.nextInt(12)) & ~(1 << random.nextInt(8));
            VoterSet next = createVoterSet(
                    nextMask, random.ints(8L * random.nextInt(2), 0, 4).boxed().toList());
            if (current.isQuorum(selectVoters(holderMask))
                    && next.isQuorum(_ -> true)
                    && !next.equals(current)
                    && history.permitsChange(current, next, holderMask)) {
                history = history.withChange(current, next, holderMask);
                replacements.add(new Replacement(current, 0));
                replacements.replaceAll(old -> new Replacement(old.voters(), old.holderMask() | holderMask));
                assertThat(replacements).noneMatch(old -> canResume(old, nextMask));
                current = next;
                currentMask = nextMask;
            }
        }
        return replacements.size();
    }

    @Test
    void changesOfAnEarlierReleaseLimitTheGrowthToTheSameToleratedRollbacks() {
        Membership founded = createMembership().withClusterVersion(VersionRange.VERSION_4);
        Membership changed = founded.withMembers(founded.members());
        VoterSet four = createVoterSet(0b1111, List.of());
        VoterSet five = createVoterSet(0b11111, List.of());

        assertThat(founded.withClusterVersion(VersionRange.VERSION_5).permitsVoters(five, ALL_MEMBERS))
                .isTrue();
        Membership upgraded = changed.withClusterVersion(VersionRange.VERSION_5);
        assertThat(upgraded.permitsVoters(four, ALL_MEMBERS)).isTrue();
        assertThat(upgraded.permitsVoters(five, ALL_MEMBERS)).isFalse();
        assertThat(upgraded.withWaiver(true).permitsVoters(five, ALL_MEMBERS)).isTrue();
    }

    @Test
    void historyIsBoundedAndSurvivesARoundTrip() {
        VoterHistory history = VoterHistory.EMPTY;
        for (int weight = 200; weight < 200 + VoterHistory.MAX_SET_COUNT; weight++) {
            history = history.withChange(createVoterSet(1, List.of(weight)), createVoterSet(1, List.of(weight + 1)), 1);
        }
        Membership membership = createMembership().withVoterHistory(history);

        assertThat(history.permitsChange(createVoterSet(1, List.of(2)), createVoterSet(1, List.of(3)), 1))
                .isFalse();
        assertThat(MembershipCodec.decode(MembershipCodec.encode(membership))).isEqualTo(membership);
    }

    /** Any removed members and a minority of {@code nextMask}, or one of two, may be rolled back; any others may reboot. */
    private static boolean canResume(Replacement old, int nextMask) {
        int oldMask = old.voters().voters().stream()
                .mapToInt(voter -> 1 << voter.memberId())
                .sum();
        int nextCount = Integer.bitCount(nextMask);
        for (int presentMask = oldMask; presentMask > 0; presentMask = (presentMask - 1) & oldMask) {
            int rolledBackMask = presentMask & old.holderMask();
            int failedCount = Integer.bitCount(rolledBackMask & nextMask);
            if (2 * failedCount >= nextCount && !(failedCount == 1 && nextCount == 2)) {
                continue;
            }
            // All voters together resume whichever disks they have, and so does a sole one.
            if (presentMask == oldMask) {
                return true;
            }
            int intactMask = presentMask & ~rolledBackMask;
            for (int confirmedMask = 0; confirmedMask <= intactMask; confirmedMask++) {
                if ((confirmedMask & ~intactMask) == 0
                        && old.voters().isQuorum(selectVoters(presentMask), selectVoters(confirmedMask))) {
                    return true;
                }
            }
        }
        return false;
    }

    private static Predicate<Voter> selectVoters(int mask) {
        return voter -> (mask & (1 << voter.memberId())) != 0;
    }

    /** {@code weights} is indexed by id, and the other members have weight 1. */
    private static VoterSet createVoterSet(int mask, List<Integer> weights) {
        return new VoterSet(IntStream.range(0, Integer.SIZE - Integer.numberOfLeadingZeros(mask))
                .mapToObj(id -> new Voter(id, Voter.UNASSIGNED_INCARNATION, id < weights.size() ? weights.get(id) : 1))
                .filter(selectVoters(mask))
                .toList());
    }

    private static Membership createMembership() {
        return Membership.createUnformed(
                1,
                IntStream.range(0, 3)
                        .mapToObj(id -> new Member(id, "node" + id, "test", 1, "", 1))
                        .toList(),
                0);
    }
}
