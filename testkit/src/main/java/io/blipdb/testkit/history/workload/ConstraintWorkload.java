package io.blipdb.testkit.history.workload;

import io.blipdb.testkit.history.client.Isolation;
import io.blipdb.testkit.history.client.Session;
import java.sql.SQLException;
import java.sql.SQLIntegrityConstraintViolationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/**
 * Races writes against a constraint at every isolation level. The contended keys move on, so that a violation stays in
 * the final state. A transaction continues after a rejected statement.
 */
abstract class ConstraintWorkload implements Workload {
    private static final int OPERATIONS_PER_KEY = 6;

    private final AtomicInteger operationCount = new AtomicInteger();

    /** Executes one statement, which the constraint may reject. */
    abstract void writeKey(Session session, int key, RandomGenerator random) throws SQLException;

    @Override
    public final void runOperation(Session session, RandomGenerator random) throws SQLException {
        int key = operationCount.incrementAndGet() / OPERATIONS_PER_KEY;
        if (random.nextBoolean()) {
            attemptWrite(session, key, random);
        } else {
            session.beginTransaction(Isolation.chooseLevel(random));
            attemptWrite(session, key, random);
            attemptWrite(session, key + random.nextInt(2), random);
            session.commitTransaction();
        }
    }

    private void attemptWrite(Session session, int key, RandomGenerator random) throws SQLException {
        try {
            writeKey(session, key, random);
        } catch (SQLIntegrityConstraintViolationException _) {
            // The session has recorded the rejection, which is a valid answer.
        }
    }
}
