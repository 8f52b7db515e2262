package io.blipdb.testkit.simulation.invariant;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.IsolationLevel;
import io.blipdb.testkit.simulation.model.Row;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;

/**
 * After each statement, all that a transaction has been told so far is true of its current snapshot, whether it later
 * commits or not. At READ COMMITTED, the plain reads of earlier statements are exempt. A chained statement is told nothing before its commit.
 */
public final class ConsistentSnapshots {
    private ConsistentSnapshots() {}

    public static void checkHistory(
            List<TransactionRecord> history, NavigableMap<Long, SortedMap<Integer, Row>> rowsBySeqno) {
        for (TransactionRecord transaction : history) {
            for (int index = 0; index < transaction.getObservations().size() && !transaction.isChained(); index++) {
                checkPrefix(transaction, index, rowsBySeqno);
            }
        }
    }

    private static void checkPrefix(
            TransactionRecord transaction, int lastIndex, NavigableMap<Long, SortedMap<Integer, Row>> rowsBySeqno) {
        long snapshotSeqno = transaction.getObservations().get(lastIndex).snapshotSeqno();
        SortedMap<Integer, Row> rows =
                requireNonNull(rowsBySeqno.floorEntry(snapshotSeqno)).getValue();
        boolean isRepeatable = transaction.getIsolationLevel() != IsolationLevel.READ_COMMITTED;
        new SerialReplay(ConsistentSnapshots.class, transaction, rows)
                .replayStatements(lastIndex + 1, index -> isRepeatable || index == lastIndex);
    }
}
