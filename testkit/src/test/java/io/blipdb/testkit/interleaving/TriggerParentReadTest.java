package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A trigger or function sees the commit of whoever has held a parent before its statement. */
@Timeout(300)
class TriggerParentReadTest {
    private static final String BUY_TICKET = "INSERT INTO ticket (event_id) VALUES (1)";

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection buyer = cluster.openConnection(0);
    private final SimulatedConnection holder = cluster.openConnection(1);

    @BeforeEach
    void createSchema() {
        cluster.executeScript(buyer, """
                CREATE DATABASE d; USE d; CREATE TABLE event (id INT PRIMARY KEY, is_open INT); INSERT INTO event VALUES (1, 1);
                CREATE TABLE orders (id INT PRIMARY KEY); CREATE TABLE closing (event_id INT PRIMARY KEY);
                CREATE TABLE ticket (id INT AUTO_INCREMENT PRIMARY KEY, event_id INT, FOREIGN KEY (event_id) REFERENCES event (id))""");
        cluster.executeScript(holder, "USE d");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            READ-COMMITTED  | AFTER  | UPDATE event SET is_open = 0
            READ-COMMITTED  | AFTER  | INSERT INTO closing VALUES (1)
            READ-COMMITTED  | BEFORE | UPDATE event SET is_open = 0
            REPEATABLE-READ | AFTER  | INSERT INTO closing VALUES (1)
            """)
    void triggerSeesTheCommitThatItsInsertHasWaitedFor(String level, String timing, String closingStatement) {
        createTrigger(level, timing);
        cluster.executeScript(holder, "BEGIN; SELECT id FROM event WHERE id = 1 FOR UPDATE; " + closingStatement);
        cluster.executeScript(buyer, "BEGIN; INSERT INTO orders VALUES (1)");

        CompletableFuture<Response> insert = cluster.startStatement(buyer, BUY_TICKET);
        cluster.executeScript(holder, "SELECT id FROM event WHERE id = 2 FOR UPDATE; COMMIT");

        assertThat(cluster.awaitResult(insert).errorNumber()).isEqualTo(1644);
    }

    /** The holder usually commits while the trigger sleeps. Otherwise it waits for the buyer, and counts that ticket. */
    @ParameterizedTest
    @ValueSource(strings = {"DO 0", "BEGIN; INSERT INTO orders VALUES (1)"})
    void ticketThatRacesWithTheHolderIsCountedOrRefused(String earlierStatements) {
        createTrigger("READ-COMMITTED", "AFTER");
        cluster.executeStatement(buyer, "CREATE TRIGGER delay AFTER INSERT ON ticket FOR EACH ROW DO SLEEP(@seconds)");
        cluster.executeScript(
                buyer, "SET @seconds = 0; %s; SET @seconds = 1; %s".formatted(BUY_TICKET, earlierStatements));
        cluster.executeScript(holder, "SET transaction_isolation = 'READ-COMMITTED'; BEGIN");

        CompletableFuture<?> purchase =
                cluster.startStatement(buyer, BUY_TICKET).thenCompose(_ -> buyer.submitStatement("COMMIT"));
        Response count = cluster.executeScript(holder, """
                SELECT id FROM event WHERE id = 1 FOR UPDATE; INSERT INTO closing VALUES (1); SELECT COUNT(*) FROM ticket""");
        cluster.executeStatement(holder, "COMMIT");
        assertThat(cluster.waitInRealTime(purchase::isDone)).isTrue();

        assertThat(cluster.executeStatement(holder, "SELECT COUNT(*) FROM ticket")
                        .rows())
                .isEqualTo(count.rows());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            READ-COMMITTED  | SELECT check_empty()
            READ-COMMITTED  | SET @result = check_empty()
            READ-COMMITTED  | UPDATE event SET is_open = 0 WHERE id = 1
            REPEATABLE-READ | SELECT check_empty()
            REPEATABLE-READ | SET @result = check_empty()
            REPEATABLE-READ | UPDATE event SET is_open = 0 WHERE id = 1
            """)
    void programSeesTheChildThatItsParentLockHasWaitedFor(String level, String statement) {
        cluster.executeStatement(holder, """
                CREATE FUNCTION check_empty() RETURNS INT READS SQL DATA BEGIN
                  DECLARE result INT;
                  SELECT id INTO result FROM event WHERE id = 1 FOR UPDATE;
                  SELECT COUNT(*) INTO result FROM ticket;
                  IF result > 0 THEN SIGNAL SQLSTATE '45000'; END IF;
                  RETURN TRUE;
                END""");
        cluster.executeStatement(holder, """
                CREATE TRIGGER check_tickets BEFORE UPDATE ON event FOR EACH ROW
                IF EXISTS (TABLE ticket) THEN SIGNAL SQLSTATE '45000'; END IF""");
        cluster.executeScript(buyer, "BEGIN; " + BUY_TICKET);
        cluster.runLogRound();
        cluster.executeScript(
                holder, "SET transaction_isolation = '" + level + "'; BEGIN; INSERT INTO orders VALUES (1)");

        CompletableFuture<Response> check = cluster.startStatement(holder, statement);
        cluster.executeStatement(buyer, "COMMIT");

        assertThat(cluster.awaitResult(check).errorNumber()).isEqualTo(1644);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM event WHERE id = get_event_id() FOR UPDATE",
                "UPDATE event SET is_open = 0 WHERE id = get_event_id()",
                "UPDATE event SET is_open = 0 WHERE id IN (0, 1)",
                "DELETE FROM event WHERE id = get_event_id()"
            })
    void parentLockAfterAProgramWaitsForTheWriterOfAChild(String statement) {
        cluster.executeScript(holder, """
                INSERT INTO event VALUES (0, 1); INSERT INTO closing VALUES (1);
                CREATE FUNCTION get_event_id() RETURNS INT DETERMINISTIC READS SQL DATA RETURN (SELECT MAX(event_id) FROM closing);
                CREATE TRIGGER log_change AFTER UPDATE ON event FOR EACH ROW INSERT INTO orders VALUES (NEW.id); BEGIN""");
        cluster.executeScript(buyer, "BEGIN; " + BUY_TICKET);
        cluster.runLogRound();

        CompletableFuture<Response> lock = cluster.startStatement(holder, statement);

        assertThat(lock).isNotDone();
        cluster.executeStatement(buyer, "ROLLBACK");
        assertThat(cluster.awaitResult(lock).errorNumber()).isZero();
    }

    /** RELEASE_LOCK makes the statement unrepeatable, as the file of LOAD DATA LOCAL does. */
    @Test
    void autocommitWriteThatCannotBeRepeatedSurvivesAChangeOfWhatItsTriggerHasRead() {
        createTrigger("READ-COMMITTED", "AFTER");
        cluster.executeScript(buyer, BUY_TICKET + "; DO GET_LOCK('sale', 0)");
        cluster.executeStatement(
                holder, "CREATE TRIGGER delay AFTER INSERT ON ticket FOR EACH ROW DO RELEASE_LOCK('sale') + SLEEP(1)");

        CompletableFuture<Response> insert = cluster.startStatement(buyer, BUY_TICKET);
        cluster.executeStatement(holder, "INSERT INTO closing VALUES (2)");

        assertThat(cluster.waitInRealTime(insert::isDone)).isTrue();
        // On a slow machine the trigger can follow the closing.
        assertThat(insert.join().errorNumber()).isIn(0, 1644);
    }

    private void createTrigger(String level, String timing) {
        cluster.executeStatement(buyer, """
                CREATE TRIGGER check_event %s INSERT ON ticket FOR EACH ROW
                IF NOT (SELECT is_open FROM event WHERE id = 1) OR EXISTS (TABLE closing) THEN SIGNAL SQLSTATE '45000'; END IF""".formatted(timing));
        cluster.executeStatement(buyer, "SET transaction_isolation = '" + level + "'");
    }
}
