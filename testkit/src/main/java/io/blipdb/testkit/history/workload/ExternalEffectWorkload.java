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
 * excused only if the other charge's node failed, or may have been evicted.
 */
final class ExternalEffectWorkload implements Workload {
    private static final int ACCOUNT_COUNT = 64;
    private static final int OPERATIONS_PER_INVOICE = 3;
    private static final Duration CHARGE_TIME = Duration.ofMillis(5);

    /** No shorter fault costs a node its locks. */
    private static final Duration MAX_BLIP_TIME = Duration.ofSeconds(8);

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
        for (Operation operation : history) {
            operation
                    .getEvents(Event.ExternalEffect.class)
                    .forEach(charge -> chargesByInvoice.put(charge.key(), operation));
        }
        for (int invoice : chargesByInvoice.keySet()) {
            List<Operation> charges = chargesByInvoice.get(invoice);
            if (charges.stream().filter(charge -> !mayHaveLostItsNode(charge)).count() > 1) {
                violations.add(Kind.REPEATED_EFFECT, "invoice " + invoice + " was charged by each of " + charges);
            }
        }
    }

    private static boolean mayHaveLostItsNode(Operation charge) {
        return charge.outcome() != Outcome.COMMITTED
                && (charge.hasNodeError() || charge.endNanos() - charge.startNanos() > MAX_BLIP_TIME.toNanos());
    }
}
