package io.blipdb.testkit.history.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.Range;
import io.blipdb.testkit.history.checker.Violations.Kind;
import io.blipdb.testkit.history.client.Event;
import io.blipdb.testkit.history.client.Isolation;
import io.blipdb.testkit.history.client.Operation;
import io.blipdb.testkit.history.client.Operation.Exchange;
import io.blipdb.testkit.history.client.Operation.Outcome;
import io.blipdb.testkit.history.client.SqlConnection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each checker accepts a correct history and rejects the smallest incorrect one. */
class SyntheticHistoryTest {
    private final List<Operation> history = new ArrayList<>();

    @Test
    void serialHistoryWithEitherResultOfAnUnknownCommitIsValid() {
        addOperation(0, 1, Outcome.COMMITTED, createRead(1), new Event.Append(1, 10), createRead(1, 10));
        addOperation(2, 3, Outcome.UNKNOWN, new Event.Append(1, 11));
        addOperation(2, 3, Outcome.UNKNOWN, new Event.Append(1, 12));
        addOperation(
                4,
                5,
                Outcome.COMMITTED,
                new Event.Savepoint(),
                new Event.Append(1, 13),
                new Event.RollbackToSavepoint(),
                createRead(1, 10, 12));
        assertThat(checkLists(ImmutableListMultimap.of(1, 10, 1, 12), Isolation.SERIALIZABLE))
                .isEmpty();
    }

    @Test
    void readMayMissAConcurrentWriteButNotAnAcknowledgedOne() {
        addOperation(0, 5, Outcome.COMMITTED, new Event.Append(1, 10));
        addOperation(4, 6, Outcome.COMMITTED, createRead(1));
        assertThat(checkLists(ImmutableListMultimap.of(1, 10), Isolation.SERIALIZABLE))
                .isEmpty();

        addOperation(7, 8, Outcome.COMMITTED, createRead(1));
        assertRejectedAtBothLevels(ImmutableListMultimap.of(1, 10), Kind.DEPENDENCY_CYCLE);
    }

    @Test
    void writesInOppositeOrdersAreACycle() {
        addConcurrentCommit(new Event.Append(1, 10), new Event.Append(2, 20));
        addConcurrentCommit(new Event.Append(1, 11), new Event.Append(2, 21));
        assertRejectedAtBothLevels(ImmutableListMultimap.of(1, 10, 1, 11, 2, 21, 2, 20), Kind.DEPENDENCY_CYCLE);
    }

    @Test
    void intermediateReadIsACycle() {
        addConcurrentCommit(new Event.Append(1, 10), new Event.Append(1, 11));
        addConcurrentCommit(createRead(1, 10));
        assertRejectedAtBothLevels(ImmutableListMultimap.of(1, 10, 1, 11), Kind.DEPENDENCY_CYCLE);
    }

    @Test
    void readingEachOthersWritesIsACycle() {
        addConcurrentCommit(new Event.Append(1, 10), createRead(2, 20));
        addConcurrentCommit(new Event.Append(2, 20), createRead(1, 10));
        assertRejectedAtBothLevels(ImmutableListMultimap.of(1, 10, 2, 20), Kind.DEPENDENCY_CYCLE);
    }

    @Test
    void lostUpdateIsACycle() {
        addConcurrentCommit(createRead(1), new Event.Append(1, 10));
        addConcurrentCommit(createRead(1), new Event.Append(1, 11));
        assertRejectedAtBothLevels(ImmutableListMultimap.of(1, 10, 1, 11), Kind.DEPENDENCY_CYCLE);
    }

    @Test
    void writeSkewIsACycleOnlyWhenSerializable() {
        addConcurrentCommit(createRead(2), new Event.Append(1, 10));
        addConcurrentCommit(createRead(1), new Event.Append(2, 20));
        ListMultimap<Integer, Integer> finalLists = ImmutableListMultimap.of(1, 10, 2, 20);
        assertThat(checkLists(finalLists, Isolation.SERIALIZABLE)).containsExactly(Kind.DEPENDENCY_CYCLE);
        assertThat(checkLists(finalLists, Isolation.REPEATABLE_READ)).isEmpty();
    }

