package io.blipdb.sql.executor;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpillTest {
    @AutoClose
    private static final TestDatabase DATABASE = new TestDatabase();

    private final TestConnection connection = DATABASE.connect();

    @BeforeAll
    static void createRows() {
        DATABASE.connect().execute("""
                        SET cte_max_recursion_depth = 40000;
                        CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR(20), d DECIMAL(9,2), f DOUBLE, b BLOB,
                            dt DATE, tm TIME(1), dtm DATETIME(1), ts TIMESTAMP NULL, j JSON);
                        INSERT INTO t
                        WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 30000)
                        SELECT n, CONCAT(IF(n % 3, 'é', 'E'), NULLIF(n * 7919 % 25013, 5)), n / 7 - 9, n / 8, MD5(n),
                            FROM_DAYS(700000 + n), SEC_TO_TIME(-n / 2), FROM_UNIXTIME(n / 2), FROM_UNIXTIME(n),
                            JSON_OBJECT('a', n % 22000)
                        FROM r""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM t ORDER BY s DESC",
                "SELECT * FROM t ORDER BY id % 10 LIMIT 20000, 5",
                "SELECT DISTINCT s, id % 2 FROM t",
                "SELECT DISTINCT s, NULLIF(id % 2, 0) FROM t",
                "SELECT DISTINCT d, f, b, dt, tm, dtm, ts, j->'$.a', JSON_ARRAY(s, NULL, TRUE, f, d, dt) FROM t",
                "SELECT IF(id > 29990, NULL, id) AS k, COUNT(*) FROM t GROUP BY k ORDER BY MIN(id)",
                "SELECT COUNT(DISTINCT s, REPEAT('a', 100)), COUNT(DISTINCT j, id % 2) FROM t",
                "SELECT id % 100 AS k, COUNT(DISTINCT b), SUM(DISTINCT d), GROUP_CONCAT(id) FROM t GROUP BY k ORDER BY k",
                "SELECT v.id, doubled FROM (SELECT id, b, d * 2 AS doubled FROM t) v ORDER BY b",
                "SELECT (SELECT SUM(n) FROM (SELECT b, t.id + o.id + FLOOR(RAND()) AS n FROM t) d) FROM t o WHERE id < 3",
                "SELECT s FROM t UNION SELECT UPPER(s) FROM t LIMIT 24000, 10",
                "SELECT s, SUM(d), GROUP_CONCAT(id) FROM t GROUP BY s ORDER BY MIN(id)",
                "SELECT SUM(id * n) FROM (SELECT MAX(id) AS id, COUNT(*) AS n FROM t GROUP BY j) g",
                "SELECT a.id, b.id, b.ts FROM t a LEFT JOIN t b ON b.s = a.s AND b.id != a.id",
                "SELECT id, SUM(d) OVER (PARTITION BY id % 100 ORDER BY s) FROM t",
                "SELECT id, RANK() OVER w, LAG(j, 900) OVER w, FIRST_VALUE(b) OVER w, SUM(d) OVER (w ROWS 500 PRECEDING)"
                        + " FROM t WINDOW w AS (PARTITION BY id > 20000, id = 7 ORDER BY s, id)"
            })
    void queryHasTheSameResultOnDiskAsInMemory(String sql) {
        List<String> expected = connection.query(sql);
        String fileCount = connection.queryRow("SHOW STATUS LIKE 'Created_tmp_files'");
        assertThat(callWithoutSpareMemory(() -> connection.query(sql))).isEqualTo(expected);
        assertThat(connection.queryRow("SHOW STATUS LIKE 'Created_tmp_files'")).isNotEqualTo(fileCount);
    }

    @Test
    void correlatedSubqueryFindsItsRowsAfterItsHashTableIsAbandoned() {
        connection.execute("""
                CREATE TABLE purchase (id INT PRIMARY KEY);
                CREATE TABLE ticket (id INT PRIMARY KEY, purchase_id INT NOT NULL, KEY (purchase_id));
                INSERT INTO purchase SELECT id FROM t WHERE id <= 10000;
                INSERT INTO ticket SELECT id, (id + 2) DIV 3 FROM t""");
        String tickets = "FROM ticket WHERE purchase_id = purchase.id";
        assertThat(callWithoutSpareMemory(() -> connection.queryRow("""
                DELETE FROM purchase WHERE NOT EXISTS (SELECT 1 %s);
                SELECT COUNT(*), SUM((SELECT COUNT(*) %s)) FROM purchase""".formatted(tickets, tickets))))
                .isEqualTo("10000|30000");
    }

    private static <T> T callWithoutSpareMemory(Supplier<T> action) {
        MemoryAccount otherStatements = new MemoryAccount();
        try {
            otherStatements.reserve(MemoryAccount.PROCESS_LIMIT_BYTES * 3 / 4);
            return action.get();
        } finally {
            otherStatements.reset();
        }
    }
}
