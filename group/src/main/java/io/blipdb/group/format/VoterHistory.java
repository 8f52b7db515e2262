package io.blipdb.group.format;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/**
 * The earlier voter sets, which limit a change of voters: no rollback that the new voters tolerate may let an earlier
 * set resume. The voters of an old log can therefore ignore the members that may have been added later. See
 * journal/limited-growth.md.
 */
public record VoterHistory(Coverage coverage, List<EarlierVoters> earlierSets) {
    public static final VoterHistory EMPTY = new VoterHistory(Coverage.COMPLETE, List.of());

    static final VoterHistory UNRECORDED = new VoterHistory(Coverage.PARTIAL, List.of());

    static final VoterHistory WAIVED = new VoterHistory(Coverage.WAIVED, List.of());

    /** The membership is part of every delivery position, so its size is bounded. */
    static final int MAX_SET_COUNT = 32;

    /** Which of the voter sets that snapshots can hold are among {@code earlierSets}. The log stores the ordinal. */
    public enum Coverage {
        COMPLETE,

        /** The members changed below cluster version 5, which kept no history. */
        PARTIAL,

        /** The operator has excluded earlier snapshots for a change that is not in force yet, and that has no limit. */
        WAIVED
    }

    /**
     * Returns whether the voters may change from {@code current} to {@code next} if the members in {@code holderMask}
     * have logged that change.
     */
    public boolean permitsChange(VoterSet current, VoterSet next, long holderMask) {
        if (current.hasSameWeights(next) || isWaived()) {
            return true;
        }
        int toleratedCount = getToleratedRollbackCount(next);
        List<EarlierVoters> sets = withChange(current, next, holderMask).earlierSets();
        return (coverage == Coverage.COMPLETE || toleratedCount <= getToleratedRollbackCount(current))
                && sets.size() <= MAX_SET_COUNT
                && sets.stream().allMatch(set -> set.countRollbacksToResume(next) > toleratedCount);
    }

    /** Returns whether the change from {@code current} to {@code next} is recorded, or needs no record. */
    public boolean coversChange(VoterSet current, VoterSet next) {
        return current.hasSameWeights(next)
                || isWaived()
                || earlierSets.stream().anyMatch(set -> set.voterSet().hasSameWeights(current));
    }

    /** Records a change. A holder of it also holds all earlier ones, and a set that returns is no earlier one. */
    public VoterHistory withChange(VoterSet current, VoterSet next, long holderMask) {
        return new VoterHistory(
                coverage,
                Stream.concat(earlierSets.stream(), Stream.of(new EarlierVoters(current.withoutIncarnations(), 0)))
                        .filter(set -> !set.voterSet().hasSameWeights(next))
                        .map(set -> set.withHolders(holderMask))
                        .toList());
    }

    /** Returns the history for a new list of members, since a waiver applies only to the list that it came with. */
    public VoterHistory withWaiver(boolean excludesEarlierSnapshots) {
        if (excludesEarlierSnapshots) {
            return WAIVED;
        }
        return isWaived() ? EMPTY : this;
    }

    public boolean isWaived() {
        return coverage == Coverage.WAIVED;
    }

    /** A sole voter has no copy from which it could recover. */
    private static int getToleratedRollbackCount(VoterSet set) {
        return Math.min(set.getToleratedRollbackCount(), set.voters().size() - 1);
    }

    int getSizeBytes() {
        int sizeBytes = 1 + Integer.BYTES;
        for (EarlierVoters set : earlierSets) {
            sizeBytes += Integer.BYTES + 2 * set.voterSet().voters().size() + Long.BYTES;
        }
        return sizeBytes;
    }

    void writeTo(ByteBuffer target) {
        target.put((byte) coverage.ordinal());
        Buffers.writeList(target, earlierSets, set -> {
            Buffers.writeList(
                    target,
                    set.voterSet().voters(),
                    voter -> target.put((byte) voter.memberId()).put((byte) voter.weight()));
            target.putLong(set.holderMask());
        });
    }

    static VoterHistory readFrom(ByteBuffer source) {
        return new VoterHistory(
                Buffers.readEnum(source, Coverage.values()),
                Buffers.readList(source, () -> new EarlierVoters(readVoterSet(source), source.getLong())));
    }

    private static VoterSet readVoterSet(ByteBuffer source) {
        return new VoterSet(Buffers.readList(
                source, () -> new Voter(source.get(), Voter.UNASSIGNED_INCARNATION, Byte.toUnsignedInt(source.get()))));
    }
}
