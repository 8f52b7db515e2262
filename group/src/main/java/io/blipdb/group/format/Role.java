package io.blipdb.group.format;

/** A member's function in its promised epoch. */
public enum Role {
    /** Listens to its peers, which may know that its disk was rolled back, and takes no part yet. */
    STARTING,
    FOLLOWER,
    /** Collects promises for its own epoch and copies the best log. */
    CANDIDATE,
    SEQUENCER;

    public boolean canBecome(Role next) {
        return switch (next) {
            case STARTING -> false;
            case FOLLOWER -> true;
            case CANDIDATE -> this == FOLLOWER;
            case SEQUENCER -> this == CANDIDATE;
        };
    }

    /** Returns whether a member in this role asks the others to promise its epoch. */
    public boolean claimsEpoch() {
        return this == CANDIDATE || this == SEQUENCER;
    }
}
