package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import io.blipdb.sql.testing.TestResult;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither a client nor a handler can tell that the statements of a CALL were merged, repeated or replayed. */
@Timeout(120)
class CallRepetitionTest {
    private static final String LOCK_SEAT = "BEGIN; SELECT * FROM seat WHERE id = 1 FOR UPDATE";

    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection caller = database.connect();
    private final TestConnection other = database.connect();

    @BeforeEach
    void createSchema() {
        caller.execute("""
                CREATE TABLE seat (id INT PRIMARY KEY, buyer INT);
                CREATE TABLE wallet (id INT PRIMARY KEY, balance INT NOT NULL);
                CREATE TABLE counter (id INT PRIMARY KEY, value INT NOT NULL);
                CREATE TABLE ticket (id INT AUTO_INCREMENT PRIMARY KEY, number INT);
                INSERT INTO seat VALUES (1, NULL), (2, NULL);
                INSERT INTO wallet VALUES (1, 100);
                INSERT INTO counter VALUES (1, 0);
                CREATE FUNCTION next_number() RETURNS INT BEGIN
                  UPDATE counter SET value = value + 1 WHERE id = 1;
                  RETURN (SELECT value FROM counter WHERE id = 1);
                END;
                CREATE PROCEDURE add_ticket(new_number INT) INSERT INTO ticket (number) VALUES (new_number);
                CREATE PROCEDURE try_ticket() BEGIN
                  DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END;
                  INSERT INTO ticket (number) VALUES (0);
                END""");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DO 0               | CALL p(next_number(), @count := @count + 1)
            BEGIN              | CALL p(next_number(), @count := @count + 1)
            SET autocommit = 0 | CALL p(next_number(), @count := @count + 1)
            DO 0               | EXECUTE prepared_call""")
    void repetitionEvaluatesTheArgumentsAgain(String start, String call) {
        caller.execute("""
                CREATE PROCEDURE p(new_number INT, unused INT) BEGIN
                  DECLARE CONTINUE HANDLER FOR 3572 BEGIN END;
                  SELECT id INTO @id FROM seat WHERE id = 1 FOR UPDATE NOWAIT;
                  CALL add_ticket(new_number);
                END;
                PREPARE prepared_call FROM 'CALL p(next_number(), @count := @count + 1)';
                SET @count = 0""");
        other.execute(LOCK_SEAT);

        caller.execute(String.join(";", start, call, call, "COMMIT"));

        assertThat(caller.query("SELECT number FROM ticket ORDER BY id")).containsExactly("1", "2");
        assertThat(caller.queryRow("SELECT value, @count FROM counter")).isEqualTo("2|2");
    }

    @Test
    void lockErrorOfTheArgumentsReachesTheClient() {
        other.execute("BEGIN; DO next_number()");

        assertThat(caller.getErrorNumber("SET innodb_lock_wait_timeout = 1; CALL add_ticket(next_number())"))
                .isEqualTo(1205);
        assertThat(caller.query("TABLE ticket")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "SET TRANSACTION ISOLATION LEVEL READ COMMITTED, DO 0",
        "DO 0, SET TRANSACTION ISOLATION LEVEL READ COMMITTED"
    })
    void repetitionKeepsTheCharacteristicsOfTheTransaction(String clientStatement, String firstStatement) {
        caller.execute("""
                CREATE PROCEDURE p() BEGIN
                  DECLARE CONTINUE HANDLER FOR 3572 BEGIN END;
                  %s;
                  START TRANSACTION;
                  SELECT id INTO @id FROM seat WHERE id = 1 FOR UPDATE NOWAIT;
                  UPDATE wallet SET balance = 0;
                  SELECT trx_isolation_level INTO @level FROM information_schema.innodb_trx WHERE trx_mysql_thread_id = CONNECTION_ID();
                  COMMIT;
                END""".formatted(firstStatement));
        other.execute(LOCK_SEAT);

        assertThat(caller.queryRow(clientStatement + "; CALL p(); SELECT @level"))
                .isEqualTo("READ COMMITTED");
    }

    @Test
    void deadlockReachesTheHandlerOfItsStatement() {
        createBooking();
        caller.execute("BEGIN; UPDATE wallet SET balance = 90");
        CompletableFuture<TestResult> waiter =
                other.submit(LOCK_SEAT + "; UPDATE wallet SET balance = balance + 1; COMMIT");
        database.awaitSessionState("waiting for row lock");

        assertThat(caller.getErrorNumber("CALL book()")).isEqualTo(1213);

        assertThat(TestConnection.getErrorNumber(waiter)).isZero();
        assertThat(caller.queryRow("COMMIT; SELECT @step, buyer, balance FROM seat, wallet WHERE seat.id = 1"))
                .isEqualTo("seat|NULL|101");
    }

    @Test
    void conflictReachesTheHandlerOfItsStatement() {
        createBooking();
        caller.execute("BEGIN; SELECT buyer FROM seat WHERE id = 1; UPDATE wallet SET balance = 90");
        other.execute("UPDATE seat SET buyer = 2 WHERE id = 1");

        assertThat(caller.getErrorNumber("CALL book()")).isEqualTo(1213);

        assertThat(caller.queryRow("COMMIT; SELECT @step, buyer, balance FROM seat, wallet WHERE seat.id = 1"))
                .isEqualTo("seat|2|100");
    }

    @ParameterizedTest
    @CsvSource({"SQLEXCEPTION, 1213", "1213, 0"})
    void conflictFailsTheCallUnlessItsContinueHandlerNamesIt(String filter, int errorNumber) {
        caller.execute("""
                CREATE PROCEDURE take_seat() UPDATE seat SET buyer = 1 WHERE id = 1;
                CREATE PROCEDURE p() BEGIN DECLARE CONTINUE HANDLER FOR %s SET @handled = 'yes'; CALL take_seat(); END;
                BEGIN; SELECT buyer FROM seat WHERE id = 1; UPDATE wallet SET balance = 90""".formatted(filter));
        other.execute("UPDATE seat SET buyer = 2 WHERE id = 1");

        assertThat(caller.getErrorNumber("CALL p()")).isEqualTo(errorNumber);
        assertThat(caller.queryRow("COMMIT; SELECT @handled, balance FROM wallet"))
                .isEqualTo("yes|100");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SQLEXCEPTION BEGIN END                     | CALL take_seat()
            SQLEXCEPTION BEGIN END                     | CALL take_seat(); CALL add_ticket(1)
            SQLEXCEPTION BEGIN END                     | CALL take_seat(); CALL add_ticket(next_number())
            SQLEXCEPTION BEGIN END                     | CALL take_seat(); COMMIT; SET @done = 1
            SQLEXCEPTION BEGIN END                     | CALL take_seat(); START TRANSACTION; CALL add_ticket(1); COMMIT
            SQLEXCEPTION RESIGNAL                      | DECLARE CONTINUE HANDLER FOR SQLEXCEPTION ROLLBACK; CALL take_seat(); CALL add_ticket(1)
            SQLEXCEPTION BEGIN END                     | CALL take_seat(); PREPARE s FROM 'INSERT INTO ticket VALUES ()'; EXECUTE s
            SQLEXCEPTION BEGIN END                     | CALL take_seat(); SIGNAL SQLSTATE '45000'
            SQLEXCEPTION BEGIN END                     | REPEAT CALL take_seat(); UNTIL @done END REPEAT
            SQLEXCEPTION INSERT INTO ticket VALUES ()  | CALL take_seat()
            SQLEXCEPTION ROLLBACK TO SAVEPOINT s       | SAVEPOINT s; CALL take_seat()
            SQLEXCEPTION RESIGNAL                      | DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END; CALL take_seat(); CALL add_ticket(1)
            SQLEXCEPTION RESIGNAL SQLSTATE '45000'     | DECLARE CONTINUE HANDLER FOR SQLSTATE '45000' BEGIN END; CALL take_seat(); CALL add_ticket(1)
            SQLEXCEPTION BEGIN ROLLBACK; RESIGNAL; END | DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END; CALL take_seat(); CALL add_ticket(1)
            1062 BEGIN END; DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN ROLLBACK; SIGNAL SQLSTATE '45000'; END | DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END; CALL take_seat(); CALL add_ticket(1)
            1213 RESIGNAL                              | DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN END; CALL take_seat()
            """)
    void conflictThatAGenericHandlerHidesFailsTheCall(String handler, String body) {
        prepareConflict(handler, body);

        assertThat(caller.getErrorNumber("CALL p()")).isEqualTo(1213);

        assertThat(caller.queryRow("COMMIT; SELECT @done, balance, value FROM wallet, counter"))
                .isEqualTo("NULL|100|0");
        assertThat(caller.query("TABLE ticket")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SQLEXCEPTION ROLLBACK                                 | CALL take_seat()
            SQLEXCEPTION BEGIN DO RELEASE_LOCK('a'); ROLLBACK; END | CALL take_seat()
            SQLEXCEPTION CALL roll_back()                         | CALL take_seat()
            SQLEXCEPTION BEGIN DROP TEMPORARY TABLE IF EXISTS t; ROLLBACK; END | CALL take_seat()
            SQLEXCEPTION BEGIN END                                | CALL take_seat(); ROLLBACK; START TRANSACTION
            SQLSTATE '40001' BEGIN END                            | CALL take_seat()
            1213 SET @failed = 1                                  | REPEAT SET @failed = 0; CALL take_seat(); UNTIL NOT @failed END REPEAT
            SQLEXCEPTION RESIGNAL                                 | DECLARE CONTINUE HANDLER FOR 1213 BEGIN END; CALL take_seat()
            SQLEXCEPTION BEGIN END                                | BEGIN DECLARE EXIT HANDLER FOR SQLEXCEPTION ROLLBACK; CALL take_seat(); CALL add_ticket(2); END
            """)
    void callContinuesAfterItHasResolvedAConflict(String handler, String body) {
        caller.execute("CREATE PROCEDURE roll_back() ROLLBACK");
        prepareConflict(handler, body + "; CALL add_ticket(1)");

        assertThat(caller.query("CALL p(); COMMIT; SELECT number, balance FROM ticket, wallet"))
                .containsExactly("1|100");
    }

    @ParameterizedTest
    @CsvSource({"IF @failed THEN ROLLBACK; END IF, 0", "COMMIT, 1213"})
    void continueHandlerReachesTheCleanupAfterAConflict(String ending, int errorNumber) {
        prepareConflict("1062 BEGIN END", """
                DECLARE CONTINUE HANDLER FOR SQLEXCEPTION SET @failed = 1;
                DO GET_LOCK('event', 0);
                CALL take_seat(); CALL add_ticket(1); CALL add_ticket(2); CALL add_ticket(3);
                %s;
                DO RELEASE_LOCK('event')""".formatted(ending));

        assertThat(caller.getErrorNumber("CALL p()")).isEqualTo(errorNumber);

        assertThat(caller.queryRow("COMMIT; SELECT IS_FREE_LOCK('event'), balance FROM wallet"))
                .isEqualTo("1|100");
        assertThat(caller.query("TABLE ticket")).isEmpty();
    }

    /** Leaves {@code caller} in a transaction that has written, and in which take_seat() gets a conflict. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            NOT FOUND  | SELECT 1 INTO @found FROM seat WHERE id = 9
            SQLWARNING | SIGNAL SQLSTATE '01000'
            """)
    void warningThatExitsAContinueHandlerAfterItsRollbackKeepsTheConflict(String condition, String statement) {
        caller.execute("""
                CREATE PROCEDURE try_seat() BEGIN
                  DECLARE EXIT HANDLER FOR %s BEGIN END;
                  BEGIN
                    DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN ROLLBACK; %s; END;
                    UPDATE seat SET buyer = 1 WHERE id = 1;
                  END;
                END""".formatted(condition, statement));
        prepareConflict("1062 BEGIN END", "CALL try_seat(); CALL add_ticket(1)");

        assertThat(caller.getErrorNumber("CALL p()")).isEqualTo(1213);

        assertThat(caller.query("COMMIT; TABLE ticket")).isEmpty();
    }

    private void prepareConflict(String exitHandler, String body) {
        caller.execute("""
                CREATE PROCEDURE take_seat() BEGIN DECLARE EXIT HANDLER FOR %s; UPDATE seat SET buyer = 1 WHERE id = 1; SET @done = 1; END;
                CREATE PROCEDURE p() BEGIN %s; END;
                BEGIN; SELECT buyer FROM seat WHERE id = 1; UPDATE wallet SET balance = 90""".formatted(exitHandler, body));
        other.execute("UPDATE seat SET buyer = 2 WHERE id = 1");
    }

    @Test
    void conflictThatChangesNoResponseRunsNoHandler() {
        caller.execute("""
                CREATE PROCEDURE p() BEGIN
                  DECLARE free_seat INT;
                  DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN ROLLBACK; RESIGNAL; END;
                  SELECT MIN(id) INTO free_seat FROM seat WHERE buyer IS NULL;
                  UPDATE seat SET buyer = 1 WHERE id = free_seat;
                END;
                BEGIN;
                SELECT id FROM seat WHERE buyer = 9""");
        other.execute("UPDATE seat SET buyer = 2 WHERE id = 1");

        assertThat(caller.query("CALL p(); COMMIT; TABLE seat")).containsExactly("1|2", "2|1");
    }

    @ParameterizedTest
    @CsvSource({"DO 0, true", "SAVEPOINT s, false"})
    void callBesideAHandlerIsMergedAgainAfterAConflict(String firstStatement, boolean isReplayable) {
        caller.execute("""
                CREATE PROCEDURE p() BEGIN
                  DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN ROLLBACK; RESIGNAL; END;
                  %s;
                  BEGIN
                    DECLARE old_balance INT;
                    SELECT balance INTO old_balance FROM wallet WHERE id = 1;
                    IF old_balance > 0 THEN UPDATE seat SET buyer = buyer + 1 WHERE id = 2; END IF;
                  END;
                  SET @count = @count + 1;
                END;
                SET @count = 0; UPDATE seat SET buyer = 10;
                BEGIN; SELECT COUNT(*) FROM seat WHERE buyer > 0""".formatted(firstStatement));
        other.execute("UPDATE seat SET buyer = 20");
        caller.execute("CALL p()");
        other.execute("UPDATE wallet SET balance = 99");

        assertThat(caller.<Boolean>callSession(session -> session.getRecorder().isReplayable()))
                .isEqualTo(isReplayable);
        assertThat(caller.getErrorNumber("COMMIT")).isZero();
        assertThat(caller.queryRow("SELECT buyer, @count FROM seat WHERE id = 2"))
                .isEqualTo("21|1");
    }

    @ParameterizedTest
    @CsvSource({"DO 0, 0, 40, 1, NULL", "SELECT 1, 1213, 50, 0, yes"})
    void conflictOfACommitRepeatsTheTransactionOrFailsTheCall(
            String output, int errorNumber, int balance, int ticketCount, String isHandled) {
        caller.execute("""
                CREATE PROCEDURE p() BEGIN
                  DECLARE old_balance INT;
                  DECLARE CONTINUE HANDLER FOR SQLEXCEPTION SET @handled = 'yes';
                  START TRANSACTION;
                  SELECT balance INTO old_balance FROM wallet;
                  UPDATE seat SET buyer = old_balance - 10 WHERE id = 2;
                  %s;
                  SAVEPOINT s;
                  COMMIT;
                  INSERT INTO ticket VALUES ();
                END;
                UPDATE seat SET buyer = 50 WHERE id = 2""".formatted(output));
        var pinning = new CompletableFuture<Boolean>();
        caller.setPinning(pinning);
        CompletableFuture<TestResult> call = caller.submit("CALL p()");
        database.awaitSessionState("waiting for commit");

        other.execute("UPDATE wallet SET balance = 50");
        pinning.complete(true);

        assertThat(TestConnection.getErrorNumber(call)).isEqualTo(errorNumber);
        assertThat(caller.queryRow("SELECT buyer, (SELECT COUNT(*) FROM ticket), @handled FROM seat WHERE id = 2"))
                .isEqualTo(balance + "|" + ticketCount + "|" + isHandled);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "PREPARE s FROM 'UPDATE seat SET buyer = 1 WHERE id = ?'; EXECUTE s USING @seat",
                "SET @text = CONCAT('UPDATE seat SET buyer = 1 WHERE id = ', @seat); PREPARE s FROM @text; EXECUTE s"
            })
    void replayedExecuteUsesTheCurrentVariables(String update) {
        caller.execute("CREATE PROCEDURE p() BEGIN SELECT MIN(id) INTO @seat FROM seat WHERE buyer IS NULL; %s; END"
                .formatted(update));
        other.execute("BEGIN; UPDATE seat SET buyer = 2 WHERE id = 1");
        CompletableFuture<TestResult> call = caller.submit("BEGIN; CALL p(); COMMIT");
        database.awaitSessionState("waiting for row lock");

        other.execute("COMMIT");

        assertThat(TestConnection.getErrorNumber(call)).isZero();
        assertThat(caller.query("TABLE seat")).containsExactly("1|2", "2|1");
    }

