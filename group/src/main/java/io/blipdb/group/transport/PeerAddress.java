package io.blipdb.group.transport;

import io.blipdb.group.LearnerIdentity;
import io.blipdb.group.LearnerRole;
import io.blipdb.group.Member;
import java.util.List;

/**
 * Where a member listens. {@code name} must match its certificate, and {@code host} is resolved on every dial.
 *
 * @param revokedGeneration the latest removed standby that had this member's name and would have got its id, or 0
 */
public record PeerAddress(int memberId, String name, String host, int port, long revokedGeneration) {
    public PeerAddress(int memberId, String name, String host, int port) {
        this(memberId, name, host, port, 0);
    }

    public static PeerAddress of(Member node, List<LearnerIdentity> revocations) {
        long revokedGeneration = revocations.stream()
                .filter(revoked -> revoked.id() == node.id() + Member.ID_LIMIT
                        && revoked.name().equals(node.name()))
                .mapToLong(LearnerIdentity::generation)
                .max()
                .orElse(0);
        return new PeerAddress(node.id(), node.name(), node.host(), node.port(), revokedGeneration);
    }

    /** Returns whether a certificate for {@code subject} belongs to this node. A promoted standby keeps its certificate. */
    public boolean matchesSubject(String subject) {
        LearnerIdentity learner = LearnerIdentity.parseSubject(subject);
        if (learner == null) {
            return !Member.isLearnerId(memberId) && subject.equals("CN=" + name);
        }
        return learner.name().equals(name)
                && (Member.isLearnerId(memberId) ? learner.id() == memberId : isPromotedFrom(learner));
    }

    private boolean isPromotedFrom(LearnerIdentity learner) {
        return learner.role() == LearnerRole.STANDBY
                && learner.id() == memberId + Member.ID_LIMIT
                && learner.generation() > revokedGeneration;
    }
}
