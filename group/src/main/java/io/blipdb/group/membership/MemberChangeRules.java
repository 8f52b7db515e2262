package io.blipdb.group.membership;

import io.blipdb.group.Member;
import io.blipdb.group.format.FormerMember;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.VoterSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rules that a new list of members must obey, whichever members are reachable. */
final class MemberChangeRules {
    static final String GROWTH_LIMIT_REASON = "a minority of the new members, restored from volume snapshots of an"
            + " earlier configuration, could serve without the later commits; if no snapshot or copy of a current or"
            + " former member's data volume exists, repeat the command with --confirm-no-earlier-snapshots";

    private MemberChangeRules() {}

    /** Returns why {@code members} must not replace those of {@code membership}, or null. */
    static @Nullable String findViolation(Membership membership, List<Member> members) {
        String idViolation = findIdViolation(membership, members);
        if (idViolation != null) {
            return idViolation;
        }
        if (members.stream().anyMatch(member -> !membership.isConfigured(member.id()))) {
            if (!membership.isGrowthLimited()) {
                return "members cannot be added at cluster version %d; finish the upgrade first"
                        .formatted(membership.clusterVersion());
            }
            // Newcomers get their votes together, so an absent one would keep the others from serving.
            List<Member> newcomers = listNewcomers(membership, members);
            if (newcomers.size() > 1) {
                return "members are added one at a time, but %s would wait for a vote; start or remove the first"
                        .formatted(newcomers.stream().map(Member::name).toList());
            }
        }
        return membership.permitsVoters(VoterSet.createUnassigned(members), membership.getVoterMask())
                ? null
                : "nothing was changed, because " + GROWTH_LIMIT_REASON;
    }

    /** Returns those of {@code members} that have no vote in {@code membership}. */
    static List<Member> listNewcomers(Membership membership, List<Member> members) {
        return members.stream()
                .filter(member -> membership.voterSets().getFirst().findVoter(member.id()) == null)
                .toList();
    }

    private static @Nullable String findIdViolation(Membership membership, List<Member> members) {
        for (Member existing : membership.listAllMembers()) {
            if (members.stream()
                    .anyMatch(member ->
                            member.id() == existing.id() && !member.name().equals(existing.name()))) {
                return "member id %d is still in use by %s".formatted(existing.id(), existing.name());
            }
        }
        for (FormerMember former : membership.formerMembers()) {
            if (!former.name().equals(FormerMember.UNKNOWN_NAME)
                    && members.stream()
                            .anyMatch(member ->
                                    member.id() == former.id() && !member.name().equals(former.name()))) {
                return ("member id %d was issued to %s, and ids are not reused; give the new member an unused id in its"
                                + " blipdb.toml, in members.toml and in --id")
                        .formatted(former.id(), former.name());
            }
        }
        return null;
    }
}
