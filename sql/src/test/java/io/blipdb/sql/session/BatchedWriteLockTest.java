package io.blipdb.sql.session;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction that writes more keys in small statements than the lock table holds does not lock its whole table. */
class BatchedWriteLockTest {
    private static final int BATCH_COUNT = 40;
    private static final int BATCH_SIZE = 100;

    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection importer = database.connect();
    private final TestConnection other = database.connect();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unrelatedInsertDoesNotWait(boolean deletes) {
        importer.execute("CREATE TABLE item (name VARBINARY(3000) PRIMARY KEY); BEGIN");
        executeBatches("INSERT INTO item VALUES %s");
        if (deletes) {
            importer.execute("COMMIT; BEGIN");
            executeBatches("DELETE FROM item WHERE name IN (%s)");
        }

        assertThat(other.getErrorNumber("SET innodb_lock_wait_timeout = 1; INSERT INTO item VALUES ('x')"))
                .isZero();
        importer.execute("COMMIT");
        assertThat(other.queryRow("SELECT COUNT(*) FROM item")).isEqualTo(deletes ? "1" : "4001");
    }

    private void executeBatches(String template) {
        for (int batch = 0; batch < BATCH_COUNT; batch++) {
            importer.execute(template.formatted(IntStream.range(batch * BATCH_SIZE, (batch + 1) * BATCH_SIZE)
                    .mapToObj(id -> "('" + id + "-".repeat(2900) + "')")
                    .collect(joining(","))));
        }
    }
}
