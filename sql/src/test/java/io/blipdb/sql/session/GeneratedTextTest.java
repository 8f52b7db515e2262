package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.VersionRange;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A generated column that release 0.2.0 may have written keeps that release's values, and a later one gets MySQL's. */
class GeneratedTextTest {
    private static final int DUPLICATE_KEY = 1062;

    private final TestDatabase database = new TestDatabase();
    private volatile int clusterVersion = VersionRange.VERSION_3;
    private SqlEngine engine;
    private TestConnection client;

    @BeforeEach
    void startEngine(@TempDir Path directory) {
        database.getEngine().close();
        engine = new SqlEngine(
                database.overrideManager(Map.of("getClusterVersion", () -> clusterVersion)),
                new SqlEngineOptions("upgraded", "", 2, Duration.ofMinutes(1), directory),
                Map::of);
        client = new TestConnection(engine);
        client.logIn("root", "", "test");
    }

    @AfterEach
    void stopEngine() {
        client.close();
        engine.close();
        database.close();
    }

    @ParameterizedTest
    @CsvSource({
        "INT(4) ZEROFILL, VARCHAR(9), STORED, 0049, 49",
        "INT(4) ZEROFILL, VARCHAR(9), VIRTUAL, 0049, 49",
        "BIT(8), VARCHAR(9), STORED, 1, 49",
        "BIT(8), VARCHAR(9), VIRTUAL, 1, 49",
        "BIT(8), TIME, STORED, 00:00:01, 00:00:49",
        "BIT(8), TIME, VIRTUAL, 00:00:01, 00:00:49"
    })
    void onlyAnEarlierColumnKeepsTheDisplayFormat(
            String codeType, String labelType, String storage, String earlierValue, String currentValue) {
        String definition = labelType + " AS (code) " + storage;
        client.execute("CREATE TABLE seat (price INT, code " + codeType + ", label " + definition + " UNIQUE)");
        client.execute("INSERT INTO seat (code) VALUES (49); ALTER TABLE seat ADD added_label " + definition);
        assertThat(client.queryRow("SELECT label FROM seat")).isEqualTo(earlierValue);

        clusterVersion = VersionRange.VERSION_4;
        client.execute("ALTER TABLE seat MODIFY label " + definition + " COMMENT 'kept', ADD new_label " + definition);
        assertThat(client.queryRow("SELECT new_label FROM seat")).isEqualTo(currentValue);
        client.execute("RENAME TABLE seat TO hall_seat; UPDATE hall_seat SET price = 1");

        assertThat(client.queryRow("SELECT label FROM hall_seat")).isEqualTo(earlierValue);
        assertThat(client.queryRow("SELECT added_label FROM hall_seat")).isEqualTo(earlierValue);
        assertThat(client.queryRow("SELECT new_label FROM hall_seat")).isEqualTo(currentValue);
        assertThat(client.getErrorNumber("INSERT INTO hall_seat (code) VALUES (49)"))
                .isEqualTo(DUPLICATE_KEY);
    }

    @Test
    void onlyAnEarlierColumnIgnoresTheOffsetOfARepeatedTime() {
        String insert = "INSERT INTO slot (label) VALUES ('2024-10-27 02:30:00+01:00')";
        client.execute("SET time_zone = 'Europe/Berlin'");
        client.execute("CREATE TABLE slot (label VARCHAR(30), old_time TIMESTAMP AS (label) STORED UNIQUE); " + insert);

        clusterVersion = VersionRange.VERSION_4;
        client.execute("ALTER TABLE slot ADD new_time TIMESTAMP AS (label) STORED");

        assertThat(client.queryRow("SELECT UNIX_TIMESTAMP(old_time), UNIX_TIMESTAMP(new_time) FROM slot"))
                .isEqualTo("1729989000|1729992600");
        assertThat(client.getErrorNumber(insert)).isEqualTo(DUPLICATE_KEY);
    }

