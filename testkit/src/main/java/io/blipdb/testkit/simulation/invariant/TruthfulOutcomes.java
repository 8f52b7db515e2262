package io.blipdb.testkit.simulation.invariant;

import static io.blipdb.testkit.simulation.invariant.InvariantViolation.checkInvariant;

import java.util.List;

/** Every acknowledged commit survives to the end, and no transaction that was reported as failed is visible. */
public final class TruthfulOutcomes {
    private TruthfulOutcomes() {}

    public static void checkHistory(List<TransactionRecord> history, StoreContents store) {
        for (TransactionRecord transaction : history) {
            boolean visible = store.transactionIds().contains(transaction.getId());
            TransactionRecord.Outcome contradiction =
                    visible ? TransactionRecord.Outcome.FAILED : TransactionRecord.Outcome.COMMITTED;
            checkInvariant(
                    transaction.isWriter() ? transaction.getOutcome() != contradiction : !visible,
                    TruthfulOutcomes.class,
                    "%s is %s",
                    transaction,
                    visible ? "visible" : "lost");
        }
    }
}
