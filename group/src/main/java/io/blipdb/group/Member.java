package io.blipdb.group;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A configured member. {@code host} and {@code port} are its address for peers. */
public record Member(int id, String name, String host, int port, String zone, int weight) {
    /** Member ids are below this value, so a set of members fits a {@code long}. */
    public static final int ID_LIMIT = Long.SIZE;

    /** The ids from {@link #ID_LIMIT} up to this value belong to {@link Learner}s, so every node id fits a signed byte. */
    public static final int NODE_ID_LIMIT = 2 * ID_LIMIT;

    public static final int MAX_WEIGHT = 255;

    public Member {
        checkArgument(
                id >= 0 && id < NODE_ID_LIMIT, "id of node %s must be 0 to %s, got %s", name, NODE_ID_LIMIT - 1, id);
        checkArgument(
                weight >= 0 && weight <= MAX_WEIGHT,
                "weight of member %s must be 0 to %s, got %s",
                name,
                MAX_WEIGHT,
                weight);
    }

    /** Returns {@code members} sorted by id, after checking that they can form a quorum and are distinct. */
    public static List<Member> validateAll(List<Member> members) {
        Set<Integer> ids = new HashSet<>();
        Set<String> names = new HashSet<>();
        for (Member member : members) {
            checkArgument(
                    !isLearnerId(member.id()),
                    "id of member %s must be 0 to %s, got %s",
                    member.name(),
                    ID_LIMIT - 1,
                    member.id());
            checkArgument(ids.add(member.id()), "duplicate member id %s", member.id());
            checkArgument(names.add(member.name()), "duplicate member name %s", member.name());
        }
        checkArgument(members.stream().anyMatch(member -> member.weight() > 0), "no member has a positive weight");
        return members.stream().sorted(Comparator.comparingInt(Member::id)).toList();
    }

    public static boolean isLearnerId(int nodeId) {
        return nodeId >= ID_LIMIT;
    }
}