    @Test
    void onlyAnEarlierColumnComparesJsonTextExactly() {
        String insert = "INSERT INTO sale (name, details) VALUES ('ann', '{\"name\": \"ANN\"}')";
        String comparison = "(details->>'$.name' = name)";
        client.execute("CREATE TABLE sale (name VARCHAR(9), details JSON, is_equal INT AS " + comparison
                + " STORED UNIQUE); " + insert);

        clusterVersion = VersionRange.VERSION_4;
        client.execute("ALTER TABLE sale ADD is_equal_now INT AS " + comparison);

        assertThat(client.queryRow("SELECT CONCAT(is_equal, is_equal_now) FROM sale"))
                .isEqualTo("01");
        assertThat(client.getErrorNumber(insert)).isEqualTo(DUPLICATE_KEY);
    }

    @Test
    void truncatedChildComputesTheKeyOfItsEarlierParent() {
        String columns = "code INT(4) ZEROFILL, label VARCHAR(9) AS (code) STORED UNIQUE";
        client.execute("CREATE TABLE seat (" + columns + "); INSERT INTO seat (code) VALUES (49)");
        client.execute("CREATE TABLE ticket (" + columns + ", FOREIGN KEY (label) REFERENCES seat (label))");

        clusterVersion = VersionRange.VERSION_4;
        client.execute("TRUNCATE ticket");
        client.execute("INSERT INTO ticket (code) VALUES (49)");

        assertThat(client.queryRow("SELECT label FROM ticket")).isEqualTo("0049");
    }

    @Test
    void queryDoesNotReadAnIndexOfEarlierComparisons() {
        String expression = "STRCMP(details->>'$.name', name)";
        client.execute("CREATE TABLE sale (name VARCHAR(9), details JSON, KEY is_equal ((" + expression + ")))");
        client.execute("INSERT INTO sale VALUES ('ann', '{\"name\": \"ANN\"}')");

        clusterVersion = VersionRange.VERSION_4;

        assertThat(client.queryRow("SELECT COUNT(*) FROM sale FORCE INDEX (is_equal) WHERE " + expression + " = 0"))
                .isEqualTo("1");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "LENGTH(CAST(IF(id, id, price) AS CHAR))|4",
                "IFNULL(MINUTE(hold), 9)|9",
                "ISNULL(DATE(sold_at))|0",
                "ISNULL(JSON_VALUE(JSON_QUOTE(CONCAT(id, '.5')), '$' RETURNING SIGNED))|0",
                "ISNULL(DATE(CONCAT('20260102T03040', id, 'Z')))|0",
                "1 - ISNULL(TIMEDIFF(CONCAT('2026-01-02T03:04:0', id), TIMESTAMP '2026-01-02 03:00:00'))|0",
                "HOUR(CONCAT('20260102T0', id, '0405'))|838",
                "(TIMESTAMP('2026-01-02T03:04:05.5') LIKE '%.5') * id|0",
                "ISNULL(ADDTIME(MAKEDATE(2026, id), MAKEDATE(2026, id) + INTERVAL 1 HOUR))|0"
            })
    void onlyAnEarlierColumnKeepsAChangedConversion(String expression, String earlierValue) {
        client.execute("SET sql_mode = ''");
        client.execute(
                "CREATE TABLE sale (id INT, price DECIMAL(5, 2), hold VARCHAR(9), sold_at VARCHAR(30), earlier_value INT AS ("
                        + expression + "), KEY by_value ((" + expression + ")))");

        clusterVersion = VersionRange.VERSION_4;
        client.execute("ALTER TABLE sale ADD new_value INT AS (" + expression + ")");
        client.execute("INSERT INTO sale (id, hold, sold_at) VALUES (1, ':01', '2026-01-02 03:04 PM')");

        assertThat(client.queryRow("SELECT CONCAT(earlier_value, new_value) FROM sale WHERE id = 1"))
                .isEqualTo(earlierValue + "1");
    }

    @Test
    void queryIgnoresAnEarlierIndexThatPadsABranch() {
        String expression = "LENGTH(CAST(IF(id, id, price) AS CHAR))";
        client.execute("CREATE TABLE sale (id INT, price DECIMAL(5, 2), KEY by_length ((" + expression
                + "))); INSERT INTO sale VALUES (1, 1)");

        assertThat(client.queryRow("SELECT COUNT(*) FROM sale FORCE INDEX (by_length) WHERE " + expression + " = 1"))
                .isEqualTo("1");
    }
}
