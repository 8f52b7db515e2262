package io.blipdb.testkit.history.checker;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import io.blipdb.testkit.history.checker.Violations.Kind;
import io.blipdb.testkit.history.client.Event;
import io.blipdb.testkit.history.client.Isolation;
import io.blipdb.testkit.history.client.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Checks a history of appends to lists and reads of whole lists, by the method of Elle (Kingsbury and Alvaro, 2020).
 * Elements are unique, so a final list gives the order of its writers, and a read names the version that it saw.
 */
public final class ListAppendChecker {
    private final ListMultimap<Integer, Integer> finalLists;
    private final Violations violations;
    private final Map<Integer, Operation> writers = new HashMap<>();
    private final DependencyGraph graph;

    private ListAppendChecker(
            List<Operation> transactions,
            ListMultimap<Integer, Integer> finalLists,
            Isolation isolation,
            Violations violations) {
        this.finalLists = finalLists;
        this.violations = violations;
        graph = new DependencyGraph(transactions, isolation == Isolation.SERIALIZABLE);
        for (Operation operation : transactions) {
            getRetainedAppends(operation.events()).forEach(append -> writers.put(append.element(), operation));
        }
    }

    /** Checks for strict serializability, or at REPEATABLE READ for snapshot isolation with fresh snapshots. */
    public static void checkHistory(
            List<Operation> history,
            ListMultimap<Integer, Integer> finalLists,
            Isolation isolation,
            Violations violations) {
        checkArgument(isolation != Isolation.READ_COMMITTED, "isolation READ_COMMITTED has no dependency model");
        List<Event.Append> finalAppends = finalLists.entries().stream()
                .map(entry -> new Event.Append(entry.getKey(), entry.getValue()))
                .toList();
        List<Operation> transactions = OutcomeChecker.checkWrites(
                history, operation -> getRetainedAppends(operation.events()), finalAppends, violations);
        ListAppendChecker checker = new ListAppendChecker(transactions, finalLists, isolation, violations);
        finalLists.keySet().forEach(checker::addWriteOrder);
        transactions.forEach(checker::checkReads);
        checker.graph.findCycle().ifPresent(cycle -> violations.add(Kind.DEPENDENCY_CYCLE, "at " + isolation + cycle));
    }

    private static List<Event.Append> getRetainedAppends(List<Event> events) {
        List<Event.Append> appends = new ArrayList<>();
        int savepointIndex = 0;
        for (Event event : events) {
            switch (event) {
                case Event.Append append -> appends.add(append);
                case Event.Savepoint _ -> savepointIndex = appends.size();
                case Event.RollbackToSavepoint _ ->
                    appends.subList(savepointIndex, appends.size()).clear();
                default -> {}
            }
        }
        return appends;
    }

    private void addWriteOrder(int key) {
        List<Operation> order = finalLists.get(key).stream()
                .map(writers::get)
                .filter(Objects::nonNull)
                .toList();
        for (int index = 1; index < order.size(); index++) {
            graph.addDependency(order.get(index - 1), order.get(index), key);
        }
    }

    private void checkReads(Operation reader) {
        for (int index = 0; index < reader.events().size(); index++) {
            if (reader.events().get(index) instanceof Event.Read read) {
                checkRead(reader, read, getOwnElements(reader, index, read.key()));
            } else if (reader.events().get(index) instanceof Event.LengthRead read) {
                checkLength(
                        reader, read, getOwnElements(reader, index, read.key()).size());
            }
        }
    }

    private static List<Integer> getOwnElements(Operation reader, int eventIndex, int key) {
        return getRetainedAppends(reader.events().subList(0, eventIndex)).stream()
                .filter(append -> append.key() == key)
                .map(Event.Append::element)
                .toList();
    }

    private void checkLength(Operation reader, Event.LengthRead read, int ownElementCount) {
        int version = read.length() - ownElementCount;
        if (version < 0 || version > finalLists.get(read.key()).size()) {
            violations.add(Kind.INVALID_READ, "%s matches no version of its list in %s".formatted(read, reader));
        } else {
            addReadOrder(reader, read.key(), version);
        }
    }

    private void checkRead(Operation reader, Event.Read read, List<Integer> ownElements) {
        List<Integer> finalList = finalLists.get(read.key());
        int version = read.elements().size() - ownElements.size();
        if (version < 0
                || version > finalList.size()
                || !Iterables.elementsEqual(
                        read.elements(), Iterables.concat(finalList.subList(0, version), ownElements))) {
            violations.add(
                    Kind.INVALID_READ,
                    "%s is not a prefix of %s followed by %s in %s".formatted(read, finalList, ownElements, reader));
            return;
        }
        addReadOrder(reader, read.key(), version);
    }

    private void addReadOrder(Operation reader, int key, int version) {
        List<Integer> finalList = finalLists.get(key);
        Operation previous = version > 0 ? writers.get(finalList.get(version - 1)) : null;
        if (previous != null) {
            graph.addDependency(previous, reader, key);
        }
        Operation next = version < finalList.size() ? writers.get(finalList.get(version)) : null;
        if (next != null) {
            graph.addAntiDependency(reader, next, key);
        }
    }
}
