package io.blipdb.group.transport;

import io.blipdb.group.LearnerIdentity;
import io.blipdb.group.LearnerRole;
import io.blipdb.group.Member;

/** Where a member listens. {@code name} must match its certificate, and {@code host} is resolved on every dial. */
public record PeerAddress(int memberId, String name, String host, int port) {
    public static PeerAddress of(Member node) {
        return new PeerAddress(node.id(), node.name(), node.host(), node.port());
    }

    /** Returns whether a certificate for {@code subject} belongs to this node. A promoted standby keeps its certificate. */
    public boolean matchesSubject(String subject) {
        LearnerIdentity learner = LearnerIdentity.parseSubject(subject);
        if (learner == null) {
            return !Member.isLearnerId(memberId) && subject.equals("CN=" + name);
        }
        return learner.name().equals(name)
                && (Member.isLearnerId(memberId) ? learner.id() == memberId : learner.role() == LearnerRole.STANDBY);
    }
}
