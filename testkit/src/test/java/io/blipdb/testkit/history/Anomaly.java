package io.blipdb.testkit.history;

import com.google.common.collect.ImmutableSet;
import io.blipdb.testkit.history.client.Isolation;
import java.util.List;

/**
 * Adya's anomalies as interleavings on the rows (1, 10) and (2, 20). A line names the node, the statement and, after
 * {@code =>}, its anomalous answer. Nodes 1 and 2 each run a transaction, and node 3 reads the result. A statement
 * marked {@code &} may wait for a lock. The anomaly occurs if no statement fails and all answers match.
 */
enum Anomaly {
    G0_DIRTY_WRITE("""
            1: UPDATE test SET value = 11 WHERE id = 1
            2& UPDATE test SET value = 12 WHERE id = 1
            2& UPDATE test SET value = 22 WHERE id = 2
            1& UPDATE test SET value = 21 WHERE id = 2
            1& COMMIT
            2& COMMIT
            3: SELECT COUNT(DISTINCT value % 10) FROM test => 2
            """),
    G1A_ABORTED_READ("""
            1: UPDATE test SET value = 11 WHERE id = 1
            2: SELECT value FROM test WHERE id = 1 => 11
            1: ROLLBACK
            2: COMMIT
            """),
    G1B_INTERMEDIATE_READ("""
            1: UPDATE test SET value = 11 WHERE id = 1
            2: SELECT value FROM test WHERE id = 1 => 11
            1: UPDATE test SET value = 12 WHERE id = 1
            1: COMMIT
            2: COMMIT
            """),
    G1C_CIRCULAR_INFORMATION_FLOW("""
            1: UPDATE test SET value = 11 WHERE id = 1
            2: UPDATE test SET value = 22 WHERE id = 2
            1: SELECT value FROM test WHERE id = 2 => 22
            2: SELECT value FROM test WHERE id = 1 => 11
            1: COMMIT
            2: COMMIT
            """),
    LOST_UPDATE("""
            1: SELECT value FROM test WHERE id = 1 => 10
            2: SELECT value FROM test WHERE id = 1 => 10
            1: UPDATE test SET value = 11 WHERE id = 1
            1: COMMIT
            2: UPDATE test SET value = 12 WHERE id = 1
            2: COMMIT
            """, Isolation.READ_COMMITTED),
    LOST_INCREMENT("""
            1: UPDATE test SET value = value + 1 WHERE id = 1
            2& UPDATE test SET value = value + 1 WHERE id = 1
            1: COMMIT
            2: COMMIT
            3: SELECT value FROM test WHERE id = 1 => 11
            """),
    INCREMENT_LOST_TO_ASSIGNMENT("""
            2: SELECT value FROM test WHERE id = 1 => 10
            1: UPDATE test SET value = value + 5 WHERE id = 1
            1: COMMIT
            2: UPDATE test SET value = 11 WHERE id = 1
            2: COMMIT
            """, Isolation.READ_COMMITTED),
    PHANTOM_READ("""
            1: SELECT COUNT(*) FROM test WHERE value = 30 => 0
            2: INSERT INTO test VALUES (3, 30)
            2: COMMIT
            1: SELECT COUNT(*) FROM test WHERE value % 3 = 0 => 1
            1: COMMIT
            """, Isolation.READ_COMMITTED),
    G_SINGLE_READ_SKEW("""
            1: SELECT value FROM test WHERE id = 1 => 10
            2: UPDATE test SET value = 15
            2: COMMIT
            1: SELECT value FROM test WHERE id = 2 => 15
            1: COMMIT
            """, Isolation.READ_COMMITTED),
    G_SINGLE_THROUGH_LOCKING_READ("""
            1: SELECT value FROM test WHERE id = 1 => 10
            2: UPDATE test SET value = 15
            2: COMMIT
            1: SELECT value FROM test WHERE id = 2 FOR UPDATE => 15
            1: COMMIT
            """, Isolation.READ_COMMITTED),
    G_SINGLE_THROUGH_INCREMENT("""
            1: SELECT value FROM test WHERE id = 1 => 10
            2: UPDATE test SET value = value + 5 WHERE id = 1
            2: UPDATE test SET value = value - 5 WHERE id = 2
            2: COMMIT
            1: UPDATE test SET value = value + 1 WHERE id = 2
            1: SELECT value FROM test WHERE id = 2 => 16
            1: COMMIT
            """, Isolation.READ_COMMITTED),
    G2_ITEM_WRITE_SKEW("""
            1: SELECT value FROM test WHERE id = 2 => 20
            2: SELECT value FROM test WHERE id = 1 => 10
            1: UPDATE test SET value = 11 WHERE id = 1
            2: UPDATE test SET value = 21 WHERE id = 2
            1: COMMIT
            2: COMMIT
            """, Isolation.READ_COMMITTED, Isolation.REPEATABLE_READ),
    G2_ITEM_DESPITE_SHARED_LOCKS("""
            1: SELECT value FROM test WHERE id = 2 FOR SHARE => 20
            2: SELECT value FROM test WHERE id = 1 FOR SHARE => 10
            1& UPDATE test SET value = 11 WHERE id = 1
            2& UPDATE test SET value = 21 WHERE id = 2
            1& COMMIT
            2& COMMIT
            """),
    G2_PREDICATE_WRITE_SKEW("""
            1: SELECT COUNT(*) FROM test WHERE value % 3 = 0 => 0
            2: SELECT COUNT(*) FROM test WHERE value % 3 = 0 => 0
            1: INSERT INTO test VALUES (3, 30)
            2: INSERT INTO test VALUES (4, 42)
            1: COMMIT
            2: COMMIT
            """, Isolation.READ_COMMITTED, Isolation.REPEATABLE_READ),
    G2_DESPITE_RANGE_LOCKS("""
            1: SELECT COUNT(*) FROM test WHERE id > 2 FOR UPDATE => 0
            2& SELECT COUNT(*) FROM test WHERE id > 2 FOR UPDATE => 0
            1& INSERT INTO test VALUES (3, 30)
            2& INSERT INTO test VALUES (4, 40)
            1& COMMIT
            2& COMMIT
            """, Isolation.READ_COMMITTED);

    private final String script;
    private final ImmutableSet<Isolation> permittingLevels;

    Anomaly(String script, Isolation... permittingLevels) {
        this.script = script;
        this.permittingLevels = ImmutableSet.copyOf(permittingLevels);
    }

    List<String> getSteps() {
        return script.lines().toList();
    }

    boolean isPermitted(Isolation isolation) {
        return permittingLevels.contains(isolation);
    }
}
