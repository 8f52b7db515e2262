package io.blipdb.testkit.interleaving;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Open bugs of locks and schema changes between sessions on different nodes. */
@Timeout(300)
class TransactionKnownIssuesTest {
    private static final int BOOKING_COUNT = 20_000;

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection first = cluster.openConnection(0);
    private final SimulatedConnection second = cluster.openConnection(1);
    private final SimulatedConnection third = cluster.openConnection(2);

    @BeforeEach
    void createSchema() {
        cluster.executeScript(first, """
                CREATE DATABASE shop;
                CREATE TABLE shop.seat (id INT PRIMARY KEY, code INT, buyer INT);
                INSERT INTO shop.seat VALUES (1, 1, 0), (2, 2, 0), (3, 3, 0)""");
        for (SimulatedConnection connection : List.of(first, second, third)) {
            cluster.executeScript(connection, "USE shop; SET lock_wait_timeout = 1, innodb_lock_wait_timeout = 1");
        }
    }

    /** The keys of 2,760 rows are just below the 8 MiB of the lock table. */
    @Test
    @ExpectedFailure(issue = "full_lock_table_refuses_free_rows", message = "the claim.*but was: 1206")
    void skipLockedFindsFreeRowsWhileTheLockTableIsFull() {
        cluster.executeScript(first, """
                CREATE TABLE job (name VARBINARY(3000) PRIMARY KEY, id INT, KEY (id));
                SET cte_max_recursion_depth = 3000;
                INSERT INTO job WITH RECURSIVE ids (id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids WHERE id < 2999)
                    SELECT RPAD(id, 3000, 'x'), id FROM ids""");
        String claim = "SELECT id FROM shop.job WHERE id >= %d ORDER BY id LIMIT %d FOR UPDATE SKIP LOCKED";
        for (int firstId = 0; firstId < 2760; firstId += 920) {
            cluster.executeScript(cluster.openConnection(0), "BEGIN; " + claim.formatted(firstId, 920));
        }

        cluster.executeStatement(second, "BEGIN");
        Response response = tryStatement(second, claim.formatted(2800, 200));

        assertThat(response.errorNumber()).as("the claim").isZero();
        assertThat(response.rows().size()).isEqualTo(200);
    }

    @Test
    @ExpectedFailure(issue = "replace_fails_on_pending_unique_key", message = "the replacement.*but was: 1062")
    void replaceSucceedsWhileAUniqueKeyIsAdded() {
        createBookings();
        CompletableFuture<Response> change = first.submitStatement("ALTER TABLE booking ADD UNIQUE (code)");
        String progressQuery = "SELECT 1 FROM performance_schema.blipdb_schema_changes WHERE rows_completed > 0";
        checkState(cluster.waitUntil(
                () -> !tryStatement(third, progressQuery).rows().isEmpty()));

        Response replacement = tryStatement(second, "REPLACE INTO booking VALUES (-1, 0)");
        cluster.awaitResult(change);
        assertThat(replacement.errorNumber()).as("the replacement").isZero();
    }

    private void createBookings() {
        cluster.executeScript(first, """
                CREATE TABLE booking (id INT PRIMARY KEY, code INT);
                SET cte_max_recursion_depth = %d;
                INSERT INTO booking WITH RECURSIVE ids (id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids LIMIT %<d)
                    SELECT id, id FROM ids""".formatted(BOOKING_COUNT));
    }

    private Response tryStatement(SimulatedConnection connection, String sql) {
        return cluster.awaitResult(connection.submitStatement(sql));
    }
}
