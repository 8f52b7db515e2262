package io.blipdb.testkit.history.fault;

import io.blipdb.bench.client.Target;
import io.blipdb.server.config.ConfigReader;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.fault.host.SystemCommands;
import io.blipdb.testkit.history.checker.Violations;
import io.blipdb.testkit.history.client.JdbcConnection;
import io.blipdb.testkit.history.client.SqlConnection;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Kills the members and replicas while they commit, and promotes the standbys. The old cluster is unusable afterwards. */
public record PromotionScenario(CheckedCluster cluster, Consumer<String> log) {
    private static final Duration WRITE_DURATION = Duration.ofSeconds(2);

    /** Checks that the new cluster holds a prefix of the last commits, and returns the connections to its members. */
    public Function<String, SqlConnection.Factory> promoteStandbys(Violations violations)
            throws IOException, SQLException, InterruptedException {
        cluster.executeSql(0, "CREATE TABLE markers (id INT PRIMARY KEY)");
        List<Integer> standbys = IntStream.range(
                        cluster.getNodeCount(), cluster.getHosts().getNodeCount())
                .boxed()
                .toList();
        CompletableFuture<Integer> acknowledged =
                CompletableFuture.supplyAsync(this::insertMarkers, Thread::startVirtualThread);
        Thread.sleep(WRITE_DURATION);
        cluster.killNodes(IntStream.range(0, cluster.getNodeCount()).boxed().toList());
        int acknowledgedCount = acknowledged.join();

        cluster.killNodes(standbys);
        List<String> names = standbys.stream()
                .map(nodeIndex -> cluster.getNode(nodeIndex).getName())
                .toList();
        List<LocalNode> members = new ArrayList<>();
        for (int nodeIndex : standbys) {
            members.add(promoteStandby(nodeIndex, names));
        }
        for (LocalNode member : members) {
            member.awaitReady(LocalCluster.READY_TIMEOUT);
        }

        Target target = cluster.getTarget()
                .withEndpoints(members.stream()
                        .map(member -> member.getMember().getSqlAddress())
                        .toList());
        Function<String, SqlConnection.Factory> connections =
                database -> nodeIndex -> new JdbcConnection(target, nodeIndex, database);
        checkMarkers(connections.apply(target.database()), acknowledgedCount, violations);
        return connections;
    }

    private LocalNode promoteStandby(int nodeIndex, List<String> standbyNames) throws IOException {
        Path file = cluster.getNode(nodeIndex).getConfig().file();
        List<String> prefix = cluster.getHosts().getCommandPrefix(nodeIndex);
        SystemCommands.runCommand(Stream.concat(
                        prefix.stream(),
                        Stream.of(
                                System.getProperty("blipdb.home") + "/blipdb",
                                "standby",
                                "promote",
                                "--config",
                                file,
                                "--standbys=" + String.join(",", standbyNames),
                                "--confirm-primary-stopped"))
                .toArray());
        var member = new LocalNode(ConfigReader.readConfig(file));
        member.setCommandPrefix(prefix);
        member.start();
        cluster.getHosts().registerTeardown(member::kill);
        return member;
    }

    /** Inserts 1, 2, 3 and so on through all nodes in turn until one fails, and returns how many were acknowledged. */
    private int insertMarkers() {
        for (int id = 1; ; id++) {
            try {
                cluster.executeSql(id % cluster.getNodeCount(), "INSERT INTO markers VALUES (" + id + ")");
            } catch (SQLException _) {
                return id - 1;
            }
        }
    }

    private void checkMarkers(SqlConnection.Factory connections, int acknowledgedCount, Violations violations)
            throws SQLException {
        try (SqlConnection connection = connections.openConnection(0)) {
            List<String> row = connection
                    .executeSql("SELECT COUNT(*), COALESCE(MAX(id), 0) FROM markers")
                    .rows()
                    .getFirst();
            int keptCount = Integer.parseInt(row.getFirst());
            log.accept(
                    "  the promoted cluster has %d of %d acknowledged markers".formatted(keptCount, acknowledgedCount));
            if (keptCount != Integer.parseInt(row.getLast())) {
                violations.add(
                        Violations.Kind.LOST_WRITE,
                        "the promoted cluster has %d markers up to id %s".formatted(keptCount, row.getLast()));
            }
            if (keptCount > acknowledgedCount + 1) {
                violations.add(
                        Violations.Kind.UNEXPECTED_WRITE, "the promoted cluster has a marker that was never sent");
            }
        }
    }
}
