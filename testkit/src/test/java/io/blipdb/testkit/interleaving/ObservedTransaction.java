package io.blipdb.testkit.interleaving;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** What a client sent and received from BEGIN to the end of the transaction, or for one autocommit statement. */
final class ObservedTransaction {
    record Exchange(String sql, Response response) {}

    private final List<Exchange> exchanges = new ArrayList<>();
    private final int clientIndex;
    private final int startTime;
    private int endTime = Integer.MAX_VALUE;

    /** Times count the requests and responses of all clients. */
    ObservedTransaction(int clientIndex, int startTime) {
        this.clientIndex = clientIndex;
        this.startTime = startTime;
    }

    int getClientIndex() {
        return clientIndex;
    }

    List<Exchange> getExchanges() {
        return exchanges;
    }

    void addExchange(String sql, Response response, int time) {
        exchanges.add(new Exchange(sql, response));
        if (!isExplicit() || response.endsTransaction() || sql.equals("COMMIT") || sql.equals("ROLLBACK")) {
            endTime = time;
        }
    }

    boolean isExplicit() {
        return exchanges.getFirst().sql().equals("BEGIN");
    }

    boolean hasEnded() {
        return endTime != Integer.MAX_VALUE;
    }

    boolean isAborted() {
        return exchanges.getLast().response().endsTransaction();
    }

    boolean isCommitted() {
        return exchanges.getLast().response().errorNumber() == 0
                && !exchanges.getLast().sql().equals("ROLLBACK");
    }

    /** A replay waits for locks, so a commit can also be the victim of a deadlock. That does not count. */
    boolean hasFailedCommit() {
        return isAborted()
                && exchanges.getLast().sql().equals("COMMIT")
                && !exchanges.getLast().response().toString().contains("(lock cycle");
    }

    /** Returns the first generated id of each statement that has one and was not rolled back to a savepoint. */
    List<Long> listGeneratedIds() {
        List<Long> ids = new ArrayList<>();
        int savepointIdCount = 0;
        for (Exchange exchange : exchanges) {
            if (exchange.sql().startsWith("SAVEPOINT")) {
                savepointIdCount = ids.size();
            } else if (exchange.sql().startsWith("ROLLBACK TO")) {
                ids.subList(savepointIdCount, ids.size()).clear();
            } else if (exchange.response().insertId() != 0) {
                ids.add(exchange.response().insertId());
            }
        }
        return ids;
    }

    boolean endsBefore(ObservedTransaction other) {
        return endTime < other.startTime;
    }

    boolean overlapsAny(List<ObservedTransaction> history) {
        return history.stream().anyMatch(other -> !other.equals(this) && !endsBefore(other) && !other.endsBefore(this));
    }

    @Override
    public String toString() {
        return exchanges.stream()
                .map(exchange -> "\n    " + exchange.sql() + "  ->  " + exchange.response())
                .collect(Collectors.joining(
                        "", "\n  client %d from %d to %d".formatted(clientIndex + 1, startTime, endTime), ""));
    }
}
