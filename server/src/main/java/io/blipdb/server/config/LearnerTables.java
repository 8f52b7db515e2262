package io.blipdb.server.config;

import io.blipdb.group.Learner;
import io.blipdb.group.LearnerIdentity;
import io.blipdb.group.LearnerRole;
import io.blipdb.group.Member;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The {@code [[replica]]} and {@code [[standby]]} tables. */
final class LearnerTables {
    private static final List<String> STANDBY_KEYS =
            List.of("id", "generation", "name", "host", "zone", "sql_port", "peer_port", "admin_port");
    private static final List<String> REPLICA_KEYS =
            Stream.concat(STANDBY_KEYS.stream(), Stream.of("pool")).toList();

    private LearnerTables() {}

    static List<Learner> parseLearners(TomlTable file) {
        return Arrays.stream(LearnerRole.values())
                .flatMap(role ->
                        file
                                .findTables(role.toString(), role == LearnerRole.REPLICA ? REPLICA_KEYS : STANDBY_KEYS)
                                .stream()
                                .map(table -> parseLearner(role, table)))
                .toList();
    }

    /** {@code pool} applies only to a replica. */
    static Learner createLearner(LearnerRole role, long generation, MemberConfig node, String pool) {
        MemberConfig.checkName("pool", pool);
        return new Learner(
                new LearnerIdentity(node.name(), role, node.id(), generation),
                node.host(),
                node.ports().peer(),
                node.ports().sql(),
                node.ports().admin(),
                node.zone(),
                role == LearnerRole.REPLICA ? pool : "");
    }

    static String formatLearner(Learner learner) {
        return """

                [[%s]]
                id = %d
                generation = "%d"
                name = "%s"
                host = "%s"
                zone = "%s"
                sql_port = %d
                peer_port = %d
                admin_port = %d
                """.formatted(
                                learner.identity().role(),
                                learner.getId(),
                                learner.identity().generation(),
                                learner.getName(),
                                learner.host(),
                                learner.zone(),
                                learner.sqlPort(),
                                learner.peerPort(),
                                learner.adminPort())
                + (learner.hasRole(LearnerRole.REPLICA) ? "pool = \"%s\"\n".formatted(learner.pool()) : "");
    }

    private static Learner parseLearner(LearnerRole role, TomlTable table) {
        return createLearner(
                role,
                table.getQuotedNumber("generation"),
                ConfigReader.parseMember(table, Member.ID_LIMIT, Member.NODE_ID_LIMIT - 1),
                table.getString("pool", Learner.DEFAULT_POOL));
    }
}
