package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In Berlin, 02:10 occurred twice on 2024-10-27. */
class RepeatedHourTest {
    private static final long FIRST_SECOND = 1_729_987_800;
    private static final long REPEATED_SECOND = FIRST_SECOND + 3_600;
    private static final long NEXT_DAY_SECOND = FIRST_SECOND + 86_400;

    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection connection = database.connect();

    @BeforeEach
    void createTable() {
        connection.execute("""
                SET time_zone = 'Europe/Berlin';
                CREATE TABLE sale (id INT PRIMARY KEY, price INT,
                  sold_at TIMESTAMP DEFAULT CURRENT_TIMESTAMP ON UPDATE CURRENT_TIMESTAMP, KEY (sold_at))""");
    }

    @ParameterizedTest
    @ValueSource(longs = {FIRST_SECOND, REPEATED_SECOND})
    void currentTimeIsStoredAndComparedAsItsInstant(long epochSecond) {
        connection.execute("SET timestamp = " + epochSecond + """
                ; INSERT INTO sale VALUES (1, 0, DEFAULT), (2, 0, NOW()), (3, 0, '2020-01-01');
                UPDATE sale SET price = 1 WHERE id = 3;
                ALTER TABLE sale ADD paid_at TIMESTAMP DEFAULT CURRENT_TIMESTAMP""");

        assertThat(connection.query("""
                        SELECT UNIX_TIMESTAMP(sold_at) FROM sale
                        WHERE sold_at BETWEEN NOW() - INTERVAL 1 MINUTE AND NOW() AND paid_at = sold_at""")).hasSize(3).containsOnly(Long.toString(epochSecond));
    }

    /** Rows 1 to 4 are the second 02:00, 02:10, 02:20 and 03:00. Rows 5 to 8 are 01:50 and the first occurrences. */
    private void insertBothOccurrences() {
        connection.execute("""
                INSERT INTO sale VALUES (1, 0, '2024-10-27 02:00:00+01:00'), (2, 0, '2024-10-27 02:10:00+01:00'),
                  (3, 0, '2024-10-27 02:20:00+01:00'), (4, 0, '2024-10-27 03:00:00+01:00'),
                  (5, 0, '2024-10-27 01:50:00+02:00'), (6, 0, '2024-10-27 02:00:00+02:00'),
                  (7, 0, '2024-10-27 02:10:00+02:00'), (8, 0, '2024-10-27 02:20:00+02:00'), (9, 0, NULL)""");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            sold_at = ?                                | 2 7
            sold_at <=> ?                              | 2 7
            sold_at <> ?                               | 1 3 4 5 6 8
            sold_at < ?                                | 1 5 6
            sold_at <= ?                               | 1 2 5 6 7
            ? < sold_at                                | 3 4 8
            sold_at >= ?                               | 2 3 4 7 8
            sold_at BETWEEN ? AND ?                    | 2 7
            sold_at IN (?, ?, ?, ?, ?, ?, ?, ?)        | 2 7
            (id, ?) IN (SELECT id, sold_at FROM sale)  | 2 7
            """)
    void constantIsComparedWithTheDisplayedTime(String condition, String expectedIds) {
        insertBothOccurrences();
        for (String keyParts : List.of("sold_at", "sold_at DESC", "price, sold_at", "price")) {
            connection.execute("ALTER TABLE sale DROP KEY sold_at, ADD KEY sold_at (" + keyParts + ")");
            for (long epochSecond : List.of(FIRST_SECOND, REPEATED_SECOND, NEXT_DAY_SECOND)) {
                connection.execute("SET timestamp = " + epochSecond);
                for (String constant :
                        List.of("'2024-10-27 02:10:00'", "TIMESTAMP '2024-10-27 02:10:00'", "20241027021000")) {
                    assertThat(connection.query(
                                    "SELECT id FROM sale WHERE " + condition.replace("?", constant) + " ORDER BY id"))
                            .as("constant %s with KEY (%s) at epoch second %d", constant, keyParts, epochSecond)
                            .containsExactly(expectedIds.split(" ", -1));
                }
            }
        }
    }

    @Test
    void quantifiedComparisonUsesTheDisplayedTimeOfEachRow() {
        insertBothOccurrences();

        // Row 1 has the latest instant, and row 8 the latest local time.
        assertThat(connection.query(
                        "SELECT '2024-10-27 02:10:00' > ALL (SELECT sold_at FROM sale WHERE id IN (1, 5, 8))"))
                .containsExactly("0");
    }

    @Test
    void preparedStatementMatchesBothOccurrencesAfterTheTimeZoneChanges() {
        insertBothOccurrences();
        connection.execute("SET time_zone = '+01:00'");
        var query = connection.prepare("SELECT id FROM sale WHERE sold_at = ? ORDER BY id");
        assertThat(connection.executePrepared(query, "2024-10-27 02:10:00").rows())
                .hasSize(1);

        connection.execute("SET time_zone = 'Europe/Berlin'");

        assertThat(connection.executePrepared(query, "2024-10-27 02:10:00").rows())
                .hasSize(2);
    }

    @Test
    void currentTimePrecedesTheSecondOccurrenceOfEarlierLocalTimes() {
        insertBothOccurrences();
        connection.execute("SET timestamp = " + FIRST_SECOND);

        assertThat(connection.query("SELECT id FROM sale WHERE sold_at <= NOW() ORDER BY id"))
                .containsExactly("5", "6", "7");
    }

    @ParameterizedTest
    @ValueSource(longs = {FIRST_SECOND, REPEATED_SECOND, NEXT_DAY_SECOND})
    void offsetSelectsTheOccurrence(long epochSecond) {
        connection.execute(
                "SET timestamp = " + epochSecond
                        + "; INSERT INTO sale VALUES (1, 0, '2024-10-27 02:10:00+02:00'), (2, 0, '2024-10-27 01:10:00.2+00:00')");

        assertThat(connection.query("SELECT UNIX_TIMESTAMP(sold_at) FROM sale ORDER BY id"))
                .containsExactly(Long.toString(FIRST_SECOND), Long.toString(REPEATED_SECOND));
        assertThat(connection.query("SELECT id FROM sale WHERE sold_at = '2024-10-27 02:10:00+01:00'"))
                .containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(longs = {FIRST_SECOND, FIRST_SECOND + 6_600, NEXT_DAY_SECOND})
    void localTimeIsTheFirstOccurrenceOutsideTheRepetition(long epochSecond) {
        connection.execute(
                "SET timestamp = " + epochSecond + "; INSERT INTO sale VALUES (1, 0, '2024-10-27 02:10:00')");

        assertThat(connection.query("SELECT UNIX_TIMESTAMP(sold_at) FROM sale"))
                .containsExactly(Long.toString(FIRST_SECOND));
    }
}
