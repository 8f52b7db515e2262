package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sales that are correct on one server must sell each seat once from a trigger, function or procedure on any node. */
@Timeout(300)
class ProgramConcurrencyTest {
    private static final int SOLD_OUT = 1644;
    private static final int SEAT_COUNT = 5;
    private static final int BUYER_COUNT = 9;
    private static final String SIGNAL = " THEN SIGNAL SQLSTATE '45000'; END IF;";

    /** Each body assigns a free seat to the variable {@code s}, or signals. */
    enum Sale {
        LOCK_AND_COUNT("SELECT capacity INTO n FROM event WHERE id = e FOR UPDATE;"
                + " SELECT COUNT(*) + 1 INTO s FROM booking WHERE event_id = e; IF s > n" + SIGNAL),
        UPDATE_AND_COUNT("UPDATE event SET sold = sold + 1 WHERE id = e;"
                + " SELECT COUNT(*) + 1 INTO s FROM booking WHERE event_id = e; IF s > 5" + SIGNAL),
        INCREMENT_AND_READ("UPDATE event SET sold = sold + 1 WHERE id = e AND sold < 5; IF ROW_COUNT() = 0" + SIGNAL
                + " SELECT sold INTO s FROM event WHERE id = e;"),
        LOCK_AND_WRITE("SELECT sold + 1 INTO s FROM event WHERE id = e FOR UPDATE; IF s > 5" + SIGNAL
                + " UPDATE event SET sold = s WHERE id = e;"),
        SKIP_LOCKED("SELECT id INTO s FROM seat WHERE event_id = e AND taken = 0 ORDER BY id LIMIT 1"
                + " FOR UPDATE SKIP LOCKED; IF s IS NULL" + SIGNAL + " UPDATE seat SET taken = 1 WHERE id = s;"),
        SHARED_SCAN("SELECT id INTO s FROM seat WHERE event_id = 1 AND taken = 0 ORDER BY id LIMIT 1"
                + " FOR UPDATE SKIP LOCKED; IF s IS NULL" + SIGNAL + " UPDATE seat SET taken = 1 WHERE id = s;"),
        CONDITIONAL_UPDATES("SET s = 0; REPEAT SET s = s + 1; IF s > 5" + SIGNAL
                + " UPDATE seat SET taken = 1 WHERE id = s AND taken = 0; UNTIL ROW_COUNT() = 1 END REPEAT;"),
        HANDLED_DUPLICATES("SET s = 0; REPEAT SET s = s + 1, n = 0; IF s > 5" + SIGNAL
                + " BEGIN DECLARE CONTINUE HANDLER FOR 1062 SET n = 1; INSERT INTO claim VALUES (s); END;"
                + " UNTIL n = 0 END REPEAT;");

        private final String body;

        Sale(String body) {
            this.body = body;
        }
    }

    enum Program {
        TRIGGER(
                "CREATE TRIGGER sell BEFORE INSERT ON booking FOR EACH ROW"
                        + " BEGIN DECLARE e INT DEFAULT NEW.event_id; DECLARE s, n INT; %s SET NEW.seat = s; END",
                "INSERT INTO booking VALUES (%d, 1, 0)"),
        FUNCTION(
                "CREATE FUNCTION sell(buyer INT, e INT) RETURNS INT"
                        + " BEGIN DECLARE s, n INT; %s INSERT INTO booking VALUES (buyer, e, s); RETURN s; END",
                "SELECT sell(%d, 1)"),
        PROCEDURE(
                "CREATE PROCEDURE sell(buyer INT, e INT) BEGIN DECLARE s, n INT;"
                        + " DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN ROLLBACK; RESIGNAL; END;"
                        + " START TRANSACTION; %s INSERT INTO booking VALUES (buyer, e, s); COMMIT; END",
                "CALL sell(%d, 1)");

        private final String definition;
        private final String invocation;

        Program(String definition, String invocation) {
            this.definition = definition;
            this.invocation = invocation;
        }
    }

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection administrator = cluster.openConnection(0);

