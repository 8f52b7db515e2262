package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Statements whose scheduling depends on their time, as on a node. */
class SlowStatementTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    @Test
    void deferredWritesOfManySessionsTakeEffectOnce() {
        database.getEngine().startBackgroundTasks();
        TestConnection client = database.connect();
        client.execute("""
                CREATE TABLE t (owner INT, id INT, n INT, PRIMARY KEY (owner, id));
                INSERT INTO t WITH RECURSIVE s (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s WHERE i < 799)
                SELECT i % 4, i, 0 FROM s""");

        IntStream.range(0, 4)
                .mapToObj(owner -> CompletableFuture.runAsync(() -> incrementRows(owner), Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);

        assertThat(client.query("SELECT DISTINCT n FROM t")).containsExactly("20");
    }

    private void incrementRows(int owner) {
        TestConnection client = database.connect();
        for (int count = 1; count <= 20; count++) {
            client.execute("UPDATE t SET n = n + 1 WHERE SHA2(id, 512) <> '' AND owner = " + owner);
            assertThat(client.queryRow("SELECT SUM(n) FROM t WHERE SHA2(id, 512) <> '' AND owner = " + owner))
                    .isEqualTo(String.valueOf(200 * count));
        }
    }
}
