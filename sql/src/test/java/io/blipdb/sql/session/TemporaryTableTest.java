package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.session.variable.SessionMemory;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What involves several sessions. {@code DifferentialTest} compares the statements of one session with MySQL. */
class TemporaryTableTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection owner = database.connect();
    private final TestConnection other = database.connect();

    @BeforeEach
    void createPermanentTable() {
        owner.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 10), (2, 20)");
    }

    @Test
    void temporaryTableHidesAPermanentOneFromItsSessionOnly() {
        assertThat(owner.queryRow("SELECT SUM(n) FROM t")).isEqualTo("30");
        long catalogVersion = database.getTransactionManager().getLocalCatalogVersion();
        owner.execute("CREATE TEMPORARY TABLE t (n INT); INSERT INTO t VALUES (7)");

        assertThat(owner.queryRow("SELECT SUM(n) FROM t")).isEqualTo("7");
        assertThat(other.queryRow("SELECT SUM(n) FROM t")).isEqualTo("30");
        assertThat(owner.queryRow("DROP TABLE t; SELECT SUM(n) FROM t")).isEqualTo("30");
        assertThat(database.getTransactionManager().getLocalCatalogVersion()).isEqualTo(catalogVersion);
    }

    @Test
    void autoIncrementContinuesAcrossStatementsAndAfterAnExplicitValue() {
        owner.execute("CREATE TEMPORARY TABLE cart (id BIGINT AUTO_INCREMENT PRIMARY KEY)");
        for (int id = 1; id <= 100; id++) {
            assertThat(owner.queryRow("DELETE FROM cart; INSERT INTO cart VALUES (NULL); SELECT id FROM cart"))
                    .isEqualTo(Integer.toString(id));
        }

        owner.execute("INSERT INTO cart VALUES (5000); INSERT INTO cart VALUES (NULL); INSERT INTO cart VALUES (NULL)");
        assertThat(owner.queryRow("SELECT GROUP_CONCAT(id ORDER BY id) FROM cart"))
                .isEqualTo("100,5000,5001,5002");
    }

    @Test
    void unlockTablesEndsTheSnapshotOfASessionWithATemporaryTable() {
        owner.execute("CREATE TEMPORARY TABLE cart (n INT); LOCK TABLES t READ; UNLOCK TABLES");
        other.execute("UPDATE t SET n = 11 WHERE id = 1");

        assertThat(owner.queryRow("SELECT n FROM t WHERE id = 1")).isEqualTo("11");
        assertThat(owner.getErrorNumber("DELETE FROM t")).isZero();
    }

    @Test
    void lostCertificationRollsBackTemporaryRows() {
        owner.execute("CREATE TEMPORARY TABLE copy (n INT); BEGIN; INSERT INTO copy SELECT n FROM t");
        owner.execute("UPDATE t SET n = 0 WHERE id = 1");
        other.execute("UPDATE t SET n = 0 WHERE id = 2");

        assertThat(owner.commitWithoutReplay()).isEqualTo(1213);
        assertThat(owner.query("SELECT * FROM copy")).isEmpty();
    }

    @Test
    void temporaryTableGrantsNoAccessToThePermanentTableThatItHides() {
        owner.execute(
                "CREATE SQL SECURITY INVOKER VIEW v AS SELECT * FROM t; CREATE USER clerk; GRANT SELECT ON v TO clerk");
        TestConnection clerk = database.connect("clerk", "", "test");
        assertThat(clerk.getErrorNumber("CREATE TEMPORARY TABLE t (n INT)")).isEqualTo(1044);

        owner.execute("GRANT CREATE TEMPORARY TABLES ON test.* TO clerk");
        assertThat(clerk.query("CREATE TEMPORARY TABLE t (n INT); SELECT * FROM t"))
                .isEmpty();
        assertThat(clerk.getErrorNumber("SELECT * FROM v")).isEqualTo(1142);
    }

    @Test
    void sessionsShareOneMemoryLimitAndDisconnectingReturnsTheMemory() {
        String insert = "INSERT INTO big VALUES (REPEAT('a', 1000000))";
        List.of(owner, other).forEach(connection -> connection.execute("CREATE TEMPORARY TABLE big (b LONGBLOB)"));
        SessionMemory otherSessions = new SessionMemory();
        // The limit belongs to the process, so sessions of other test classes may already use a part of it.
        while (otherSessions.canHold(1_500_000)) {
            otherSessions.addUsage(10_000);
        }
        try {
            owner.execute("BEGIN; " + insert + "; ROLLBACK; " + insert + "; DELETE FROM big; " + insert
                    + "; TRUNCATE big; " + insert);
            assertThat(other.getErrorNumber(insert)).isEqualTo(1114);

            owner.close();
            assertThat(other.getErrorNumber(insert)).isZero();
        } finally {
            otherSessions.addUsage(-otherSessions.getUsedBytes());
        }
    }
}
