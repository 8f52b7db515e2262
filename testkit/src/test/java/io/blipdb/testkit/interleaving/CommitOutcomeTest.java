package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An error means that the transaction has not committed. */
@Timeout(300)
class CommitOutcomeTest {
    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection buyer = cluster.openConnection(0);
    private final SimulatedConnection observer = cluster.openConnection(1);

    @BeforeEach
    void createSchema() {
        execute(buyer, "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "COMMIT",
                "COMMIT AND CHAIN",
                "BEGIN",
                "START TRANSACTION WITH CONSISTENT SNAPSHOT",
                "SET autocommit = 1"
            })
    void killQueryDuringACommitDoesNotFailTheStatement(String statement) {
        SimulatedConnection killer = cluster.openConnection(0);
        execute(killer, "SELECT * FROM d.t");
        execute(buyer, "SET autocommit = 0", "INSERT INTO d.t VALUES (1)");
        Runnable resume = cluster.stallApply(0);
        CompletableFuture<Response> commit = buyer.submitStatement(statement);
        execute(observer, "DO SLEEP(0.05)");
        assertThat(cluster.executeStatement(observer, "SELECT * FROM d.t").listKeys())
                .containsExactly("1");

        execute(killer, "KILL QUERY " + buyer.getSession().getId());
        assertThat(commit).isNotDone();
        resume.run();

        assertThat(cluster.awaitResult(commit).errorNumber()).isZero();
    }

    @Test
    void statementThatLosesItsQuorumAfterAnImplicitCommitDoesNotReportARollback() {
        execute(observer, "CREATE TABLE d.other (id INT PRIMARY KEY)", "LOCK TABLES d.other WRITE");
        execute(buyer, "BEGIN", "INSERT INTO d.t VALUES (1)");
        CompletableFuture<Response> lock = buyer.submitStatement("LOCK TABLES d.other WRITE");
        SimulatedConnection reader = cluster.openConnection(2);
        execute(reader, "DO SLEEP(0.05)");
        assertThat(cluster.executeStatement(reader, "SELECT * FROM d.t").listKeys())
                .containsExactly("1");

        Runnable rejoin = cluster.evictNode(0);

        assertThat(cluster.awaitResult(lock).errorNumber()).isEqualTo(Response.CONNECTION_CLOSED);
        rejoin.run();
    }

    private void execute(SimulatedConnection connection, String... statements) {
        for (String sql : statements) {
            cluster.executeStatement(connection, sql);
        }
    }
}
