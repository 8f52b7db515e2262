package io.blipdb.sql.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Conditions that read a user variable which their statement assigns. */
class VariableConditionTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection connection = database.connect();

    @BeforeEach
    void createEvents() {
        connection.execute("""
                CREATE TABLE event (id INT PRIMARY KEY, position INT);
                CREATE TABLE entry (id INT PRIMARY KEY);
                INSERT INTO event (id) VALUES (1), (2), (3), (4);
                INSERT INTO entry SELECT id FROM event;
                SET @n = 0, @limit = 3""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT DISTINCT id DIV 5, @n := 1 FROM event WHERE @n = 0",
                "SELECT @n := @n + 1 FROM event WHERE @n < 2 GROUP BY id",
                "SELECT @n := @n + 1 FROM event JOIN entry ON @n < 2 GROUP BY event.id",
                "SELECT id FROM event WHERE (SELECT @n) < 2 GROUP BY id HAVING @n := @n + 1",
                "SELECT @n := @n + 1, ROW_NUMBER() OVER () FROM event WHERE @n < 2",
                "SELECT @n := @n + 1 FROM event WHERE EXISTS (SELECT 1 FROM entry WHERE entry.id = event.id AND @n + entry.id < 5)",
                "SELECT @n := @n + 1 FROM event WHERE id NOT IN (SELECT id FROM entry WHERE id > @n + 2)",
                "UPDATE event SET position = (@n := @n + 1) WHERE NOT EXISTS (SELECT 1 FROM entry WHERE entry.id = event.id + @n)"
            })
    void conditionWhoseRowsDependOnThePlanIsRefused(String statement) {
        assertThat(connection.getErrorNumber(statement)).isEqualTo(1235);
        assertThat(connection.queryRow("SELECT @n, COUNT(position) FROM event")).isEqualTo("0|0");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT @n := @n + 1 FROM event WHERE @n < 2",
                "SELECT @n := @n + 1 FROM event WHERE id < @limit GROUP BY id",
                "SELECT DISTINCT id FROM event WHERE (@n := id) AND @n < 3",
                "SELECT @n := @n + 1 FROM (SELECT id FROM event WHERE id < @n + 3 GROUP BY id) selected",
                "SELECT @n := @n + 1 FROM event WHERE EXISTS (SELECT 1 FROM entry WHERE entry.id = event.id AND entry.id < @limit)"
            })
    void conditionWithOneOrderOfEvaluationIsAccepted(String query) {
        assertThat(connection.query(query)).containsExactly("1", "2");
    }
}
