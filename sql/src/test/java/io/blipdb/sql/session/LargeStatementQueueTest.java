package io.blipdb.sql.session;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.session.LargeStatementQueue.Admission;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import io.blipdb.sql.testing.TestResult;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LargeStatementQueueTest {
    private static final String LARGE_QUERY = IntStream.range(0, 4000)
            .mapToObj(number -> "(%d, %d)".formatted(number, number))
            .collect(joining(", ", "SELECT COUNT(*) FROM seat WHERE (id, price) IN (", ")"));

    private final Queue<Runnable> timerCommands = new ArrayDeque<>();
    private long nowNanos;
    private final LargeStatementQueue queue = new LargeStatementQueue(100, () -> nowNanos, timerCommands::add);

    @Test
    void statementsAreAdmittedInOrderWhileTheEarlierOnesLeaveRoom() {
        List<Admission> admissions =
                Stream.generate(() -> queue.requestAdmission(60)).limit(5).toList();
        assertThat(queue.getWaitingCount()).isEqualTo(3);

        admissions.get(0).setSize(10);
        assertThat(admissions.get(2).getGrant()).isDone();
        admissions.get(3).leaveQueue();
        assertThat(admissions.get(4).getGrant()).isNotDone();
        admissions.get(1).leaveQueue();

        assertThat(admissions.get(4).getGrant()).isDone();
    }

    @Test
    void statementThatOutlastsItsLeaseNoLongerCounts() {
        Admission blocked = queue.requestAdmission(1000);
        Admission second = queue.requestAdmission(100);
        Admission third = queue.requestAdmission(100);

        nowNanos += LargeStatementQueue.LEASE_NANOS + 1;
        timerCommands.remove().run();
        blocked.setSize(0);
        blocked.leaveQueue();

        assertThat(second.getGrant()).isDone();
        assertThat(third.getGrant()).isNotDone();
    }

    @Test
    void largeQueryWaitsUnlessItIsKilledOrItsSessionHoldsLocks() throws InterruptedException {
        try (var database = new TestDatabase()) {
            TestConnection holder = database.connect();
            holder.execute("CREATE TABLE seat (id INT PRIMARY KEY, price INT); INSERT INTO seat VALUES (1, 1)");
            LargeStatementQueue engineQueue = database.getEngine().getWorkers().getLargeStatements();
            Admission earlier = engineQueue.requestAdmission(Long.MAX_VALUE / 2);
            TestConnection killed = database.connect();
            String killedId = killed.queryRow("SELECT CONNECTION_ID()");
            CompletableFuture<TestResult> killedQuery = killed.submit(LARGE_QUERY);
            CompletableFuture<TestResult> query = database.connect().submit(LARGE_QUERY);
            while (engineQueue.getWaitingCount() < 2 && !query.isDone()) {
                Thread.sleep(1);
            }

            holder.execute("BEGIN; SELECT id FROM seat FOR UPDATE");
            assertThat(holder.query(LARGE_QUERY)).containsExactly("1");
            holder.execute("KILL QUERY " + killedId);
            assertThat(TestConnection.getErrorNumber(killedQuery)).isEqualTo(1317);
            assertThat(query).isNotDone();
            earlier.leaveQueue();

            assertThat(query.join().rows()).containsExactly(List.of("1"));
            assertThat(engineQueue.getWaitingCount()).isZero();
        }
    }
}
