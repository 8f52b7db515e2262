package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The deletion of a parent locks it before its children, as their inserts do, whichever table has the earlier keyspace. */
class ParentLockOrderTest {
    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection firstInserter = cluster.openConnection(0);
    private final SimulatedConnection deleter = cluster.openConnection(1);
    private final SimulatedConnection secondInserter = cluster.openConnection(2);

    /** A copy gives its table new keyspaces. */
    @ParameterizedTest
    @CsvSource({
        "event, RESTRICT, BEGIN, 1451, 0",
        "event, RESTRICT, SET TRANSACTION ISOLATION LEVEL READ COMMITTED; BEGIN, 1451, 0",
        "event, CASCADE, BEGIN, 0, 1452",
        "event, CASCADE, SET TRANSACTION ISOLATION LEVEL READ COMMITTED; BEGIN, 0, 1452",
        "ticket, RESTRICT, BEGIN, 1451, 0",
        "ticket, CASCADE, BEGIN, 0, 1452"
    })
    void deletionBetweenTwoInsertsOfChildrenDoesNotDeadlock(
            String copiedTable, String action, String transactionStart, int deletionError, int insertError) {
        cluster.executeScript(firstInserter, """
                CREATE DATABASE d; CREATE TABLE d.event (id INT PRIMARY KEY, note INT);
                CREATE TABLE d.ticket (id INT PRIMARY KEY, event INT, note INT, FOREIGN KEY (event) REFERENCES d.event (id) ON DELETE %s);
                INSERT INTO d.event VALUES (1, 0); ALTER TABLE d.%s MODIFY note VARCHAR(9);
                BEGIN; INSERT INTO d.ticket VALUES (1, 1, 0)""".formatted(action, copiedTable));
        cluster.executeScript(deleter, transactionStart);
        cluster.executeStatement(secondInserter, "BEGIN");
        CompletableFuture<Response> deletion = cluster.startStatement(deleter, "DELETE FROM d.event WHERE id = 1");
        CompletableFuture<Response> insert =
                cluster.startStatement(secondInserter, "INSERT INTO d.ticket VALUES (2, 1, 0)");

        cluster.executeStatement(firstInserter, "COMMIT");

        assertThat(cluster.awaitResult(deletion).errorNumber())
                .as("the deletion")
                .isEqualTo(deletionError);
        cluster.executeStatement(deleter, "COMMIT");
        assertThat(cluster.awaitResult(insert).errorNumber()).as("the insert").isEqualTo(insertError);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void concurrentDeletionsAndInsertsGetOnlyForeignKeyErrors(boolean isAutocommitted) {
        cluster.executeScript(firstInserter, """
                CREATE DATABASE d; USE d; SET foreign_key_checks = 0;
                CREATE TABLE ticket (id INT PRIMARY KEY, event INT, FOREIGN KEY (event) REFERENCES event (id) ON DELETE CASCADE);
                CREATE TABLE event (id INT PRIMARY KEY); SET foreign_key_checks = 1""");
        for (int event = 0; event < 30; event++) {
            cluster.executeStatement(firstInserter, "INSERT INTO event VALUES (" + event + ")");
            List<CompletableFuture<Response>> responses = new ArrayList<>();
            for (int index = 0; index < 9; index++) {
                SimulatedConnection connection = cluster.openConnection(index % SqlCluster.MEMBER_COUNT);
                boolean isDeletion = index == event % 9;
                String sql = isDeletion
                        ? "DELETE FROM d.event WHERE id = " + event
                        : "INSERT INTO d.ticket VALUES (%d, %d)".formatted(9 * event + index, event);
                responses.add(connection
                        .submitStatement(isDeletion && isAutocommitted ? "DO 0" : "BEGIN")
                        .thenCompose(_ -> connection.submitStatement(sql))
                        .thenCompose(response -> connection
                                .submitStatement("COMMIT")
                                .thenApply(commit -> commit.errorNumber() == 0 ? response : commit)));
            }
            assertThat(responses.stream().map(cluster::awaitResult).map(Response::errorNumber))
                    .as("the errors for event %d", event)
                    .isSubsetOf(0, 1452);
        }
        assertThat(cluster.executeStatement(firstInserter, "SELECT id FROM ticket")
                        .listKeys())
                .isEmpty();
    }
}