    @BeforeEach
    void createSchema() {
        cluster.executeScript(administrator, """
                CREATE DATABASE shop;
                USE shop;
                CREATE TABLE event (id INT PRIMARY KEY, capacity INT, sold INT);
                CREATE TABLE seat (id INT PRIMARY KEY, event_id INT, taken INT, KEY (event_id, taken));
                CREATE TABLE claim (id INT PRIMARY KEY);
                CREATE TABLE booking (buyer INT PRIMARY KEY, event_id INT, seat INT, KEY (event_id))""");
        resetSeats();
    }

    static Stream<Arguments> listSales() {
        return Stream.of(Program.values())
                .flatMap(program -> Stream.of(Sale.values()).map(sale -> Arguments.of(program, sale)));
    }

    @ParameterizedTest
    @MethodSource("listSales")
    void concurrentBuyersGetEachSeatOnce(Program program, Sale sale) {
        assertThat(listViolations(program, sale)).as("%s %s", program, sale).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void laggingNodeSeesReturnedSeats(Program program) {
        String body = "SELECT sold + 1 INTO s FROM event WHERE id = e; IF s > 5" + SIGNAL;
        cluster.executeStatement(administrator, program.definition.formatted(body));
        SimulatedConnection buyer = cluster.openConnection(1);
        cluster.executeScript(buyer, "USE shop");
        int buyerId = 0;
        for (int sold : List.of(SEAT_COUNT, 0)) {
            for (String start : List.of("DO 0", "BEGIN")) {
                cluster.executeScript(buyer, "UPDATE event SET sold = " + sold + "; " + start);
                Runnable resume = cluster.stallApply(1);
                cluster.executeStatement(administrator, "UPDATE event SET sold = 2");
                CompletableFuture<Response> sale =
                        cluster.startStatement(buyer, program.invocation.formatted(++buyerId));
                resume.run();

                assertThat(cluster.awaitResult(sale).errorNumber()).isZero();
                assertThat(cluster.executeScript(buyer, "COMMIT; SELECT seat FROM booking WHERE buyer = " + buyerId)
                                .listKeys())
                        .as("%s, sold %d, %s", program, sold, start)
                        .containsExactly("3");
            }
        }
    }

    @Test
    void transactionThatLocksInTheOrderOfACallGetsNoDeadlock() {
        cluster.executeStatement(
                administrator,
                "CREATE PROCEDURE sell() BEGIN START TRANSACTION;"
                        + " UPDATE seat SET taken = 1 WHERE id = 1; UPDATE event SET capacity = 6 WHERE id = 1; COMMIT; END");
        SimulatedConnection buyer = openBuyers().get(1);
        cluster.executeScript(administrator, "BEGIN; UPDATE seat SET taken = 2 WHERE id = 1");
        var _ = cluster.startStatement(buyer, "CALL sell()");

        assertThat(cluster.tryStatement(administrator, "UPDATE event SET capacity = 7 WHERE id = 1"))
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({"DO 0, 1", "START TRANSACTION, 0"})
    void killedCallRunsNoHandlerAndLeavesItsTransactionUncommitted(String start, int maxClaimCount) {
        cluster.executeStatement(
                administrator,
                "CREATE PROCEDURE sell() BEGIN"
                        + " DECLARE CONTINUE HANDLER FOR SQLEXCEPTION INSERT INTO claim VALUES (9); " + start + ";"
                        + " INSERT INTO claim VALUES (1); UPDATE event SET capacity = 6 WHERE id = 1; INSERT INTO claim VALUES (2); COMMIT; END");
        SimulatedConnection buyer = openBuyers().get(1);
        String connectionId = cluster.executeStatement(buyer, "SELECT CONNECTION_ID()")
                .listKeys()
                .getFirst();
        cluster.executeScript(administrator, "BEGIN; SELECT * FROM event WHERE id = 1 FOR UPDATE");
        CompletableFuture<Response> call = cluster.startStatement(buyer, "CALL sell()");

        cluster.executeStatement(cluster.openConnection(2), "KILL QUERY " + connectionId);

        assertThat(cluster.awaitResult(call).errorNumber()).isEqualTo(1317);
        assertThat(cluster.executeScript(buyer, "ROLLBACK; SELECT id FROM claim")
                        .listKeys())
                .isSubsetOf("1")
                .hasSizeLessThanOrEqualTo(maxClaimCount);
    }

    @ParameterizedTest
    @ValueSource(strings = {"DO 0", "BEGIN"})
    void handlerOfALockErrorFollowsEachEarlierEffectOnce(String start) {
        cluster.executeStatement(administrator, """
                CREATE PROCEDURE sell() BEGIN
                    DECLARE CONTINUE HANDLER FOR 1205 SET @count = @count + 100;
                    UPDATE seat SET taken = taken + 1 WHERE id = 1;
                    SET @count = @count + 1;
                    UPDATE event SET capacity = 6 WHERE id = 1;
                    UPDATE seat SET taken = taken + 10 WHERE id = 1;
                END""");
        SimulatedConnection buyer = openBuyers().get(1);
        cluster.executeScript(administrator, "BEGIN; SELECT * FROM event WHERE id = 1 FOR UPDATE");

        cluster.executeScript(
                buyer, "SET innodb_lock_wait_timeout = 1, @count = 0; " + start + "; CALL sell(); COMMIT");

        assertThat(cluster.executeStatement(buyer, "SELECT @count, taken FROM seat WHERE id = 1")
                        .rows())
                .containsExactly(List.of("101", "11"));
    }

    @ParameterizedTest
    @CsvSource({"DO 0, '', 1205", "BEGIN, '', 1205", "DO 0, NOWAIT, 3572"})
    void unhandledLockErrorKeepsTheEarlierStatements(String start, String waitOption, int expectedError) {
        cluster.executeStatement(
                administrator,
                "CREATE PROCEDURE sell() BEGIN INSERT INTO claim VALUES (1);"
                        + " SELECT sold INTO @sold FROM event WHERE id = 1 FOR UPDATE " + waitOption
                        + "; INSERT INTO claim VALUES (2); END");
        SimulatedConnection buyer = openBuyers().get(1);
        cluster.executeScript(administrator, "BEGIN; SELECT * FROM event WHERE id = 1 FOR UPDATE");
        cluster.executeScript(buyer, "SET innodb_lock_wait_timeout = 2; " + start);

        assertThat(cluster.tryStatement(buyer, "CALL sell()")).isEqualTo(expectedError);
        assertThat(cluster.executeScript(buyer, "COMMIT; SELECT id FROM claim").listKeys())
                .containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DO 0", "BEGIN"})
    void streamedInsertGetsConsecutiveIdsWhileOtherNodesInsert(String start) {
        cluster.executeScript(administrator, """
   CREATE TABLE entry (id INT AUTO_INCREMENT PRIMARY KEY, position INT);
   CREATE FUNCTION count_entries() RETURNS INT RETURN (SELECT COUNT(position) FROM entry)""");
        List<SimulatedConnection> buyers = openBuyers();
        for (int round = 0; round < 8; round++) {
            buyers.forEach(buyer -> cluster.executeStatement(buyer, "INSERT INTO entry () VALUES ()"));
        }

        cluster.executeScript(
                buyers.get(1),
                start + "; INSERT INTO entry (position) SELECT count_entries() FROM seat, seat AS other; COMMIT");

        assertThat(cluster.executeStatement(
                                buyers.get(1),
                                "SELECT COUNT(*), MAX(position), MAX(id - position - LAST_INSERT_ID()) FROM entry WHERE position IS NOT NULL")
                        .rows())
                .containsExactly(List.of("25", "24", "0"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT * FROM seat", "INSERT INTO booking VALUES (1, 1, 1)"})
    void earlierTransactionCommitsNoRowWithoutANewTrigger(String firstStatement) {
        SimulatedConnection buyer = openBuyers().get(1);
        cluster.executeScript(buyer, "BEGIN; " + firstStatement);
        CompletableFuture<Response> creation = cluster.startStatement(
                administrator,
                "CREATE TRIGGER audit AFTER INSERT ON booking FOR EACH ROW INSERT INTO claim VALUES (NEW.buyer)");
        cluster.runInRealTime(creation::isDone, Duration.ofSeconds(1));
        boolean isCreated = creation.isDone();

        boolean isCommitted = cluster.tryStatement(buyer, "INSERT INTO booking VALUES (2, 1, 2)") == 0
                && cluster.tryStatement(buyer, "COMMIT") == 0;
        cluster.executeStatement(buyer, "ROLLBACK");

        assertThat(cluster.awaitResult(creation).errorNumber()).isZero();
        assertThat(cluster.executeStatement(buyer, "SELECT id FROM claim WHERE id = 2")
                        .rows())
                .hasSize(isCreated && isCommitted ? 1 : 0);
    }

    private List<String> listViolations(Program program, Sale sale) {
        cluster.executeStatement(administrator, program.definition.formatted(sale.body));
        List<SimulatedConnection> buyers = openBuyers();
        List<String> violations = new ArrayList<>();
        for (String level : List.of("REPEATABLE READ", "READ COMMITTED", "SERIALIZABLE")) {
            for (int autocommit : List.of(1, 0)) {
                String settings =
                        "SET SESSION TRANSACTION ISOLATION LEVEL " + level + "; SET autocommit = " + autocommit;
                buyers.forEach(buyer -> cluster.executeScript(buyer, settings));
                for (int gapMicros : List.of(0, 150)) {
                    resetSeats();
                    List<Integer> errors = runBuyers(buyers, program, Duration.ofNanos(gapMicros * 1000L));
                    List<String> seats = cluster.executeStatement(
                                    administrator, "SELECT seat FROM booking ORDER BY seat")
                            .listKeys();
                    if (!seats.equals(List.of("1", "2", "3", "4", "5"))
                            || errors.stream().filter(error -> error == 0).count() != SEAT_COUNT
                            || errors.stream().anyMatch(error -> error != 0 && error != SOLD_OUT)) {
                        violations.add("%s, gap %d: seats %s, errors %s".formatted(settings, gapMicros, seats, errors));
                    }
                }
            }
        }
        return violations;
    }

    private List<SimulatedConnection> openBuyers() {
        List<SimulatedConnection> buyers = IntStream.range(0, BUYER_COUNT)
                .mapToObj(index -> cluster.openConnection(index % SqlCluster.MEMBER_COUNT))
                .toList();
        buyers.forEach(buyer -> cluster.executeStatement(buyer, "USE shop"));
        return buyers;
    }

    private void resetSeats() {
        cluster.executeScript(administrator, """
                DELETE FROM booking;
                DELETE FROM claim;
                REPLACE INTO event VALUES (1, 5, 0);
                REPLACE INTO seat VALUES (1, 1, 0), (2, 1, 0), (3, 1, 0), (4, 1, 0), (5, 1, 0)""");
    }

    /** Returns the error number of each buyer, or 0. */
    private List<Integer> runBuyers(List<SimulatedConnection> buyers, Program program, Duration gap) {
        List<CompletableFuture<Integer>> errors = new ArrayList<>();
        for (SimulatedConnection buyer : buyers) {
            errors.add(runSale(buyer, program.invocation.formatted(errors.size())));
            cluster.runUntil(() -> false, gap);
        }
        return errors.stream().map(cluster::awaitResult).toList();
    }

    private static CompletableFuture<Integer> runSale(SimulatedConnection buyer, String sql) {
        return buyer.submitStatement(sql)
                .thenCompose(sale -> buyer.submitStatement(sale.errorNumber() == 0 ? "COMMIT" : "ROLLBACK")
                        .thenApply(end -> sale.errorNumber() == 0 ? end.errorNumber() : sale.errorNumber()));
    }
}
