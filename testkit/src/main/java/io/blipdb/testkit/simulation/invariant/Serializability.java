package io.blipdb.testkit.simulation.invariant;

import static io.blipdb.testkit.simulation.invariant.InvariantViolation.checkInvariant;
import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Executing the committed transactions one by one, in the total order, reproduces every read and the final rows. */
public final class Serializability {
    private final Map<Integer, Long> seqnoByTransactionId = new HashMap<>();

    /** A transaction that is resubmitted is ordered again, and can commit only at its last seqno. */
    public void recordOrdered(int transactionId, long seqno) {
        seqnoByTransactionId.put(transactionId, seqno);
    }

    public void checkHistory(List<TransactionRecord> history, StoreContents store) {
        Map<Integer, Long> model = new TreeMap<>();
        history.stream()
                .filter(transaction ->
                        !transaction.isWriter() || store.transactionIds().contains(transaction.getId()))
                .sorted(Comparator.comparingLong(this::getSerialIndex))
                .forEach(transaction -> replayTransaction(transaction, model));
        checkInvariant(
                model.equals(store.registers()),
                Serializability.class,
                "the registers are %s, expected %s",
                store.registers(),
                model);
    }

    /** A reader follows the writer at its snapshot's seqno. */
    private long getSerialIndex(TransactionRecord transaction) {
        return transaction.isWriter()
                ? 2 * requireNonNull(seqnoByTransactionId.get(transaction.getId()))
                : 2 * transaction.getEffects().snapshotSeqno() + 1;
    }

    private static void replayTransaction(TransactionRecord transaction, Map<Integer, Long> model) {
        TransactionRecord.Effects effects = transaction.getEffects();
        effects.reads()
                .forEach((index, value) -> checkInvariant(
                        value.equals(model.getOrDefault(index, 0L)),
                        Serializability.class,
                        "%s should have read from %s",
                        transaction,
                        model));
        model.putAll(effects.writes());
        effects.deltas()
                .forEach((index, delta) -> checkInvariant(
                        model.merge(index, delta, Long::sum) >= 0,
                        Serializability.class,
                        "%s made a register negative",
                        transaction));
    }
}
