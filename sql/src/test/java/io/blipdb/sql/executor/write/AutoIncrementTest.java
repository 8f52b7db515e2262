package io.blipdb.sql.executor.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.session.SqlEngine;
import io.blipdb.sql.session.SqlEngineOptions;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.lang.reflect.InvocationHandler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Engines with different member ids over one store have separate sequences, like nodes. */
class AutoIncrementTest {
    private static final int MEMBER_COUNT = 3;

    private final TestDatabase database = new TestDatabase();
    private final List<SqlEngine> engines = new ArrayList<>();
    private final List<TestConnection> connections = new ArrayList<>();
    private final List<TestConnection> nodes = new ArrayList<>();
    private final AtomicInteger reservationCount = new AtomicInteger();

    @BeforeEach
    void startNodes() {
        IntStream.range(0, MEMBER_COUNT).forEach(memberId -> nodes.add(startNode(memberId)));
        nodes.getFirst().execute("CREATE TABLE t (id BIGINT AUTO_INCREMENT PRIMARY KEY, n INT)");
    }

    @AfterEach
    void stopNodes() {
        connections.forEach(TestConnection::close);
        engines.forEach(SqlEngine::close);
        database.close();
    }

    @Test
    void clientThatInsertsAloneGetsConsecutiveIds() {
        long expectedId = 1;
        for (int rowCount = 1; rowCount < 100; rowCount++) {
            int count = rowCount % 7 == 0 ? 5 * rowCount : 1;
            assertThat(insertRows(nodes.getFirst(), count)).isEqualTo(expectedId);
            expectedId += count;
        }
    }

    @Test
    void firstIdsAreConsecutiveOnAnyNodes() {
        for (int id = 1; id <= 32; id++) {
            assertThat(insertRows(nodes.get(id % MEMBER_COUNT), 1)).isEqualTo(id);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 50})
    void idsIncreaseAcrossNodesWithFewReservationsAndGaps(int maxRowCount) {
        Random random = new Random(1);
        int statementCount = 3000;
        long lastId = 0;
        long totalRowCount = 0;
        for (int index = 0; index < statementCount; index++) {
            TestConnection node = nodes.get(random.nextInt(MEMBER_COUNT));
            int rowCount = 1 + random.nextInt(maxRowCount);
            long firstId = insertRows(node, rowCount);
            assertThat(firstId).isGreaterThan(lastId);
            lastId = firstId + rowCount - 1;
            totalRowCount += rowCount;
            // Like a queue's consumer, so that no row tells of the highest id.
            assertThat(node.execute("DELETE FROM t WHERE id BETWEEN " + firstId + " AND " + lastId)
                            .update()
                            .affectedRowCount())
                    .isEqualTo(rowCount);
        }

        assertThat(lastId).isLessThan(totalRowCount * MEMBER_COUNT * 3 / 2);
        assertThat(reservationCount).hasValueLessThan(statementCount / 10);
    }