    @ParameterizedTest
    @CsvSource({"true, 1213, 0|100", "false, 0, 1|90"})
    void replayDoesNotMixTwoDefinitions(boolean isChanged, int errorNumber, String expectedRow) {
        String definition = "CREATE PROCEDURE p() BEGIN %s; SAVEPOINT s; %s; END";
        String payment = "UPDATE wallet SET balance = balance - 10";
        String ticket = "INSERT INTO ticket (number) VALUES (1)";
        caller.execute(definition.formatted(payment, ticket) + "; BEGIN; CALL p()");

        other.execute("DROP PROCEDURE p; "
                + (isChanged ? definition.formatted(ticket, payment) : definition.formatted(payment, ticket)));

        assertThat(caller.getErrorNumber("COMMIT")).isEqualTo(errorNumber);
        assertThat(caller.queryRow("SELECT (SELECT COUNT(*) FROM ticket), balance FROM wallet"))
                .isEqualTo(expectedRow);
    }

    @Test
    void argumentOfANestedCallBelongsToTheTransactionOfThatCall() {
        caller.execute("""
                CREATE PROCEDURE p() BEGIN
                  START TRANSACTION; UPDATE wallet SET balance = 90; COMMIT;
                  CALL add_ticket(next_number());
                END;
                SET autocommit = 0; CALL p(); ROLLBACK""");

        assertThat(caller.queryRow("SELECT value, balance FROM counter, wallet"))
                .isEqualTo("0|90");
    }

