package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import io.blipdb.sql.testing.TestResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stored programs beside other sessions: waits, restarts, replays, interruptions and limits. */
@Timeout(120)
class StoredProgramTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection caller = database.connect();
    private final TestConnection other = database.connect();

    @BeforeEach
    void createTables() {
        caller.execute("""
                CREATE TABLE seat (id INT PRIMARY KEY, owner INT NOT NULL);
                CREATE TABLE audit (id INT AUTO_INCREMENT PRIMARY KEY, note VARCHAR(30));
                INSERT INTO seat VALUES (1, 0), (2, 0)""");
    }

    @Test
    void callThatWaitsForALockHasEachEffectOnceAndRunsNoHandler() {
        caller.execute("""
                CREATE PROCEDURE p() BEGIN
                  DECLARE CONTINUE HANDLER FOR SQLEXCEPTION INSERT INTO audit (note) VALUES ('handler');
                  SET @count = @count + 1;
                  START TRANSACTION;
                  INSERT INTO audit (note) VALUES ('first');
                  UPDATE seat SET owner = owner + 1 WHERE id = 1;
                  COMMIT;
                  SELECT owner INTO @owner FROM seat WHERE id = 1;
                END;
                SET @count = 0""");
        other.execute("BEGIN; UPDATE seat SET owner = 10 WHERE id = 1");

        CompletableFuture<TestResult> call = caller.submit("CALL p()");
        database.awaitSessionState("waiting for row lock");
        other.execute("COMMIT");

        assertThat(TestConnection.getErrorNumber(call)).isZero();
        assertThat(caller.queryRow("SELECT @count, @owner")).isEqualTo("1|11");
        assertThat(caller.query("SELECT note FROM audit")).containsExactly("first");
    }

    @ParameterizedTest
    @CsvSource({"NOWAIT, 3572, DO 0", "NOWAIT, 3572, BEGIN", "'', 1205, DO 0", "'', 1205, BEGIN"})
    void lockErrorReachesTheHandlerOfItsStatement(String waitOption, int errorNumber, String start) {
        caller.execute("""
                CREATE PROCEDURE p() BEGIN
                  INSERT INTO audit (note) VALUES ('before');
                  BEGIN
                    DECLARE EXIT HANDLER FOR %d INSERT INTO audit (note) VALUES ('locked');
                    SELECT owner INTO @owner FROM seat WHERE id = 1 FOR UPDATE %s;
                  END;
                  INSERT INTO audit (note) VALUES ('after');
                END;
                SET innodb_lock_wait_timeout = 1""".formatted(errorNumber, waitOption));
        other.execute("BEGIN; UPDATE seat SET owner = 10 WHERE id = 1");

        caller.execute(start + "; CALL p(); COMMIT");

        assertThat(caller.query("SELECT note FROM audit ORDER BY id")).containsExactly("before", "locked", "after");
    }

    @ParameterizedTest
    @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"})
    void rowThatIsOnlyLockedProtectsTheReadsAfterIt(String level) {
        caller.execute("""
                CREATE PROCEDURE p() BEGIN
                  DECLARE n INT;
                  START TRANSACTION;
                  SELECT owner INTO n FROM seat WHERE id = 1 FOR UPDATE;
                  SELECT COUNT(*) INTO n FROM audit;
                  INSERT INTO audit (note) VALUES (n);
                  COMMIT;
                END""");
        List<CompletableFuture<TestResult>> calls = IntStream.range(0, 8)
                .mapToObj(_ -> database.connect())
                .map(buyer ->
                        buyer.submit("SET SESSION TRANSACTION ISOLATION LEVEL " + level + "; CALL p()".repeat(20)))
                .toList();

        assertThat(calls).allMatch(call -> TestConnection.getErrorNumber(call) == 0);
        assertThat(caller.queryRow("SELECT COUNT(*), COUNT(DISTINCT note) FROM audit"))
                .isEqualTo("160|160");
    }

    @Test
    void callHoldsItsLocksWhileItSleeps() {
        caller.execute(
                "CREATE PROCEDURE p() BEGIN START TRANSACTION; UPDATE seat SET owner = 1 WHERE id = 1; DO GET_LOCK('gate', 60); COMMIT; END");
        other.execute("DO GET_LOCK('gate', 0)");

        CompletableFuture<TestResult> call = caller.submit("CALL p()");
        waitUntil(() -> other.getErrorNumber("SELECT * FROM seat WHERE id = 1 FOR UPDATE NOWAIT") == 3572);
        other.execute("DO RELEASE_LOCK('gate')");

        assertThat(TestConnection.getErrorNumber(call)).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"DO 0", "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; BEGIN"})
    void loopThatPollsATableSeesALaterCommit(String start) {
        caller.execute(
                "CREATE PROCEDURE p() WHILE (SELECT owner FROM seat WHERE id = 1) = 0 DO SET @polled = 1; END WHILE");

        CompletableFuture<TestResult> call = caller.submit(start + "; CALL p()");
        other.execute("DO SLEEP(0.05); UPDATE seat SET owner = 1");

        assertThat(TestConnection.getErrorNumber(call)).isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET @x = 1",
                "BEGIN END",
                "DO SLEEP(0.001)",
                "SELECT owner INTO @x FROM seat WHERE id = 1",
                "INSERT INTO audit () VALUES ()",
                "DO spin()"
            })
    void killQueryEndsAnEndlessLoopDespiteItsHandler(String body) {
        String id = caller.queryRow("SELECT CONNECTION_ID()");
        caller.execute("""
                CREATE FUNCTION spin() RETURNS INT BEGIN DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END; LOOP BEGIN END; END LOOP; RETURN 1; END;
                CREATE PROCEDURE p() BEGIN DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END; DO GET_LOCK('started', 0); LOOP %s; END LOOP; END""".formatted(body));

        CompletableFuture<TestResult> call = caller.submit("CALL p()");
        waitUntil(() -> other.queryRow("SELECT IS_FREE_LOCK('started')").equals("0"));
        other.execute("DO SLEEP(0.02); KILL QUERY " + id);

        assertThat(TestConnection.getErrorNumber(call)).isEqualTo(1317);
        assertThat(caller.queryRow("SELECT CURRENT_USER(), DATABASE()")).isEqualTo("root@%|test");
    }

    @Test
    void timeoutEndsAQueryInAnEndlessFunction() {
        caller.execute("CREATE FUNCTION spin() RETURNS INT BEGIN LOOP SET @x = 1; END LOOP; RETURN 1; END");

        assertThat(caller.getErrorNumber("SELECT /*+ MAX_EXECUTION_TIME(50) */ spin()"))
                .isEqualTo(3024);
    }

    @ParameterizedTest
    @ValueSource(strings = {"INSERT INTO seat VALUES (3, 0)", "CALL add_seat()", "SELECT added_seat()"})
    void transactionThatPrecedesATriggerDoesNotCommitWithoutIt(String write) {
        caller.execute("""
                CREATE PROCEDURE add_seat() INSERT INTO seat VALUES (3, 0);
                CREATE FUNCTION added_seat() RETURNS INT BEGIN CALL add_seat(); RETURN 1; END;
                BEGIN;""" + write);
        other.execute(
                "CREATE TRIGGER log_seat AFTER INSERT ON seat FOR EACH ROW INSERT INTO audit (note) VALUES (NEW.id)");

        caller.execute("COMMIT");

        assertThat(other.query("SELECT note FROM audit")).containsExactly("3");
    }

    @ParameterizedTest
    @CsvSource({"DO 0, 2, 0", "DO 0, 1, 1213", "SAVEPOINT s, 2, 0", "SAVEPOINT s, 1, 1213"})
    void transactionWithACallIsReplayedUnlessItsResultDiffers(String separator, int changedOwner, int errorNumber) {
        caller.execute("""
                CREATE PROCEDURE p(OUT n INT) BEGIN
                  SELECT COUNT(*) INTO n FROM seat WHERE owner = 1;
                  INSERT INTO audit (note) VALUES (LEFT(UUID(), 20));
                  %s;
                  SELECT n, note FROM audit;
                END;
                BEGIN;
                CALL p(@n)""".formatted(separator));
        other.execute("UPDATE seat SET owner = %d WHERE id = 2".formatted(changedOwner));

        assertThat(caller.getErrorNumber("COMMIT")).isEqualTo(errorNumber);
        assertThat(other.query("SELECT id FROM audit")).hasSize(errorNumber == 0 ? 1 : 0);
    }

    @Test
    void onlyACommitThatIsNotTheLastOfItsCallPinsTheSession() {
        caller.execute("""
                CREATE PROCEDURE p(sleeps BOOL) BEGIN
                  DO SLEEP(0);
                  UPDATE seat SET owner = owner + 1 WHERE id = 1;
                  IF sleeps THEN DO SLEEP(0); END IF;
                  UPDATE seat SET owner = owner + 1 WHERE id = 2;
                END;
                CALL p(FALSE)""");
        caller.setPinning(CompletableFuture.failedFuture(new SqlException(ErrorCode.QUERY_INTERRUPTED)));

        assertThat(caller.getErrorNumber("CALL p(FALSE)")).isZero();
        assertThatThrownBy(() -> caller.execute("CALL p(TRUE)")).isInstanceOf(RuntimeException.class);
        assertThat(other.query("SELECT owner FROM seat")).containsExactly("2", "2");
    }

    @Test
    void functionWritesWhileItsQueryScansTheWritesOfTheTransaction() {
        caller.execute("""
                CREATE FUNCTION note_seat(seat INT) RETURNS INT BEGIN
                  DECLARE CONTINUE HANDLER FOR 1062 BEGIN END;
                  INSERT INTO audit VALUES (seat, 'kept');
                  INSERT INTO audit VALUES (seat + 5000, 'earlier'), (seat, 'duplicate');
                  RETURN seat;
                END;
                BEGIN;
                INSERT INTO seat WITH RECURSIVE n (id) AS (SELECT 3 UNION ALL SELECT id + 1 FROM n WHERE id < 900) SELECT id, 0 FROM n""");

        assertThat(caller.queryRow("SELECT SUM(note_seat(id)) FROM seat")).isEqualTo("405450");
        assertThat(caller.queryRow("SELECT COUNT(*), MAX(id) FROM audit")).isEqualTo("1800|5900");
    }

    @Test
    void triggerThatDeletesALaterRowOfItsUpdateLeavesNoIndexEntry() {
        caller.execute("""
                CREATE TABLE ticket (id INT PRIMARY KEY, seat_id INT, price INT, KEY (price), FOREIGN KEY (seat_id) REFERENCES seat (id) ON DELETE CASCADE);
                INSERT INTO ticket VALUES (1, 1, 10), (2, 1, 10), (3, 2, 10);
                CREATE TRIGGER drop_seat BEFORE UPDATE ON ticket FOR EACH ROW DELETE FROM seat WHERE id = 1;
                UPDATE ticket SET price = 20""");

        assertThat(caller.query("SELECT id, price FROM ticket FORCE INDEX (price) WHERE price > 0"))
                .containsExactly("3|20");
        assertThat(caller.query("SELECT * FROM ticket")).containsExactly("3|2|20");
    }

    @Test
    void chainOfFunctionsHasALimit() {
        caller.execute("CREATE FUNCTION f0() RETURNS INT RETURN 0");
        IntStream.rangeClosed(1, 64)
                .forEach(level -> caller.execute(
                        "CREATE FUNCTION f%d() RETURNS INT RETURN f%d() + 1".formatted(level, level - 1)));

        assertThat(caller.queryRow("SELECT f63()")).isEqualTo("63");
        assertThat(caller.getErrorNumber("SELECT f64()")).isEqualTo(1436);
    }

    @Test
    void variablesOfARecursiveCallAreLimitedByTheMemoryOfStatements() {
        caller.execute("""
                CREATE PROCEDURE p(text LONGTEXT) BEGIN DECLARE a, b, c, d, e, f, g, h LONGTEXT DEFAULT text; CALL p(text); END;
                SET max_sp_recursion_depth = 255""");

        assertThat(caller.getErrorNumber("CALL p(REPEAT('x', 20000000))")).isEqualTo(1038);
        assertThat(caller.getErrorNumber("CALL p('x')")).isEqualTo(1456);
    }

    @Test
    void definitionWithAnErrorExecutesNoPartOfItsBody() {
        assertThat(caller.getErrorNumber("CREATE PROCEDURE p() BEGIN DO 1; DELETE FROM seat; ENDE; DELETE FROM seat"))
                .isEqualTo(1064);
        assertThat(caller.query("TABLE seat")).hasSize(2);
    }

    private void waitUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            other.execute("DO SLEEP(0.005)");
        }
    }
}
