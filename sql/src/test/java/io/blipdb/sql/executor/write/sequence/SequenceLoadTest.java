package io.blipdb.sql.executor.write.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.reflect.Reflection;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.Transaction;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Simulates the sequences of a cluster in which commits take time, and reservations queue for the counter's lock. */
class SequenceLoadTest {
    private static final Transaction UNUSED_TRANSACTION = Reflection.newProxy(Transaction.class, (_, method, _) -> {
        throw new UnsupportedOperationException(method.getName());
    });

    private record Event(long timeMicros, long order, Runnable action) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeMicros).thenComparingLong(Event::order));
    private final RangeSet<Long> generatedIds = TreeRangeSet.create();
    private Reservations reservations = Reservations.EMPTY;
    private long commitMicros = 10_000;
    private int statementCount = 100_000;
    private long maxValue = Long.MAX_VALUE;
    private long longestWaitMicros;
    private long eventCount;
    private long nowMicros;
    private long counterUnlockMicros;
    private long highestCommittedId;
    private long rowCount;
    private int completedCount;
    private int waitedCount;

    private final class DelayedSource implements SequenceSource {
        private final int memberId;

        DelayedSource(int memberId) {
            this.memberId = memberId;
        }

        @Override
        public CompletableFuture<Reservations> reserveValues(Supplier<Reservations.Request> requestSupplier) {
            var result = new CompletableFuture<Reservations>();
            counterUnlockMicros = Math.max(counterUnlockMicros, nowMicros) + commitMicros;
            scheduleEvent(counterUnlockMicros - commitMicros, () -> {
                Reservations.Request request = requestSupplier.get();
                scheduleEvent(nowMicros + commitMicros, () -> {
                    reservations = reservations.reserve(request, Math.max(1, reservations.end()), memberId, _ -> true);
                    result.complete(reservations);
                });
            });
            return result;
        }

        @Override
        public Reservations readReservations(Transaction transaction) {
            return reservations;
        }

        @Override
        public long readHighestValue(Transaction transaction) {
            return highestCommittedId;
        }

        @Override
        public void raiseHighestValue(Transaction transaction, long value) {
            highestCommittedId = Math.max(highestCommittedId, value);
        }
    }

    /** With a skew of 3, the first of five nodes has 58% of the load and the last has 7%. */
    @ParameterizedTest
    @CsvSource({
        "5, 30000, 1, 1, 0",
        "9, 30000, 1, 1, 0",
        "9, 3000, 1, 1, 0",
        "5, 100, 1, 1, 0",
        "5, 30000, 3, 4, 0",
        "5, 3000, 3, 100, 0",
        "5, 3000, 1, 1, 3000"
    })
    void statementsSeldomWaitAndIdsLastAboutAsLongAsWithInterleaving(
            int nodeCount, int statementsPerSecond, int skew, int maxRowCount, int statementsPerBulkInsert) {
        assertStatementsSeldomWait(nodeCount, statementsPerSecond, skew, maxRowCount, statementsPerBulkInsert);
    }

    /** Under overload a reservation holds the counter's lock for 100 ms, so one from each of 25 nodes takes 2.5 s. */
    @ParameterizedTest
    @CsvSource({"15, 18000, 2", "25, 14000, 1", "25, 14000, 2", "25, 14000, 3"})
    void statementsSeldomWaitWithManyNodesAndSlowCommits(int nodeCount, int statementsPerSecond, int skew) {
        commitMicros = 100_000;
        statementCount = 40 * statementsPerSecond;

        assertStatementsSeldomWait(nodeCount, statementsPerSecond, skew, 1, 0);
    }

    @ParameterizedTest
    @CsvSource({"5, 3000, 1", "25, 14000, 1", "25, 14000, 3", "69, 14000, 2"})
    void firstStatementsQueueForCounterOnlyOnce(int nodeCount, int statementsPerSecond, int skew) {
        commitMicros = 100_000;
        statementCount = 20 * statementsPerSecond;

        runStatements(nodeCount, statementsPerSecond, skew, 1, 0);

        // A statement can also just miss the reservation that its own node is committing.
        assertThat(longestWaitMicros).isLessThanOrEqualTo((nodeCount + 1) * commitMicros);
    }

    /** A SMALLINT UNSIGNED keeps only 15 values ready, which the other nodes use before a reservation returns. */
    @Test
    void noNodeStarvesWhenColumnLimitsLookahead() {
        int nodeCount = 5;
        maxValue = 65_535;
        statementCount = 20_000;

        runStatements(nodeCount, 3000, 3, 1, 0);

        assertThat(longestWaitMicros).isLessThan(4L * nodeCount * commitMicros);
    }

    private void assertStatementsSeldomWait(
            int nodeCount, int statementsPerSecond, int skew, int maxRowCount, int statementsPerBulkInsert) {
        runStatements(nodeCount, statementsPerSecond, skew, maxRowCount, statementsPerBulkInsert);

        assertThat(waitedCount).isLessThan(statementCount / 2 / 100);
        assertThat(highestCommittedId).isLessThan(rowCount * nodeCount * 3 / 2);
    }

    private void runStatements(
            int nodeCount, int statementsPerSecond, int skew, int maxRowCount, int statementsPerBulkInsert) {
        Random random = new Random(1);
        List<AutoIncrementSequence> sequences = IntStream.range(0, nodeCount)
                .mapToObj(memberId -> new AutoIncrementSequence(new DelayedSource(memberId)))
                .toList();
        double arrivalMicros = 0;
        for (int index = 1; index <= statementCount; index++) {
            arrivalMicros += random.nextExponential() * 1e6 / statementsPerSecond;
            var sequence = sequences.get((int) (Math.pow(random.nextDouble(), skew) * nodeCount));
            boolean isBulk = statementsPerBulkInsert > 0 && index % statementsPerBulkInsert == 0;
            var claim = new ValueClaim(sequence, isBulk ? 500 : 1 + random.nextInt(maxRowCount));
            boolean isMeasured = index > statementCount / 2;
            scheduleEvent((long) arrivalMicros, () -> {
                boolean hasWaited = !executeInsert(claim, highestCommittedId, nowMicros);
                waitedCount += hasWaited && isMeasured ? 1 : 0;
            });
        }

        for (Event event = events.poll(); event != null; event = events.poll()) {
            nowMicros = event.timeMicros();
            event.action().run();
        }

        assertThat(completedCount).isEqualTo(statementCount);
    }

    /** Returns false if the statement has to wait. */
    private boolean executeInsert(ValueClaim claim, long acknowledgedId, long startMicros) {
        try {
            ValueBlock values = claim.sequence.allocateValues(claim, UNUSED_TRANSACTION, maxValue);
            Range<Long> ids = Range.closedOpen(values.start(), values.end());
            assertThat(values.start()).isGreaterThan(acknowledgedId);
            assertThat(values.getSize()).isEqualTo(claim.valueCount);
            assertThat(generatedIds.intersects(ids)).isFalse();
            generatedIds.add(ids);
            rowCount += values.getSize();
            completedCount++;
            longestWaitMicros = Math.max(longestWaitMicros, nowMicros - startMicros);
            scheduleEvent(
                    nowMicros + commitMicros,
                    () -> claim.sequence.recordStoredValue(UNUSED_TRANSACTION, values.end() - 1));
            return true;
        } catch (RestartStatementException restart) {
            var _ = restart.getReadyFuture()
                    .thenRun(() -> scheduleEvent(nowMicros, () -> executeInsert(claim, acknowledgedId, startMicros)));
            return false;
        }
    }

    private void scheduleEvent(long timeMicros, Runnable action) {
        events.add(new Event(timeMicros, eventCount++, action));
    }
}
