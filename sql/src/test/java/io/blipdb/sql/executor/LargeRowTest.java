package io.blipdb.sql.executor;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import io.blipdb.storage.buffer.BufferedStore;
import io.blipdb.storage.memory.MemoryStore;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The rows put the end of the value prefix, which scans read, at every offset within and between their cells. */
class LargeRowTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase(new BufferedStore(new MemoryStore(), 64 << 20));

    private final TestConnection connection = database.connect();

    @BeforeEach
    void createRows() {
        connection.execute("""
                CREATE TABLE t (id INT PRIMARY KEY, head TEXT, number BIGINT, body TEXT, tail INT);
                INSERT INTO t WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 600)
                SELECT n, REPEAT('h', n), n << 40, REPEAT('b', 9000), -n FROM r;
                ALTER TABLE t ADD added INT DEFAULT 7;
                UPDATE t SET added = 8 WHERE id % 2 = 0""");
    }

    @Test
    void scanReadsEachColumnWhereverThePrefixEnds() {
        for (String condition : new String[] {
            "LENGTH(head) = id", "number = id << 40", "LENGTH(body) = 9000", "tail = -id", "added = 8 - id % 2"
        }) {
            assertThat(connection.queryRow("SELECT COUNT(*) FROM t WHERE " + condition))
                    .as(condition)
                    .isEqualTo("600");
        }
    }

    @Test
    void writesThatFilterOnThePrefixMaintainTheWholeRow() {
        connection.execute("""
                CREATE UNIQUE INDEX i ON t (tail);
                BEGIN;
                UPDATE t SET id = id + 1000 WHERE id % 3 = 0 ORDER BY number DESC;
                DELETE FROM t WHERE id % 1000 > 300;
                COMMIT""");
        assertThat(connection.queryRow("SELECT COUNT(*) FROM t FORCE INDEX (i) WHERE tail < 0"))
                .isEqualTo("300");
        assertThat(connection.queryRow("SELECT SUM(LENGTH(body)), SUM(tail + id % 1000) FROM t"))
                .isEqualTo("2700000|0");
    }
}
