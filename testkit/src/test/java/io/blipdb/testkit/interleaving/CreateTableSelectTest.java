package io.blipdb.testkit.interleaving;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** CREATE TABLE ... SELECT commits its definition and its rows together. */
@Timeout(300)
class CreateTableSelectTest {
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
            cluster.executeScript(connection, "USE shop");
        }
    }

    @Test
    void tableAppearsWithItsRowsAndDoesNotBlockOtherDefinitions() {
        CompletableFuture<Response> creation = startBlockedCreation("CREATE TABLE report");

        assertThat(tryStatement(third, "SELECT * FROM report").errorNumber()).isEqualTo(1146);
        cluster.executeScript(third, "CREATE TABLE other (id INT PRIMARY KEY); INSERT INTO other VALUES (9)");
        cluster.executeScript(first, "COMMIT");

        assertThat(cluster.awaitResult(creation).errorNumber()).isZero();
        assertThat(cluster.executeScript(third, "SELECT id FROM report").listKeys())
                .containsExactly("1", "2", "3");
        assertThat(cluster.executeScript(third, "SELECT id FROM other").listKeys())
                .containsExactly("9");
    }

    @Test
    void tableThatTakesTheNameMeanwhileIsKept() {
        CompletableFuture<Response> creation = startBlockedCreation("CREATE TABLE report");

        cluster.executeScript(third, "CREATE TABLE report SELECT 9 AS id");
        cluster.executeScript(first, "COMMIT");

        assertThat(cluster.awaitResult(creation).errorNumber()).isEqualTo(1050);
        assertThat(cluster.executeScript(third, "SELECT id FROM report").listKeys())
                .containsExactly("9");
    }

    @Test
    void parentThatIsTruncatedMeanwhileLeavesNoOrphans() {
        cluster.executeScript(first, "CREATE TABLE parent (PRIMARY KEY (id)) SELECT id FROM seat");
        CompletableFuture<Response> creation =
                startBlockedCreation("CREATE TABLE report (id INT, FOREIGN KEY (id) REFERENCES parent (id))");

        cluster.executeScript(third, "TRUNCATE parent");
        cluster.executeScript(first, "COMMIT");

        assertThat(cluster.awaitResult(creation).errorNumber()).isEqualTo(1452);
        assertThat(tryStatement(third, "SELECT * FROM report").errorNumber()).isEqualTo(1146);
    }

    @Test
    void laterIdsExceedThoseOfTheSelectedRows() {
        cluster.executeScript(
                first,
                "CREATE TABLE report (n INT AUTO_INCREMENT PRIMARY KEY) AUTO_INCREMENT = 50 SELECT code FROM seat");
        cluster.executeScript(second, "INSERT INTO report (code) VALUES (4)");

        assertThat(cluster.executeScript(third, "SELECT code FROM report WHERE n >= 50 ORDER BY n")
                        .listKeys())
                .containsExactly("1", "2", "3", "4");
    }

    @Test
    void failedReplacementKeepsTheOldTable() {
        cluster.executeScript(first, "CREATE TABLE report SELECT id FROM seat");
        assertThat(tryStatement(first, "CREATE OR REPLACE TABLE report (buyer INT PRIMARY KEY) SELECT buyer FROM seat")
                        .errorNumber())
                .isEqualTo(1062);

        Response response = tryStatement(first, "SELECT id FROM report");
        assertThat(response.rows()).as("the old table: %s", response).hasSize(3);
    }

    /** Returns once the query of {@code definition} waits for a row lock of {@link #first}. */
    private CompletableFuture<Response> startBlockedCreation(String definition) {
        cluster.executeScript(first, "BEGIN; SELECT * FROM seat FOR UPDATE");
        CompletableFuture<Response> creation = second.submitStatement(definition + " SELECT id FROM seat FOR UPDATE");
        SimulatedConnection observer = cluster.openConnection(1);
        checkState(cluster.waitUntil(() -> !tryStatement(observer, "SELECT 1 FROM performance_schema.data_lock_waits")
                .rows()
                .isEmpty()));
        return creation;
    }

    private Response tryStatement(SimulatedConnection connection, String sql) {
        return cluster.awaitResult(connection.submitStatement(sql));
    }
}
