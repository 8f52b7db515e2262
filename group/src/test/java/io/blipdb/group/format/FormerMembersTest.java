package io.blipdb.group.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.Member;
import io.blipdb.group.VersionRange;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class FormerMembersTest {
    @Test
    void upgradeInfersEarlierRemovalsFromTheFileAndFromGapsAmongTheIds() {
        Membership shrunk = reencode(createVersion3(0, 1, 2, 3)
                .withMembers(createMembers(0, 2))
                .withVoterSets(List.of(VoterSet.createUnassigned(createMembers(0, 2)))));
        assertThat(shrunk.formerMembers()).isEmpty();
        assertThat(shrunk.isFormerMember(1)).isTrue();
        assertThat(shrunk.isFormerMember(3)).isFalse();

        Membership upgraded = reencode(
                shrunk.withInferredFormerMembers(createMembers(0, 2, 3)).withClusterVersion(VersionRange.VERSION_4));

        assertThat(upgraded.formerMembers())
                .containsExactly(new FormerMember(1, FormerMember.UNKNOWN_NAME), new FormerMember(3, "node3"));
    }

    @Test
    void clusterWhoseMembersNeverChangedHasNoFormerMembers() {
        Membership membership = createVersion3(0, 2);

        assertThat(membership.isFormerMember(1)).isFalse();
        assertThat(membership
                        .withInferredFormerMembers(createMembers(0, 1, 2, 3))
                        .formerMembers())
                .isEmpty();
    }

    private static Membership createVersion3(int... ids) {
        return Membership.createUnformed(1, createMembers(ids), 0).withClusterVersion(VersionRange.VERSION_3);
    }

    private static List<Member> createMembers(int... ids) {
        return Arrays.stream(ids)
                .mapToObj(id -> new Member(id, "node" + id, "test", id + 1, "", 1))
                .toList();
    }

    private static Membership reencode(Membership membership) {
        return MembershipCodec.decode(MembershipCodec.encode(membership));
    }
}
