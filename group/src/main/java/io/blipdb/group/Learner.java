package io.blipdb.group;

/**
 * A replica or a standby: a node that receives the committed log and never counts for a quorum. It registers itself.
 *
 * @param pool the group of nodes among which routers balance a port; empty for a standby
 * @param sqlPort recorded, like {@code adminPort}, for routers and for the configuration after a promotion
 */
public record Learner(
        LearnerIdentity identity, String host, int peerPort, int sqlPort, int adminPort, String zone, String pool) {
    /** The pool that also contains the members. */
    public static final String DEFAULT_POOL = "default";

    public int getId() {
        return identity.id();
    }

    public String getName() {
        return identity.name();
    }

    public boolean hasRole(LearnerRole role) {
        return identity.role() == role;
    }

    /** Returns the part that a learner has in common with a member. */
    public Member toMember() {
        return new Member(getId(), getName(), host, peerPort, zone, 0);
    }
}
