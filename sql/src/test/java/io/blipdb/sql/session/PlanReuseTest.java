package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PlanReuseTest {
    private static final String QUERY = "SELECT * FROM seat WHERE id > 0 AND price > 0";

    @AutoClose
    private final TestDatabase database = new TestDatabase();

    @Test
    void snapshotsOnBothSidesOfASchemaChangeReuseTheirOwnPlans() {
        TestConnection earlier = database.connect();
        TestConnection later = database.connect();
        later.execute("CREATE TABLE seat (id INT PRIMARY KEY, price INT, KEY (price)); INSERT INTO seat VALUES (1, 5)");
        earlier.execute("BEGIN; SELECT id FROM seat");
        later.execute("ALTER TABLE seat ADD COLUMN buyer INT DEFAULT 7");
        String laterRow = later.queryRow(QUERY);
        String earlierRow = earlier.queryRow(QUERY);
        assertThat(laterRow).startsWith(earlierRow).endsWith("7");
        assertThat(earlierRow).endsWith("5");

        long workerTaskCount = countWorkerTasks();
        assertThat(later.queryRow(QUERY)).isEqualTo(laterRow);
        assertThat(earlier.queryRow(QUERY)).isEqualTo(earlierRow);
        assertThat(countWorkerTasks()).as("planning runs on a worker").isEqualTo(workerTaskCount);
    }

    private long countWorkerTasks() {
        return database.getEngine().getCounter(StatusCounter.WORKER_TASKS).sum();
    }
}
