package io.blipdb.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Collections2;
import com.google.common.collect.ImmutableList;
import io.blipdb.testkit.client.ClientDatabase;
import io.blipdb.testkit.client.SharedCluster;
import io.blipdb.testkit.differential.Grammar;
import io.blipdb.testkit.history.client.SqlConnection;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Interleaves random transactions on several nodes, and then looks for a serial order of the committed ones that gives
 * the same answers and the same final state. This finds statements whose reads the server does not certify completely.
 * {@code -Dreplay.seeds=N} runs more schemas.
 */
@ExtendWith(SharedCluster.class)
class SerialReplayTest {
    private static final int CASES_PER_SCHEMA = 25;
    private static final ImmutableList<String> FINAL_QUERIES = ImmutableList.of(
            "SELECT * FROM parent ORDER BY id",
            "SELECT * FROM child ORDER BY id",
            "SELECT a, id FROM parent WHERE a BETWEEN -9 AND 9 ORDER BY a, id",
            "SELECT a, b FROM parent WHERE a BETWEEN -9 AND 9 ORDER BY a, b",
            "SELECT b, c FROM parent WHERE b BETWEEN -9 AND 9 ORDER BY b, c",
            "SELECT d, id FROM parent WHERE d BETWEEN -9 AND 9 ORDER BY d, id");

    private record Transaction(List<String> statements, List<String> answers) {
        @Override
        public String toString() {
            return IntStream.range(0, statements.size())
                    .mapToObj(index -> "\n  " + statements.get(index) + " -> " + answers.get(index))
                    .collect(Collectors.joining("", "", "\n"));
        }
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("replay.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void committedTransactionsAreEquivalentToASerialOrder(long seed, ClientDatabase database) throws Exception {
        assertThat(findAnomaly(seed, TestConnections.createFactory(database))).isEmpty();
    }

    @Test
    void replayDetectsUncertifiedReads(ClientDatabase database) throws Exception {
        SqlConnection.Factory factory = TestConnections.createFactory(database);
        Optional<String> anomaly = Optional.empty();
        for (int seed = 0; seed < 40 && anomaly.isEmpty(); seed++) {
            anomaly = findAnomaly(
                    seed,
                    nodeIndex -> new BrokenConnection(BrokenConnection.Defect.UNCERTIFIED_READS, factory, nodeIndex));
        }
        assertThat(anomaly).isPresent();
    }

    private static Optional<String> findAnomaly(long seed, SqlConnection.Factory factory)
            throws IOException, SQLException {
        Grammar grammar = new Grammar(seed, "transactions.grammar");
        RandomGenerator random = new SplittableRandom(seed);
        try (var first = new MonitoredConnection(factory, 0);
                var second = new MonitoredConnection(factory, 1);
                var third = new MonitoredConnection(factory, 1);
                SqlConnection observer = factory.openConnection(2)) {
            List<String> schema = generateStatements(grammar, "<schema>");
            executeAll(observer, schema);
            for (int caseIndex = 0; caseIndex < CASES_PER_SCHEMA; caseIndex++) {
                List<String> reset = generateStatements(grammar, "<reset>");
                executeAll(observer, reset);
                List<Transaction> committed = runConcurrently(List.of(first, second, third), grammar, random);
                Transaction finalState = runSerially(observer, FINAL_QUERIES);

                if (Collections2.permutations(committed).stream()
                        .noneMatch(order -> isReproduced(observer, reset, order, finalState))) {
                    return Optional.of("No serial order of %s gives %s after %s on %s"
                            .formatted(committed, finalState, reset, schema));
                }
            }
        }
        return Optional.empty();
    }

    private static List<Transaction> runConcurrently(
            List<MonitoredConnection> connections, Grammar grammar, RandomGenerator random) throws SQLException {
        List<List<String>> scripts = new ArrayList<>();
        List<Integer> schedule = new ArrayList<>();
        for (int index = 0; index < connections.size(); index++) {
            connections.get(index).executeSql("BEGIN");
            String markerStep = index == 0 ? "INSERT INTO marker VALUES (1)" : "SELECT id FROM marker";
            scripts.add(
                    generateStatements(grammar, "<step> | ".repeat(random.nextInt(1, 4)) + markerStep + " | COMMIT"));
            schedule.addAll(Collections.nCopies(scripts.getLast().size(), index));
        }
        // The first transaction commits last, and the marker forces it to be last in the serial order too. So a
        // single uncertified read is an anomaly, with no need for a second dependency by chance.
        Collections.reverse(schedule);
        Collections.shuffle(schedule.subList(0, schedule.size() - 1), random);
        Interleaving interleaving = new Interleaving(connections);
        int[] positions = new int[connections.size()];
        for (int index : schedule) {
            interleaving.runStatement(index, scripts.get(index).get(positions[index]++), true);
        }
        List<Transaction> committed = new ArrayList<>();
        for (int index = 0; index < connections.size(); index++) {
            List<String> answers = interleaving.waitForAnswers().get(index);
            assertThat(answers).as("%s", scripts.get(index)).doesNotContain("error 1064", "error 1105", "error 1235");
            if (!answers.removeLast().equals(Interleaving.CONFLICT)) {
                committed.add(new Transaction(scripts.get(index).subList(0, answers.size()), answers));
            }
        }
        return committed;
    }

    private static boolean isReproduced(
            SqlConnection connection, List<String> reset, List<Transaction> order, Transaction finalState) {
        Interleaving.executeSql(connection, "BEGIN");
        runSerially(connection, reset);
        boolean reproduced = Stream.concat(order.stream(), Stream.of(finalState))
                .allMatch(transaction -> transaction.equals(runSerially(connection, transaction.statements)));
        Interleaving.executeSql(connection, "ROLLBACK");
        return reproduced;
    }

    private static Transaction runSerially(SqlConnection connection, List<String> statements) {
        return new Transaction(
                statements,
                statements.stream()
                        .map(sql -> Interleaving.executeSql(connection, sql))
                        .toList());
    }

    private static void executeAll(SqlConnection connection, List<String> statements) throws SQLException {
        for (String sql : statements) {
            connection.executeSql(sql);
        }
    }

    private static List<String> generateStatements(Grammar grammar, String template) {
        return Splitter.on('|').trimResults().splitToList(grammar.expandTemplate(template));
    }
}
