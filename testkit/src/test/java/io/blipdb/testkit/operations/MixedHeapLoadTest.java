package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Every kind of client that holds much memory, at once and on every node of a cluster with small heaps. */
class MixedHeapLoadTest {
    private static final Duration LOAD_DURATION = Duration.ofSeconds(Long.getLong("heapLoad.seconds", 12));
    private static final int HEAP_MIB = Integer.getInteger("heapLoad.heapMib", 400);
    private static final int ROW_COUNT = 1 << 16;

    /** Just below the largest transaction: a 20th of what the heap has above 170 MiB, in rows of 100,000 bytes. */
    private static final int DOCUMENT_COUNT = (HEAP_MIB - 170) * 10 / 20;

    /** The errors of the memory limits, and those of transactions that wait for each other. */
    private static final Set<Integer> EXPECTED_ERRORS = Set.of(1038, 1041, 1114, 1197, 1461, 3170, 1205, 1213);

    private static final String PAIRS =
            IntStream.range(0, 20_000).mapToObj(id -> "(" + id + ",0)").collect(joining(","));

    /** {@code createSql} takes a number that is unique in the test. */
    private record Load(String name, int connectionCount, IntFunction<String> createSql) {}

    private static final List<Load> LOADS = List.of(
            new Load(
                    "large rows",
                    1,
                    number -> "REPLACE INTO document SELECT id + %d, REPEAT('x', 100000) FROM item WHERE id < %d"
                            .formatted(number % 3 * DOCUMENT_COUNT, DOCUMENT_COUNT)),
            new Load("many rows", 1, _ -> "UPDATE counter SET amount = amount + 1"),
            new Load("sorts", 4, _ -> "SELECT id, REPEAT(note, 10) r FROM item ORDER BY r LIMIT 60000, 1"),
            new Load(
                    "row lists",
                    2,
                    number -> "SELECT %d, COUNT(*) FROM item WHERE id < 9 AND (id, note) IN (%s)"
                            .formatted(number, PAIRS)),
            new Load(
                    "prepared statements",
                    2,
                    number -> "PREPARE s%d FROM 'SELECT note c%d FROM item WHERE id IN (%s?)'"
                            .formatted(number, number, "?,".repeat(500))),
            new Load("variables", 2, number -> "SET @v%d = REPEAT('x', 500000)".formatted(number)));

    private final AtomicInteger statementCount = new AtomicInteger();
    private final Map<String, Integer> countsByOutcome = new ConcurrentSkipListMap<>();

    @Test
    @Timeout(300)
    void nodesRefuseStatementsInsteadOfRunningOutOfHeap(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = Operator.createCluster(directory, 3)) {
            List<LocalNode> nodes = cluster.getNodes();
            nodes.forEach(node -> node.setEnvironment(Map.of("BLIPDB_JAVA_OPTIONS", "-Xmx" + HEAP_MIB + "m")));
            cluster.start();
            List<Future<Boolean>> clients = new ArrayList<>();
            try (BookingWriter writer = new BookingWriter(nodes);
                    ExecutorService executor = Executors.newCachedThreadPool()) {
                createTables(nodes.getFirst());
                Instant deadline = Instant.now().plus(LOAD_DURATION);
                for (LocalNode node : nodes) {
                    for (Load load : LOADS) {
                        for (int index = 0; index < load.connectionCount(); index++) {
                            clients.add(executor.submit(() -> runLoad(load, node, deadline)));
                        }
                    }
                }
                List<Boolean> refusals = new ArrayList<>();
                for (Future<Boolean> client : clients) {
                    refusals.add(client.get());
                }
                System.out.println("Outcomes: " + countsByOutcome);

                assertThat(refusals).as("a limit was reached").contains(true);
                writer.waitForCommits();
                for (LocalNode node : nodes) {
                    writer.assertNothingLost(node);
                    assertThat(executeSql(node, "SELECT DISTINCT amount FROM shop.counter"))
                            .containsExactly(countsByOutcome
                                    .getOrDefault("many rows 0", 0)
                                    .toString());
                }
            }
        }
    }

    private static void createTables(LocalNode node) throws SQLException {
        try (Connection connection = Operator.openConnection(node)) {
            connection.setCatalog("shop");
            executeSql(connection, "CREATE TABLE document (id INT PRIMARY KEY, body MEDIUMTEXT)");
            executeSql(connection, "CREATE TABLE counter (id INT PRIMARY KEY, amount INT)");
            executeSql(connection, "CREATE TABLE item (id INT PRIMARY KEY, note VARCHAR(32))");
            executeSql(connection, "INSERT INTO item VALUES (0, '')");
            for (int rowCount = 1; rowCount < ROW_COUNT; rowCount *= 2) {
                executeSql(connection, "INSERT INTO item SELECT id + " + rowCount + ", MD5(RAND()) FROM item");
            }
            executeSql(connection, "INSERT INTO counter SELECT id, 0 FROM item");
        }
    }

    /** Returns whether a statement was refused. A lost connection or an unexpected error fails the test. */
    private boolean runLoad(Load load, LocalNode node, Instant deadline) throws Exception {
        boolean isRefused = false;
        try (Connection connection = Operator.openConnection(node)) {
            connection.setCatalog("shop");
            while (Instant.now().isBefore(deadline)) {
                int errorCode = 0;
                try {
                    executeSql(connection, load.createSql().apply(statementCount.incrementAndGet()));
                } catch (SQLException e) {
                    errorCode = e.getErrorCode();
                    if (!EXPECTED_ERRORS.contains(errorCode)) {
                        throw e;
                    }
                    isRefused = true;
                    Thread.sleep(50);
                }
                countsByOutcome.merge(load.name() + " " + errorCode, 1, Integer::sum);
                if (errorCode == 1041 && !connection.isValid(0)) {
                    break; // A refused request closes its connection.
                }
            }
        }
        return isRefused;
    }
}