    @Test
    void concurrentStatementsGetIdsAboveAllThatWereAcknowledgedAtTheirStart() {
        AtomicLong acknowledgedId = new AtomicLong();
        AtomicLong totalRowCount = new AtomicLong();
        List<CompletableFuture<?>> clients = new ArrayList<>();
        try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int seed = 0; seed < 3 * MEMBER_COUNT; seed++) {
                TestConnection client = connect(engines.get(seed % MEMBER_COUNT));
                Random random = new Random(seed);
                Runnable inserts = () -> {
                    for (int index = 0; index < 300; index++) {
                        int rowCount = random.nextInt(20) == 0 ? 1 + random.nextInt(200) : 1;
                        long earlierId = acknowledgedId.get();
                        long firstId = insertRows(client, rowCount);
                        assertThat(firstId).isGreaterThan(earlierId);
                        acknowledgedId.accumulateAndGet(firstId + rowCount - 1, Math::max);
                        totalRowCount.addAndGet(rowCount);
                    }
                };
                clients.add(CompletableFuture.runAsync(inserts, executor));
            }
            clients.forEach(CompletableFuture::join);
        }

        assertThat(nodes.getFirst().queryRow("SELECT COUNT(*) FROM t")).isEqualTo(totalRowCount.toString());
    }

    @Test
    void deletedExplicitIdIsNotGeneratedByAnyNode() {
        shareTable();
        for (TestConnection node : nodes) {
            long explicitId = insertRows(node, 1) + 7;
            nodes.getFirst().execute("INSERT INTO t (id) VALUES (" + explicitId + "); DELETE FROM t");
            assertThat(insertRows(node, 1)).isGreaterThan(explicitId);
        }
    }

    @Test
    void restartedNodeDoesNotGenerateItsUncommittedIdAgain() {
        shareTable();
        nodes.getFirst().execute("BEGIN");
        long uncommittedId = insertRows(nodes.getFirst(), 1);
        nodes.getFirst().execute("ROLLBACK");

        nodes.set(0, startNode(0));
        for (TestConnection node : nodes.reversed()) {
            assertThat(LongStream.generate(() -> insertRows(node, 1)).limit(5)).doesNotContain(uncommittedId);
        }
    }

    @Test
    void idsBecomeConsecutiveAgainOnceOtherNodesStopInserting() {
        shareTable();
        for (int index = 0; index < 6000; index++) {
            insertRows(nodes.getFirst(), 1);
        }

        assertThat(insertRows(nodes.getFirst(), 1) + 1).isEqualTo(insertRows(nodes.getFirst(), 1));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "TRUNCATE t | INSERT INTO t (n) VALUES (1)",
                "TRUNCATE t | INSERT INTO t (n) SELECT id FROM seat WHERE SLEEP(0.001) = 0",
                "TRUNCATE t | INSERT INTO t VALUES (100000, 1)",
                "DROP TABLE t; CREATE TABLE t (id BIGINT AUTO_INCREMENT PRIMARY KEY, n INT) | INSERT INTO t (n) VALUES (1)"
            })
    void earlierTransactionIsReplayedOnAReplacedCounter(String definition, String insert) {
        TestConnection other = nodes.getFirst();
        TestConnection buyer = nodes.getLast();
        other.execute("CREATE TABLE seat (id INT PRIMARY KEY, buyer INT); INSERT INTO seat VALUES (1, NULL)");
        for (int index = 0; index < 100; index++) {
            insertRows(other, 1);
        }
        // The buyer's node learns of a late version of the reservations, and its share is then too low.
        insertRows(buyer, 1);
        other.execute("INSERT INTO t VALUES (50000, 0)");
        buyer.execute("BEGIN; UPDATE seat SET buyer = 7 WHERE id = 1");
        other.execute(definition);

        buyer.execute(insert + "; COMMIT");

        assertThat(other.query("SELECT n, buyer FROM t, seat")).containsExactly("1|7");
    }

    private void shareTable() {
        for (int index = 0; index < 60; index++) {
            insertRows(nodes.get(index % MEMBER_COUNT), 1);
        }
    }

    /** Returns the first generated id. */
    private static long insertRows(TestConnection client, int rowCount) {
        return client.execute("INSERT INTO t (n) VALUES " + String.join(",", Collections.nCopies(rowCount, "(0)")))
                .update()
                .insertId();
    }

    private TestConnection startNode(int memberId) {
        InvocationHandler handler = (_, method, arguments) -> switch (method.getName()) {
            case "getLocalMemberId" -> memberId;
            case "isMemberInView" -> true;
            default -> {
                reservationCount.addAndGet(method.getName().equals("executeBlocking") ? 1 : 0);
                yield method.invoke(database.getTransactionManager(), arguments);
            }
        };
        var options = new SqlEngineOptions(
                "node" + memberId, "", 2, Duration.ofMinutes(1), Path.of(System.getProperty("java.io.tmpdir")));
        engines.add(new SqlEngine(Reflection.newProxy(TransactionManager.class, handler), options, Map::of));
        return connect(engines.getLast());
    }

    private TestConnection connect(SqlEngine engine) {
        connections.add(new TestConnection(engine));
        connections.getLast().logIn("root", "", "test");
        return connections.getLast();
    }
}