    @Test
    void lengthThatOmitsAnAcknowledgedAppendIsACycle() {
        addOperation(0, 1, Outcome.COMMITTED, new Event.Append(1, 10), new Event.LengthRead(1, 1));
        assertThat(checkLists(ImmutableListMultimap.of(1, 10), Isolation.SERIALIZABLE))
                .isEmpty();

        addOperation(2, 3, Outcome.COMMITTED, new Event.Append(1, 11), new Event.LengthRead(1, 1));
        assertRejectedAtBothLevels(ImmutableListMultimap.of(1, 10, 1, 11), Kind.DEPENDENCY_CYCLE);
    }

    @Test
    void lengthBeyondTheFinalListIsInvalid() {
        addConcurrentCommit(new Event.LengthRead(1, 1));
        assertRejectedAtBothLevels(ImmutableListMultimap.of(), Kind.INVALID_READ);
    }

    @Test
    void readOfAnAbortedWriteIsInvalid() {
        addOperation(0, 9, Outcome.ABORTED, new Event.Append(1, 10));
        addConcurrentCommit(createRead(1, 10));
        assertRejectedAtBothLevels(ImmutableListMultimap.of(), Kind.INVALID_READ);
    }

    @Test
    void readThatLacksItsOwnWriteIsInvalid() {
        addConcurrentCommit(new Event.Append(1, 10), createRead(1));
        assertRejectedAtBothLevels(ImmutableListMultimap.of(1, 10), Kind.INVALID_READ);
    }

    @Test
    void unknownCommitMustBeAtomic() {
        addOperation(0, 9, Outcome.UNKNOWN, new Event.Append(1, 10), new Event.Append(2, 20));
        assertRejectedAtBothLevels(ImmutableListMultimap.of(1, 10), Kind.PARTIAL_COMMIT);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            1213, BEGIN;UPDATE, true,  true
            1213, BEGIN;SELECT, false, false
            1213, UPDATE,       false, false
            1047, SELECT,       false, true
            1047, SELECT,       true,  false
            -1,   SELECT,       true,  false
            1105, SELECT,       false, false
            """)
    void errorIsAcceptedOnlyWhereItIsDocumented(int errorCode, String statements, boolean onlyBlips, boolean accepted) {
        List<Exchange> exchanges = Splitter.on(';')
                .splitToStream(statements)
                .map(sql -> new Exchange(sql, List.of(), ""))
                .toList();
        history.add(new Operation(1, 0, 0, 1, Outcome.ABORTED, errorCode, exchanges, List.of()));
        assertThat(collectViolations(violations -> ReplyChecker.checkReplies(
                                history, ErrorPolicy.forDirectConnections(onlyBlips), violations))
                        .isEmpty())
                .isEqualTo(accepted);
    }

    @ParameterizedTest
    @CsvSource({"-1, 5, false", "1047, 5, false", "-1, 15, true", "1047, 15, true"})
    void routedClientMayFailOnlyDuringAnOutage(int errorCode, long endNanos, boolean accepted) {
        var policy =
                new ErrorPolicy(false, true, ImmutableRangeSet.of(Range.closed(10L, 20L)), ImmutableListMultimap.of());
        history.add(new Operation(1, 0, 0, endNanos, Outcome.UNKNOWN, errorCode, List.of(), List.of()));
        assertThat(collectViolations(violations -> ReplyChecker.checkReplies(history, policy, violations))
                        .isEmpty())
                .isEqualTo(accepted);
    }

    /** The operation is open from 10 to 20. Each entry of {@code kills} is a node index and the time of its kill. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            true,  1213, true,  0@12 1@12,      true
            true,  1213, true,  0@5 1@12 2@18,  true
            false, 1213, true,  0@12 1@12,      false
            true,  1213, false, 0@12 1@12,      false
            true,  1105, true,  0@12 1@12,      false
            true,  1213, true,  '',             false
            true,  1213, true,  0@12,           false
            true,  1213, true,  0@12 0@18,      false
            true,  1213, true,  0@5 1@12,       false
            true,  1213, true,  0@12 1@25,      false
            """)
    void routedAutocommitStatementMayFailOnlyForTwoNodesKilledDuringIt(
            boolean isRouted, int errorCode, boolean hasCrashMessage, String kills, boolean accepted) {
        ListMultimap<Integer, Range<Long>> killNanosByNode = ArrayListMultimap.create();
        for (String kill : Splitter.on(' ').omitEmptyStrings().split(kills)) {
            List<String> fields = Splitter.on('@').splitToList(kill);
            killNanosByNode.put(Integer.valueOf(fields.getFirst()), Range.singleton(Long.valueOf(fields.getLast())));
        }
        String message = hasCrashMessage
                ? "Two nodes crashed while they executed this statement, which may be the cause"
                : "Deadlock found when trying to get lock";
        var exchange = new Exchange("UPDATE", List.of(), "error " + errorCode + " (conn=1) " + message);
        history.add(new Operation(1, 0, 10, 20, Outcome.ABORTED, errorCode, List.of(exchange), List.of()));
        var policy = new ErrorPolicy(false, isRouted, ImmutableRangeSet.of(Range.all()), killNanosByNode);

        assertThat(collectViolations(violations -> ReplyChecker.checkReplies(history, policy, violations)))
                .containsExactlyElementsOf(accepted ? List.of() : List.of(Kind.UNEXPECTED_ERROR));
    }

