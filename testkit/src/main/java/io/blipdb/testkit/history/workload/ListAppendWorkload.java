package io.blipdb.testkit.history.workload;

import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.testkit.history.checker.ListAppendChecker;
import io.blipdb.testkit.history.checker.Violations;
import io.blipdb.testkit.history.client.Event;
import io.blipdb.testkit.history.client.Isolation;
import io.blipdb.testkit.history.client.Operation;
import io.blipdb.testkit.history.client.Session;
import io.blipdb.testkit.history.client.SqlConnection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;

/**
 * Random transactions over lists. The active rows are a window that slides as elements are appended, which keeps lists
 * short and makes reads of absent rows race with inserts all the time.
 */
final class ListAppendWorkload implements Workload {
    private static final int APPENDS_PER_ROW = 16;
    private static final int ACTIVE_KEY_COUNT = 20;
    private static final int MAXIMUM_PAUSE_MILLIS = 500;

    private final AtomicInteger lastElement = new AtomicInteger();
    private final String table;
    private final Isolation isolation;
    private final boolean hasLongTransactions;

    /** With {@code hasLongTransactions}, each transaction reads a list and pauses, so that its snapshot overlaps faults and schema changes. */
    ListAppendWorkload(String table, Isolation isolation, boolean hasLongTransactions) {
        this.table = table;
        this.isolation = isolation;
        this.hasLongTransactions = hasLongTransactions;
    }

    @Override
    public List<String> getSchema() {
        return List.of(ListStatements.formatCreateTable(table));
    }

    @Override
    public List<Column> getAlterableColumns() {
        return List.of(new Column(table, "counter"));
    }

    @Override
    public void runOperation(Session session, RandomGenerator random) throws SQLException {
        ListStatements statements = new ListStatements(table, session, random, lastElement::incrementAndGet);
        int firstKey = lastElement.get() / APPENDS_PER_ROW * ListStatements.LISTS_PER_ROW;
        IntSupplier keys = () -> firstKey + random.nextInt(1 + random.nextInt(ACTIVE_KEY_COUNT));
        switch (random.nextInt(9)) {
            case 0 -> statements.appendByUpsert(keys.getAsInt());
            case 1 -> statements.readList(keys.getAsInt());
            case 2 -> statements.readRange(keys.getAsInt());
            case 3 -> statements.appendIfPresent(keys.getAsInt());
            default -> {
                session.beginTransaction(isolation);
                if (hasLongTransactions) {
                    statements.readList(keys.getAsInt());
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(random.nextInt(MAXIMUM_PAUSE_MILLIS)));
                }
                for (int remaining = random.nextInt(1, 5); remaining > 0; remaining--) {
                    if (random.nextInt(10) == 0) {
                        session.executeSql("SAVEPOINT attempt");
                        session.recordEvent(new Event.Savepoint());
                        statements.accessList(keys.getAsInt());
                        statements.accessList(keys.getAsInt());
                        session.executeSql("ROLLBACK TO SAVEPOINT attempt");
                        session.recordEvent(new Event.RollbackToSavepoint());
                    }
                    statements.accessList(keys.getAsInt());
                }
                session.commitTransaction();
            }
        }
    }

    @Override
    public void checkHistory(List<Operation> history, SqlConnection connection, Violations violations)
            throws SQLException {
        ListAppendChecker.checkHistory(history, ListStatements.readAllLists(table, connection), isolation, violations);
    }
}
