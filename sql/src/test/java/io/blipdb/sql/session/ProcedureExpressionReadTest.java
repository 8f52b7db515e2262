package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** At REPEATABLE READ, only the SELECT statements and cursors of a procedure read the snapshot. */
@Timeout(120)
class ProcedureExpressionReadTest {
    /** A segment that fails is repeated statement by statement. */
    private static final String FAILING_LOCK = "SELECT id INTO @id FROM event FOR UPDATE NOWAIT;";

    private static final String OTHER_BOOKING = "INSERT INTO booking (buyer) VALUES (2)";

    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection caller = database.connect();
    private final TestConnection other = database.connect();

    static Stream<String> listBodies() {
        return Stream.of(
                        "IF NOT EXISTS (SELECT * FROM booking) THEN CALL sell_if_zero(0); END IF;",
                        "IF count_sold() = 0 THEN CALL sell_if_zero(0); END IF;",
                        "CASE (SELECT COUNT(*) FROM booking) WHEN 0 THEN CALL sell_if_zero(0); ELSE DO 0; END CASE;",
                        "WHILE NOT EXISTS (SELECT * FROM booking) DO CALL sell_if_zero(0); END WHILE;",
                        "SET n = (SELECT COUNT(*) FROM booking); CALL sell_if_zero(n);",
                        "SET @n = (SELECT COUNT(*) FROM booking); CALL sell_if_zero(@n);",
                        "DO @n := (SELECT COUNT(*) FROM booking); CALL sell_if_zero(@n);",
                        "BEGIN DECLARE m INT DEFAULT (SELECT COUNT(*) FROM booking); CALL sell_if_zero(m); END;",
                        "CALL sell_if_zero((SELECT COUNT(*) FROM booking));")
                .flatMap(body -> Stream.of(body, FAILING_LOCK + body));
    }

    @ParameterizedTest
    @MethodSource("listBodies")
    void expressionReadsTheLatestRows(String body) {
        beginTransaction(body);
        other.execute(OTHER_BOOKING);

        assertThat(caller.query("CALL p(); COMMIT; SELECT buyer FROM booking")).containsExactly("2");
    }

    @ParameterizedTest
    @MethodSource("listBodies")
    void expressionIsCertified(String body) {
        beginTransaction(body);
        caller.execute("CALL p()");
        other.execute(OTHER_BOOKING);

        assertThat(caller.getErrorNumber("COMMIT")).isEqualTo(1213);
        assertThat(caller.query("SELECT buyer FROM booking")).containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", FAILING_LOCK})
    void selectAndCursorReadTheSnapshot(String preceding) {
        beginTransaction(preceding + """
                BEGIN
                  DECLARE counts CURSOR FOR SELECT COUNT(*) FROM booking;
                  OPEN counts; FETCH counts INTO n; SET @fetched = n;
                  SELECT COUNT(*) INTO n FROM booking; SET @selected = n;
                END;""");
        other.execute(OTHER_BOOKING);

        assertThat(caller.queryRow("CALL p(); COMMIT; SELECT @fetched, @selected"))
                .isEqualTo("0|0");
    }

    private void beginTransaction(String body) {
        caller.execute("""
                CREATE TABLE event (id INT PRIMARY KEY);
                CREATE TABLE venue (id INT PRIMARY KEY);
                CREATE TABLE booking (id INT AUTO_INCREMENT PRIMARY KEY, buyer INT);
                INSERT INTO event VALUES (1);
                CREATE FUNCTION count_sold() RETURNS INT RETURN (SELECT COUNT(*) FROM booking);
                CREATE PROCEDURE sell_if_zero(sold INT) IF sold = 0 THEN INSERT INTO booking (buyer) VALUES (1); END IF;
                CREATE PROCEDURE p() BEGIN DECLARE n INT; DECLARE CONTINUE HANDLER FOR 3572 BEGIN END; %s END;
                SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; BEGIN; TABLE venue""".formatted(body));
        database.connect().execute("BEGIN; SELECT id FROM event FOR UPDATE");
    }
}
