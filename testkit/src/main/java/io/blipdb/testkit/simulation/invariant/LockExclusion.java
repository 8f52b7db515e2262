package io.blipdb.testkit.simulation.invariant;

import static io.blipdb.testkit.simulation.invariant.InvariantViolation.checkInvariant;

import io.blipdb.replication.LockMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * If two clients believe at the same time that they hold conflicting locks on a row, at most one of them is told that
 * it has committed, whether or not they write. A client holds a lock from its locking read's result until it commits.
 */
public final class LockExclusion {
    private record Holding(TransactionRecord transaction, TransactionRecord.RowLock lock) {}

    private LockExclusion() {}

    public static void checkHistory(List<TransactionRecord> history) {
        List<Holding> holdings = history.stream()
                .filter(transaction -> transaction.getOutcome() == TransactionRecord.Outcome.COMMITTED)
                .flatMap(transaction -> transaction.getRowLocks().stream().map(lock -> new Holding(transaction, lock)))
                .sorted(Comparator.comparingLong(holding -> holding.lock().startNanos()))
                .toList();
        List<Holding> current = new ArrayList<>();
        for (Holding holding : holdings) {
            current.removeIf(earlier -> earlier.transaction().getCommitStartNanos()
                    <= holding.lock().startNanos());
            for (Holding earlier : current) {
                checkInvariant(
                        !conflicts(earlier, holding),
                        LockExclusion.class,
                        "%s and %s held row %d at the same time",
                        earlier.transaction(),
                        holding.transaction(),
                        holding.lock().rowId());
            }
            current.add(holding);
        }
    }

    private static boolean conflicts(Holding first, Holding second) {
        return first.transaction().getId() != second.transaction().getId()
                && first.lock().rowId() == second.lock().rowId()
                && (first.lock().mode() == LockMode.EXCLUSIVE || second.lock().mode() == LockMode.EXCLUSIVE);
    }
}
