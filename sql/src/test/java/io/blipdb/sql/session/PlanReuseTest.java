package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.replication.WouldBlockException;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.parser.StatementShape;
import io.blipdb.sql.session.plan.PlanCache;
import io.blipdb.sql.session.plan.PlanRequest;
import io.blipdb.sql.session.plan.TextStatement;
import io.blipdb.sql.session.state.PlanningSettings;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

    @Test
    void nonPrimaryNodeKeepsAnExpiredPlanInsteadOfSamplingItsStore() {
        PlanCache cache;
        PlanRequest laterRequest;
        TextStatement statement;
        try (var node = new TestDatabase()) {
            TestConnection connection = node.connect();
            connection.execute("CREATE TABLE seat (id INT PRIMARY KEY, price INT, KEY (price))");
            connection.execute(QUERY);
            SqlEngine engine = node.getEngine();
            Session session = engine.getSessions().getAll().stream()
                    .max(Comparator.comparingLong(Session::getId))
                    .orElseThrow();
            Catalog catalog = engine.getLocalCatalog().getLatest(true);
            PlanningSettings settings = session.getState().getPlanningSettings();
            long laterNanos = System.nanoTime() + TimeUnit.HOURS.toNanos(1);
            cache = engine.getPlanCache();
            laterRequest = new PlanRequest(catalog, session.getState(), session.getAccount(catalog), false, laterNanos);
            statement = new TextStatement(StatementShape.scan(QUERY, 0, settings.parserOptions()), settings);
            PlanRequest loopRequest = new PlanRequest(
                    catalog,
                    session.getState(),
                    session.getAccount(catalog),
                    false,
                    laterNanos - TimeUnit.MINUTES.toNanos(1));
            assertThatThrownBy(() -> statement.findCachedPlan(cache, loopRequest))
                    .as("one statement leaves its event loop to plan")
                    .isInstanceOf(WouldBlockException.class);
            assertThat(statement.findCachedPlan(cache, loopRequest))
                    .as("the others keep the expired plan")
                    .isNotNull();
            PlanRequest workerRequest =
                    new PlanRequest(catalog, session.getState(), session.getAccount(catalog), true, laterNanos);
            assertThat(statement.findCachedPlan(cache, workerRequest)).isNull();
        }

        // A stopped node is non-primary.
        assertThat(statement.findCachedPlan(cache, laterRequest)).isNotNull();
    }

    @Test
    void planOfALongTextIsCachedOnlyTheSecondTime() {
        TestConnection client = database.connect();
        client.execute("CREATE TABLE seat (id INT PRIMARY KEY, price INT)");
        String query = "SELECT id AS %s FROM seat"
                .formatted(IntStream.range(0, 200)
                        .mapToObj(index -> "alias" + index)
                        .collect(Collectors.joining(", id AS ")));
        client.execute(query);

        long firstTaskCount = countWorkerTasks();
        client.execute(query);
        long secondTaskCount = countWorkerTasks();
        client.execute(query);

        assertThat(secondTaskCount).isGreaterThan(firstTaskCount);
        assertThat(countWorkerTasks()).isEqualTo(secondTaskCount);
    }

    @Test
    void planSurvivesChangesToOtherTables() {
        TestConnection connection = database.connect();
        connection.execute("CREATE TABLE seat (id INT PRIMARY KEY, price INT, KEY (price))");
        connection.execute(QUERY);
        connection.execute("CREATE TABLE other (id INT PRIMARY KEY); ALTER TABLE other ADD COLUMN size INT; SELECT 1");

        long workerTaskCount = countWorkerTasks();
        connection.execute(QUERY);
        assertThat(countWorkerTasks()).as("planning runs on a worker").isEqualTo(workerTaskCount);
    }

    @Test
    void cachedWriteOfAParentSeesANewChildAndItsNewIndex() {
        TestConnection connection = database.connect();
        connection.execute("CREATE TABLE parent (id INT PRIMARY KEY); INSERT INTO parent VALUES (1), (2), (3)");
        connection.execute("DELETE FROM parent WHERE id = 1");
        connection.execute("CREATE TABLE child (id INT PRIMARY KEY, code INT,"
                + " FOREIGN KEY (id) REFERENCES parent (id) ON DELETE CASCADE)");
        connection.execute("INSERT INTO child VALUES (2, 20), (3, 30)");

        connection.execute("DELETE FROM parent WHERE id = 2");
        assertThat(connection.queryRow("SELECT COUNT(*) FROM child")).isEqualTo("1");
        connection.execute("CREATE INDEX by_code ON child (code)");
        connection.execute("DELETE FROM parent WHERE id = 3");
        assertThat(connection.queryRow("SELECT COUNT(*) FROM child FORCE INDEX (by_code) WHERE code = 30"))
                .isEqualTo("0");
    }

    @Test
    void cachedQueryOfAViewSeesItsNewDefinition() {
        TestConnection connection = database.connect();
        connection.execute("CREATE TABLE seat (id INT PRIMARY KEY); INSERT INTO seat VALUES (1)");
        connection.execute("CREATE VIEW seat_view AS SELECT id FROM seat");
        assertThat(connection.queryRow("SELECT id FROM seat_view")).isEqualTo("1");

        connection.execute("CREATE OR REPLACE VIEW seat_view AS SELECT id + 1 AS id FROM seat");
        assertThat(connection.queryRow("SELECT id FROM seat_view")).isEqualTo("2");
    }

    private long countWorkerTasks() {
        return database.getEngine().getCounter(StatusCounter.WORKER_TASKS).sum();
    }
}
