package io.blipdb.group.format;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * A voter set that was replaced, and to which rolled-back disks can return.
 *
 * @param voterSet its members and weights, without incarnations
 * @param holderMask the members that are known to have logged its replacement, one bit per id
 */
public record EarlierVoters(VoterSet voterSet, long holderMask) {
    /**
     * Returns the lowest number of {@code currentVoters} whose rollback lets this set form a quorum again, and so commit
     * without the later entries. Removed members may be rolled back in any number.
     */
    public int countRollbacksToResume(VoterSet currentVoters) {
        Predicate<Voter> isHolder = voter -> (holderMask & (1L << voter.memberId())) != 0;
        // Replacing a rolled-back voter by a heavier one never destroys the quorum.
        List<Voter> currentHolders = voterSet.voters().stream()
                .filter(isHolder.and(voter -> currentVoters.findVoter(voter.memberId()) != null))
                .sorted(Comparator.comparingInt(Voter::weight).reversed())
                .toList();
        for (int count = 0; count < currentHolders.size(); count++) {
            List<Voter> intactHolders = currentHolders.subList(count, currentHolders.size());
            if (voterSet.isQuorum(voter -> !intactHolders.contains(voter), isHolder.negate())) {
                return count;
            }
        }
        return currentHolders.size();
    }

    EarlierVoters withHolders(long addedMask) {
        return new EarlierVoters(voterSet, holderMask | addedMask);
    }
}
