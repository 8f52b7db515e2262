package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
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
