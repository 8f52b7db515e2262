package io.blipdb.sql.session;

import io.blipdb.sql.session.program.BufferedResultSet;
import java.util.ArrayList;
import java.util.List;

/**
 * The result sets of a segment that is repeated stepwise after a conflict. As in the merged segment, the client does not receive
 * them yet, so that the segment can run merged again after the replay.
 */
final class HeldResultSets {
    private record Entry(BufferedResultSet resultSet, int stepIndex) {}

    private final List<Entry> entries = new ArrayList<>();
    private final int transactionNumber;
    private int remainingStatementCount;
    private int stepCount;

    /** {@code statementCount} is the number of the segment's statements that are standalone in its repetition. */
    HeldResultSets(int transactionNumber, int statementCount) {
        this.transactionNumber = transactionNumber;
        remainingStatementCount = statementCount;
    }

    /** Precedes a standalone statement. Returns false if it lies beyond the segment or its transaction. */
    boolean tryAddStatement(int currentTransactionNumber) {
        return currentTransactionNumber == transactionNumber && remainingStatementCount-- > 0;
    }

    /** Adds a result set of the current step. */
    void addResultSet(BufferedResultSet resultSet) {
        entries.add(new Entry(resultSet, stepCount));
    }

    void countStep() {
        stepCount++;
    }

    void discardSteps(int discardedCount) {
        stepCount -= discardedCount;
        entries.removeIf(entry -> entry.stepIndex() >= stepCount);
    }

    /** Returns the number of steps after that of the last result set, or {@link Integer#MAX_VALUE} if there is none. */
    int sendResultSets(Client client) {
        entries.forEach(entry -> client.sendResultSet(entry.resultSet()));
        return entries.isEmpty()
                ? Integer.MAX_VALUE
                : stepCount - entries.getLast().stepIndex() - 1;
    }
}
