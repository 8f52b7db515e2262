package io.blipdb.sql.session;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that locks a row which has changed since its snapshot runs again, and must not see its first execution. */
class StatementRestartTest {
    private static final int ROW_COUNT = 2000;

    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection connection = database.connect();

    @BeforeEach
    void makeSnapshotStale() {
        connection.execute("CREATE TABLE event (id INT PRIMARY KEY); INSERT INTO event VALUES (1), (2), (3);"
                + " CREATE TABLE booking (id INT PRIMARY KEY, amount INT); INSERT INTO booking VALUES "
                + IntStream.range(0, ROW_COUNT)
                        .mapToObj(id -> "(" + id + ", 10)")
                        .collect(joining(",")));
        connection.execute("BEGIN; SELECT id FROM event");
        database.connect().execute("UPDATE booking SET amount = 11 WHERE id = 7");
    }

    @Test
    void foundRowsIsThatOfThePreviousStatement() {
        assertThat(connection.queryRow("SELECT FOUND_ROWS() FROM booking WHERE id = 7 FOR UPDATE"))
                .isEqualTo("3");
    }

    @Test
    void systemVariableIsAssignedOnce() {
        connection.execute("SET group_concat_max_len = 100");
        connection.execute("SET group_concat_max_len = @@group_concat_max_len"
                + " + (SELECT amount FROM booking WHERE id = 7 FOR UPDATE)");
        assertThat(connection.queryRow("SELECT @@group_concat_max_len")).isEqualTo("111");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "IF NOT EXISTS"})
    void temporaryTableGetsAllSelectedRows(String clause) {
        connection.execute("CREATE TEMPORARY TABLE " + clause + " report SELECT * FROM booking");
        assertThat(connection.queryRow("SELECT SUM(amount) FROM report"))
                .isEqualTo(Integer.toString(10 * ROW_COUNT + 1));
    }
}
