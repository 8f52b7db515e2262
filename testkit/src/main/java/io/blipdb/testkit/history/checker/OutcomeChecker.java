package io.blipdb.testkit.history.checker;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.blipdb.testkit.history.checker.Violations.Kind;
import io.blipdb.testkit.history.client.Event;
import io.blipdb.testkit.history.client.Operation;
import io.blipdb.testkit.history.client.Operation.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Checks that the final state holds exactly the writes that the clients' outcomes allow. */
public final class OutcomeChecker {
    private OutcomeChecker() {}

    /**
     * Returns the operations that took effect: the committed ones, and the unknown ones with a write in
     * {@code finalWrites}. No two operations may have an equal write.
     */
    public static <T> List<Operation> checkWrites(
            List<Operation> history,
            Function<Operation, List<T>> getWrites,
            List<T> finalWrites,
            Violations violations) {
        Multiset<T> unexplained = LinkedHashMultiset.create(finalWrites);
        List<Operation> effective = new ArrayList<>();
        for (Operation operation : history) {
            List<T> present = new ArrayList<>();
            List<T> absent = new ArrayList<>();
            for (T write : getWrites.apply(operation)) {
                (unexplained.remove(write) ? present : absent).add(write);
            }
            Outcome outcome = operation.outcome();
            if (outcome == Outcome.COMMITTED && !absent.isEmpty()) {
                violations.add(Kind.LOST_WRITE, "the final state lacks " + absent + " of " + operation);
            } else if (outcome == Outcome.ABORTED && !present.isEmpty()) {
                violations.add(Kind.UNEXPECTED_WRITE, "the final state has " + present + " of " + operation);
            } else if (!present.isEmpty() && !absent.isEmpty()) {
                violations.add(Kind.PARTIAL_COMMIT, "the final state has only " + present + " of " + operation);
            } else if (outcome == Outcome.COMMITTED || !present.isEmpty()) {
                effective.add(operation);
            }
        }
        unexplained.forEach(
                write -> violations.add(Kind.UNEXPECTED_WRITE, write + " is duplicated or was never written"));
        return effective;
    }

    /** Checks the {@link Event.ExpectedRow} events of {@code history}. */
    public static void checkRows(List<Operation> history, List<List<String>> finalRows, Violations violations) {
        checkWrites(
                history,
                operation -> Lists.transform(operation.getEvents(Event.ExpectedRow.class), Event.ExpectedRow::values),
                finalRows,
                violations);
    }
}
