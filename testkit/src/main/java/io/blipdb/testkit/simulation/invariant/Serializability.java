package io.blipdb.testkit.simulation.invariant;

import static io.blipdb.testkit.simulation.invariant.InvariantViolation.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.blipdb.replication.IsolationLevel;
import io.blipdb.testkit.simulation.model.Row;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Executing the committed transactions one by one, in the total order, reproduces the final rows and every result,
 * including those of statements that were rolled back. Below SERIALIZABLE, plain reads are exempt.
 */
public final class Serializability {
    private final Map<Integer, Long> seqnoByTransactionId = new HashMap<>();

    /** A transaction that is resubmitted or retried is ordered again, and can commit only at its last seqno. */
    public void recordOrdered(int transactionId, long seqno) {
        seqnoByTransactionId.put(transactionId, seqno);
    }

    /** Returns the rows after each commit, by its seqno, and the empty table at seqno 0. */
    public NavigableMap<Long, SortedMap<Integer, Row>> checkHistory(
            List<TransactionRecord> history, StoreContents store) {
        NavigableMap<Long, SortedMap<Integer, Row>> rowsBySeqno = new TreeMap<>();
        SortedMap<Integer, Row> rows = new TreeMap<>();
        rowsBySeqno.put(0L, rows);
        List<TransactionRecord> committed = history.stream()
                .filter(transaction -> store.transactionIds().contains(transaction.getId()))
                .sorted(Comparator.comparingLong(this::getSeqno))
                .toList();
        for (TransactionRecord transaction : committed) {
            boolean checksPlainReads = transaction.getIsolationLevel() == IsolationLevel.SERIALIZABLE;
            rows = new SerialReplay(Serializability.class, transaction, rows)
                    .replayStatements(transaction.getObservations().size(), _ -> checksPlainReads);
            rowsBySeqno.put(getSeqno(transaction), rows);
        }
        checkInvariant(
                rows.equals(store.rows()), Serializability.class, "the rows are %s, expected %s", store.rows(), rows);
        return rowsBySeqno;
    }

    private long getSeqno(TransactionRecord transaction) {
        return requireNonNull(seqnoByTransactionId.get(transaction.getId()));
    }
}
