package io.blipdb.testkit.history.workload;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.testkit.history.checker.Violations;
import io.blipdb.testkit.history.checker.Violations.Kind;
import io.blipdb.testkit.history.client.Event;
import io.blipdb.testkit.history.client.Isolation;
import io.blipdb.testkit.history.client.Operation;
import io.blipdb.testkit.history.client.Operation.Outcome;
import io.blipdb.testkit.history.client.Session;
import io.blipdb.testkit.history.client.SqlConnection;
import io.blipdb.testkit.history.client.SqlConnection.Reply;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/**
 * Locks an account FOR UPDATE, charges its due invoice outside the database, and marks that as paid. A second charge is
 * excused only if a user of the account failed or was slow, since a lock may be taken from an unreachable holder.
 */
final class ExternalEffectWorkload implements Workload {
    private static final int ACCOUNT_COUNT = 64;
    private static final int OPERATIONS_PER_INVOICE = 3;
    private static final Duration CHARGE_TIME = Duration.ofMillis(5);

    /** Less than the silence after which a node loses its locks. */
    private static final Duration MAX_UNDISTURBED_TIME = Duration.ofMillis(100);

    private final AtomicInteger operationCount = new AtomicInteger();

    @Override
    public List<String> getSchema() {
        return List.of(
                "CREATE TABLE billing (id INT PRIMARY KEY, code INT UNIQUE, region INT, paid_invoice INT, KEY (region))",
                Workload.formatInsert("billing", ACCOUNT_COUNT, id -> "%1$d, %1$d, %1$d, -1".formatted(id)));
    }

    @Override
    public void runOperation(Session session, RandomGenerator random) throws SQLException {
        int invoice = operationCount.incrementAndGet() / OPERATIONS_PER_INVOICE;
        int account = invoice % ACCOUNT_COUNT;
        session.recordEvent(new Event.Lock(account));
        session.beginTransaction(Isolation.chooseLevel(random));
        Reply paid = session.executeSql(
                "SELECT paid_invoice FROM billing WHERE %s = ? FOR UPDATE%s"
                        .formatted(
                                Workload.chooseOption(random, "id", "code", "region"),
                                Workload.chooseOption(random, "", "", " NOWAIT", " SKIP LOCKED")),
                account);
        if (paid.rowCount() > 0 && paid.getNumber() < invoice) {
            session.recordEvent(new Event.ExternalEffect(invoice));
            Uninterruptibles.sleepUninterruptibly(CHARGE_TIME);
            session.executeSql("UPDATE billing SET paid_invoice = ? WHERE id = ?", invoice, account);
        }
        session.commitTransaction();
    }

    @Override
    public void checkHistory(List<Operation> history, SqlConnection connection, Violations violations) {
        ListMultimap<Integer, Operation> chargesByInvoice = ArrayListMultimap.create();
        ListMultimap<Integer, Operation> disturbedByAccount = ArrayListMultimap.create();
        for (Operation operation : history) {
            operation
                    .getEvents(Event.ExternalEffect.class)
                    .forEach(charge -> chargesByInvoice.put(charge.key(), operation));
            if (operation.hasNodeError()
                    || operation.endNanos() - operation.startNanos() > MAX_UNDISTURBED_TIME.toNanos()) {
                operation.getEvents(Event.Lock.class).forEach(lock -> disturbedByAccount.put(lock.key(), operation));
            }
        }
        for (int invoice : chargesByInvoice.keySet()) {
            List<Operation> charges = chargesByInvoice.get(invoice);
            if (charges.size() > 1 && !isExcused(charges, disturbedByAccount.get(invoice % ACCOUNT_COUNT))) {
                violations.add(Kind.REPEATED_EFFECT, "invoice " + invoice + " was charged by each of " + charges);
            }
        }
    }

    private static boolean isExcused(List<Operation> charges, List<Operation> disturbedOperations) {
        long committedCount = charges.stream()
                .filter(charge -> charge.outcome() == Outcome.COMMITTED)
                .count();
        return committedCount <= 1
                && disturbedOperations.stream()
                        .anyMatch(disturbed -> charges.stream()
                                .anyMatch(charge -> charge.startNanos() <= disturbed.endNanos()
                                        && disturbed.startNanos() <= charge.endNanos()));
    }
}