    @Test
    void lockErrorInTheArgumentOfANestedCallReachesTheHandlerOfTheCaller() {
        caller.execute("""
                CREATE FUNCTION lock_seat() RETURNS INT RETURN (SELECT id FROM seat WHERE id = 1 FOR UPDATE NOWAIT);
                CREATE PROCEDURE p() BEGIN
                  DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN ROLLBACK; RESIGNAL; END;
                  START TRANSACTION; UPDATE wallet SET balance = 90; CALL add_ticket(lock_seat()); COMMIT;
                END""");
        other.execute(LOCK_SEAT);

        assertThat(caller.getErrorNumber("CALL p()")).isEqualTo(3572);
        assertThat(caller.queryRow("COMMIT; SELECT balance FROM wallet")).isEqualTo("100");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT id INTO @id FROM later", "DO read_later()"})
    void tableNewerThanTheSnapshotIsError1412(String statement) {
        caller.execute("""
                CREATE FUNCTION read_later() RETURNS INT BEGIN
                  DECLARE EXIT HANDLER FOR 1146 RETURN 0;
                  RETURN (SELECT id FROM later);
                END;
                CREATE PROCEDURE p(resignals BOOL) BEGIN
                  DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN
                    GET DIAGNOSTICS CONDITION 1 @errno = MYSQL_ERRNO;
                    IF resignals THEN RESIGNAL; END IF;
                  END;
                  %s;
                END;
                BEGIN; UPDATE wallet SET balance = 90""".formatted(statement));
        other.execute("CREATE TABLE later (id INT)");

        assertThat(caller.queryRow("CALL p(FALSE); SELECT @errno, balance FROM wallet"))
                .isEqualTo("1412|90");
        assertThat(caller.getErrorNumber("CALL p(TRUE)")).isEqualTo(1412);
        assertThat(caller.queryRow("COMMIT; SELECT balance FROM wallet")).isEqualTo("100");
    }

    @Test
    void exhaustedMemoryReachesAHandler() {
        caller.execute("""
                CREATE PROCEDURE grow(text LONGTEXT) BEGIN DECLARE a, b, c, d, e, f, g, h LONGTEXT DEFAULT text; CALL grow(text); END;
                CREATE PROCEDURE p() BEGIN
                  DECLARE EXIT HANDLER FOR 1038, 1041 ROLLBACK;
                  START TRANSACTION; UPDATE wallet SET balance = 90; SAVEPOINT s; CALL grow(REPEAT('x', 20000000)); COMMIT;
                END;
                SET max_sp_recursion_depth = 255""");

        assertThat(caller.queryRow("CALL p(); COMMIT; SELECT balance FROM wallet"))
                .isEqualTo("100");
    }

    @ParameterizedTest
    @CsvSource({
        "REPEATABLE READ, DO 0, DO 0",
        "SERIALIZABLE, DO 0, DO 0",
        "REPEATABLE READ, DO 0, CALL add_ticket(1)",
        "SERIALIZABLE, DO 0, CALL add_ticket(1)",
        "SERIALIZABLE, CALL add_ticket(1), DO 0"
    })
    void queryOfAProcedureLocksNoRow(String level, String preceding, String following) {
        caller.execute("""
                INSERT INTO seat (id) WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 40)
                  SELECT a.i * 100 + b.i FROM n AS a, n AS b;
                CREATE PROCEDURE p() BEGIN %s; SELECT COUNT(buyer) FROM seat; %s; END;
                SET TRANSACTION ISOLATION LEVEL %s; BEGIN; CALL p()""".formatted(preceding, following, level));

        assertThat(other.getErrorNumber("BEGIN; SELECT * FROM seat WHERE id = 1 FOR UPDATE NOWAIT"))
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"DO 0", "UPDATE wallet SET balance = 90"})
    void queryOfAProcedureReadsTheSnapshotAtRepeatableRead(String following) {
        caller.execute("""
                CREATE PROCEDURE p(seat_id INT) BEGIN SELECT buyer INTO @buyer FROM seat WHERE id = seat_id; %s; END;
                SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; BEGIN; CALL p(1)""".formatted(following));
        other.execute("UPDATE seat SET buyer = 2");

        assertThat(caller.queryRow("CALL p(2); COMMIT; SELECT @buyer")).isEqualTo("NULL");
    }

    private void createBooking() {
        caller.execute("""
                CREATE PROCEDURE book() BEGIN
                  DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN ROLLBACK; RESIGNAL; END;
                  SET @step = 'ticket';
                  CALL try_ticket();
                  SET @step = 'seat';
                  UPDATE seat SET buyer = 1 WHERE id = 1;
                  SET @step = 'end';
                END""");
    }
}