    @Test
    void isolatedNodeMayFinishAnEarlierRequestButNotANewOne() {
        FaultInterval interval = new FaultInterval("isolation", 10, 20, Set.of(0), true);
        addOperation(9, 11, Outcome.COMMITTED);
        assertThat(collectViolations(violations -> interval.checkAvailability(history, violations)))
                .isEmpty();

        addOperation(11, 12, Outcome.COMMITTED);
        assertThat(collectViolations(violations -> interval.checkAvailability(history, violations)))
                .containsExactly(Kind.ANSWER_WITHOUT_QUORUM);
    }

    @Test
    void quorumThatCommitsNothingIsUnavailable() {
        FaultInterval interval =
                new FaultInterval("pause", 0, Duration.ofSeconds(8).toNanos(), Set.of(), true);
        assertThat(collectViolations(violations -> interval.checkAvailability(history, violations)))
                .containsExactly(Kind.UNAVAILABLE);
    }

    @Test
    void digestNoticesADifferentReplicaAndALaterChange() throws SQLException {
        Violations violations = new Violations(_ -> {});
        DatabaseDigest digest = DatabaseDigest.compareReplicas(_ -> new ConstantConnection("a"), 2, violations);
        assertThat(violations.getKinds()).isEmpty();

        digest.checkUnchanged(nodeIndex -> new ConstantConnection("b" + nodeIndex), 2, violations);
        assertThat(violations.getKinds()).containsExactly(Kind.REPLICA_DIVERGENCE, Kind.CHANGED_AT_REST);
    }

    private record ConstantConnection(String value) implements SqlConnection {
        @Override
        public Reply executeSql(String sql, Object... parameters) {
            return new Reply(List.of(List.of("test", value)), 1);
        }

        @Override
        public void close() {}
    }

    private void addConcurrentCommit(Event... events) {
        addOperation(0, 9, Outcome.COMMITTED, events);
    }

    private void addOperation(long startNanos, long endNanos, Outcome outcome, Event... events) {
        history.add(new Operation(
                history.size(), 0, startNanos, endNanos, outcome, Operation.NO_ERROR, List.of(), List.of(events)));
    }

    private static Event createRead(int key, Integer... elements) {
        return new Event.Read(key, List.of(elements));
    }

    private void assertRejectedAtBothLevels(ListMultimap<Integer, Integer> finalLists, Kind expected) {
        assertThat(checkLists(finalLists, Isolation.SERIALIZABLE)).containsExactly(expected);
        assertThat(checkLists(finalLists, Isolation.REPEATABLE_READ)).containsExactly(expected);
    }

    private Multiset<Kind> checkLists(ListMultimap<Integer, Integer> finalLists, Isolation isolation) {
        return collectViolations(
                violations -> ListAppendChecker.checkHistory(history, finalLists, isolation, violations));
    }

    private static Multiset<Kind> collectViolations(Consumer<Violations> check) {
        Violations violations = new Violations(_ -> {});
        check.accept(violations);
        return violations.getKinds();
    }
}
