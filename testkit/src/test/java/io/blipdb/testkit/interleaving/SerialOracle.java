package io.blipdb.testkit.interleaving;

import com.google.common.collect.Collections2;
import com.google.common.collect.ImmutableSet;
import io.blipdb.testkit.interleaving.ObservedTransaction.Exchange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Decides whether a history is strictly serializable: whether some order of its transactions respects real time and,
 * executed one at a time, gives the same responses and the same final rows. Transactions that were rolled back or
 * aborted take part, up to their last answer, and so do statements that failed or were rolled back to a savepoint.
 */
final class SerialOracle {
    /** One statement of a serial execution. */
    record Request(int clientIndex, String sql) {}

    /** A duplicate key, a subquery with several rows, both sides of a foreign key, and a CHECK. */
    private static final ImmutableSet<Integer> DATA_ERRORS = ImmutableSet.of(1062, 1242, 1451, 1452, 3819);

    /** A generated id, a time, a random number or a UUID. All other values are short. */
    private static final Pattern GENERATED_VALUE = Pattern.compile("[0-9a-fE.-]{10,}");

    private static final Pattern RUN_IN_DUPLICATE_KEY = Pattern.compile("entry '[0-9]+-");

    private final Function<List<Request>, List<Response>> serialExecutor;
    private final Map<List<Request>, String> outcomeByRequests = new HashMap<>();

    /** {@code serialExecutor} runs requests on fresh rows, and returns their responses and those of the final queries. */
    SerialOracle(Function<List<Request>, List<Response>> serialExecutor) {
        this.serialExecutor = serialExecutor;
    }

    Optional<String> findViolation(List<ObservedTransaction> history, List<Response> finalState, boolean hasFault) {
        for (ObservedTransaction transaction : history) {
            for (Exchange exchange : transaction.getExchanges()) {
                if (!isErrorAllowed(exchange.response().errorNumber(), transaction, history, hasFault)) {
                    return Optional.of("%s has no cause".formatted(exchange.response()));
                }
            }
        }
        if (!hasFault && history.stream().allMatch(ObservedTransaction::isAborted)) {
            return Optional.of("every transaction was aborted");
        }
        if (hasDecreasingIds(history)) {
            return Optional.of("a generated id is lower than one that was committed before");
        }
        if (!hasFault && hasFalseConflict(history, finalState)) {
            return Optional.of("a commit fails although all its responses still hold");
        }
        boolean isSerializable = Collections2.permutations(history).stream()
                .filter(SerialOracle::respectsRealTime)
                .anyMatch(order -> isReproduced(order, finalState));
        return isSerializable ? Optional.empty() : Optional.of("no serial order gives these responses");
    }

    private static boolean isErrorAllowed(
            int errorNumber, ObservedTransaction transaction, List<ObservedTransaction> history, boolean hasFault) {
        return switch (errorNumber) {
            case 0 -> true;
            case Response.NOT_PRIMARY -> hasFault;
            case Response.LOCK_NOT_AVAILABLE -> transaction.overlapsAny(history);
            case Response.CONFLICT ->
                (hasFault || transaction.overlapsAny(history))
                        && transaction.isExplicit()
                        && !isPlainReader(transaction);
            default -> DATA_ERRORS.contains(errorNumber);
        };
    }

    private static boolean hasDecreasingIds(List<ObservedTransaction> history) {
        return history.stream()
                .filter(ObservedTransaction::isCommitted)
                .anyMatch(earlier -> history.stream()
                        .filter(earlier::endsBefore)
                        .flatMap(later -> later.listGeneratedIds().stream())
                        .anyMatch(id -> earlier.listGeneratedIds().stream().anyMatch(earlierId -> earlierId >= id)));
    }

    /** With two transactions, the only state on which a replay can have run is the one that the other has left. */
    private boolean hasFalseConflict(List<ObservedTransaction> history, List<Response> finalState) {
        return history.size() == 2
                && Stream.of(history, history.reversed())
                        .anyMatch(order -> order.getFirst().isCommitted()
                                && order.getLast().hasFailedCommit()
                                && !dependsOnLocksOfOthers(order.getLast())
                                && isReproduced(order, finalState));
    }

    private static boolean dependsOnLocksOfOthers(ObservedTransaction transaction) {
        return transaction.getExchanges().stream()
                .anyMatch(exchange -> exchange.sql().matches(".*(SKIP LOCKED|NOWAIT)"));
    }

    private static boolean isPlainReader(ObservedTransaction transaction) {
        return transaction.getExchanges().stream()
                .map(Exchange::sql)
                .noneMatch(sql -> sql.matches("(INSERT|REPLACE|UPDATE|DELETE) .*|.* FOR (UPDATE|SHARE).*"));
    }

    private static boolean respectsRealTime(List<ObservedTransaction> order) {
        for (int index = 0; index < order.size(); index++) {
            ObservedTransaction earlier = order.get(index);
            if (order.subList(index, order.size()).stream().anyMatch(later -> later.endsBefore(earlier))) {
                return false;
            }
        }
        return true;
    }

    private boolean isReproduced(List<ObservedTransaction> order, List<Response> finalState) {
        List<Request> requests = new ArrayList<>();
        List<Response> responses = new ArrayList<>();
        for (ObservedTransaction transaction : order) {
            for (Exchange exchange : listSerialExchanges(transaction, order)) {
                requests.add(new Request(transaction.getClientIndex(), exchange.sql()));
                responses.add(exchange.response());
            }
        }
        responses.addAll(finalState);
        return outcomeByRequests
                .computeIfAbsent(requests, _ -> describeOutcome(serialExecutor.apply(requests)))
                .equals(describeOutcome(responses));
    }

    /** Translates the responses that only concurrency can cause into what they claim about a serial execution. */
    private static List<Exchange> listSerialExchanges(
            ObservedTransaction transaction, List<ObservedTransaction> history) {
        List<Exchange> exchanges = new ArrayList<>();
        for (Exchange exchange : transaction.getExchanges()) {
            Response response = exchange.response();
            if (response.endsTransaction()) {
                exchanges.add(new Exchange("ROLLBACK", exchanges.getFirst().response()));
            } else if (exchange.sql().endsWith("SKIP LOCKED") && transaction.overlapsAny(history)) {
                // Any row may have been skipped, but those that were returned must qualify.
                String condition =
                        " AND FIND_IN_SET(id, '%s') ORDER BY".formatted(String.join(",", response.listKeys()));
                exchanges.add(new Exchange(exchange.sql().replace(" ORDER BY", condition), response));
            } else if (response.errorNumber() != Response.LOCK_NOT_AVAILABLE) {
                exchanges.add(exchange);
            }
        }
        return exchanges;
    }

    /** Numbers the generated values, so that two outcomes are equal if the same values recur at the same positions. */
    private static String describeOutcome(List<Response> responses) {
        Map<String, Integer> numbers = new HashMap<>();
        return GENERATED_VALUE
                .matcher(RUN_IN_DUPLICATE_KEY.matcher(responses.toString()).replaceAll("entry '"))
                .replaceAll(value -> "#" + numbers.computeIfAbsent(value.group(), _ -> numbers.size()));
    }
}
