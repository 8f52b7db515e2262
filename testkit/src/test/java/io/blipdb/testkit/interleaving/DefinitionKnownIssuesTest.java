package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Open bugs of DDL beside locks. The expected results are those of MySQL 8.4. */
@Timeout(600)
class DefinitionKnownIssuesTest {
    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection holder = cluster.openConnection(0);
    private final SimulatedConnection other = cluster.openConnection(1);

    @BeforeEach
    void createSchema() {
        cluster.executeScript(holder, "CREATE DATABASE shop");
    }

    @Test
    @ExpectedFailure(issue = "auto_increment_reset_repeats_open_id", message = "the id after the reset")
    void autoIncrementResetSkipsTheIdOfAnOpenTransaction() {
        String insert = "INSERT INTO shop.sale () VALUES ()";
        cluster.executeScript(holder, "CREATE TABLE shop.sale (id INT AUTO_INCREMENT PRIMARY KEY); BEGIN; " + insert);
        List<String> firstId = queryValues(holder, "SELECT LAST_INSERT_ID()");

        cluster.executeStatement(other, "ALTER TABLE shop.sale AUTO_INCREMENT = 1");
        CompletableFuture<Response> secondInsert = other.submitStatement(insert);

        assertThat(cluster.awaitResult(secondInsert).errorNumber())
                .as("the error of inserting the id after the reset")
                .isZero();
        assertThat(queryValues(other, "SELECT LAST_INSERT_ID()"))
                .as("the id after the reset")
                .isNotEqualTo(firstId);
    }

    private List<String> queryValues(SimulatedConnection connection, String sql) {
        return cluster.executeStatement(connection, sql).listKeys();
    }
}
