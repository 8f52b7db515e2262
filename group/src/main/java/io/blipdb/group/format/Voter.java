package io.blipdb.group.format;

/**
 * A vote belongs to one incarnation of a member's disk. A member that loses its disk picks a new incarnation, which
 * counts for nothing until a joint quorum replaces the old one.
 */
public record Voter(int memberId, long incarnation, int weight) {
    /** The incarnation of every voter before the cluster forms. No member has it. */
    public static final long UNASSIGNED_INCARNATION = -1;

    /** Set in an incarnation that began with a valid copy of a log. Random ids are below it. */
    public static final long COPIED_LOG_BIT = 1L << 62;

    public Voter withIncarnation(long newIncarnation) {
        return new Voter(memberId, newIncarnation, weight);
    }
}
