package io.blipdb.sql.executor.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.util.Map;

/**
 * Makes the row of {@code table} with id 1 hot, so that its increments in a transaction are guarded deltas.
 *
 * @param assignments change the row, and restore it when they are repeated
 */
record HotCounter(TestDatabase database, String table, String assignments) {
    /** Executes each of {@code scripts}, which must leave a transaction with a delta open. */
    void beginWithDeltas(Map<TestConnection, String> scripts) {
        boolean hasDeltas = false;
        // The row is hot for a few seconds after conflicts in quick succession, which a stalled machine can miss.
        for (int attempt = 0; attempt < 30 && !hasDeltas; attempt++) {
            scripts.keySet().forEach(buyer -> buyer.execute("ROLLBACK; SET innodb_lock_wait_timeout = 1"));
            causeConflicts();
            hasDeltas = scripts.entrySet().stream().allMatch(entry -> addsDelta(entry.getKey(), entry.getValue()));
        }
        assertThat(hasDeltas).isTrue();
    }

    private void causeConflicts() {
        try (TestConnection loser = database.connect();
                TestConnection winner = database.connect()) {
            for (int round = 0; round < 8; round++) {
                loser.execute("START TRANSACTION WITH CONSISTENT SNAPSHOT; SELECT * FROM " + table + " WHERE id = 1");
                winner.execute("UPDATE " + table + " SET " + assignments + " WHERE id = 1");
                assertThat(loser.getErrorNumber("DELETE FROM " + table + " WHERE id = 1"))
                        .isEqualTo(1213);
            }
        }
    }

    private boolean addsDelta(TestConnection buyer, String script) {
        long previousCount = getDeltaCount();
        return buyer.getErrorNumber(script) == 0 && getDeltaCount() > previousCount;
    }

    private long getDeltaCount() {
        return database.getTransactionManager().getStatus().counters().get("guarded_deltas");
    }
}
