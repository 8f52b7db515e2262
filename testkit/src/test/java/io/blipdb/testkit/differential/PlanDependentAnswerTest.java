package io.blipdb.testkit.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements for which MySQL 8.4 has two answers, by its plan or its caches. BlipDB always gives the same one of them. */
@Timeout(300)
class PlanDependentAnswerTest {
    private static final String CUSTOMERS = """
            CREATE TABLE customer (details JSON, name VARCHAR(20) COLLATE utf8mb4_bin AS (details->>'$.name'), KEY (name));
            INSERT INTO customer (details) VALUES ('{"name": "Ann"}'), ('{"name": "ann"}');
            SET @name = 'ann';
            """;
    private static final String POSTS = """
            CREATE TABLE post (id INT PRIMARY KEY, parent_id INT, score INT,
                FOREIGN KEY (parent_id) REFERENCES post (id) ON DELETE CASCADE);
            INSERT INTO post VALUES (1, NULL, 1), (2, 1, 2), (3, NULL, 3), (4, NULL, 4), (5, NULL, 5);
            """;

    @AutoClose
    private static ServerComparison servers;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException {
        servers = new ServerComparison(directory);
    }

    @Test
    void upsertTriesUniqueKeysInTheOrderOfTheDefinition() throws Exception {
        String script = """
                CREATE TABLE t (id INT PRIMARY KEY, a INT UNIQUE, b INT NOT NULL, v INT);
                INSERT INTO t VALUES (1, 1, 1, 0), (2, 2, 2, 0);
                CREATE UNIQUE INDEX b ON t (b); %s
                INSERT INTO t VALUES (3, 1, 2, 0) ON DUPLICATE KEY UPDATE v = 9;
                SELECT id FROM t WHERE v = 9""";
        assertOnlyMySqlDiffers(script.formatted(""), "[1]", script.formatted("OPTIMIZE TABLE t;"), "[2]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"COUNT(*)", "MIN(kind) IS NOT NULL"})
    void indexedEnumIsComparedWithTextAsText(String item) throws Exception {
        String script = """
                CREATE TABLE seat (id INT PRIMARY KEY, kind ENUM('box', 'aisle') COLLATE utf8mb4_general_ci, KEY (kind));
                INSERT INTO seat VALUES (1, 'box'), (2, 'aisle');
                SELECT %s FROM seat %s WHERE kind = '1'""";
        assertOnlyMySqlDiffers(script.formatted(item, ""), "[1]", script.formatted(item, "IGNORE INDEX (kind)"), "[0]");
    }

    @Test
    void jsonTextOfADerivedTableIgnoresTheCollationOfAnIndex() throws Exception {
        String script =
                CUSTOMERS + "SELECT COUNT(*) FROM (SELECT details FROM customer %s) d WHERE details->>'$.name' = @name";
        assertOnlyMySqlDiffers(script.formatted(""), "[1]", script.formatted("IGNORE INDEX (name)"), "[2]");
    }

    @Test
    void jsonTextOfAnOuterQueryIgnoresTheCollationOfAnIndex() throws Exception {
        String script = CUSTOMERS
                + "SELECT COUNT(*) FROM customer c %s WHERE EXISTS (SELECT 1 FROM customer WHERE c.details->>'$.name' = @name)";
        assertOnlyMySqlDiffers(script.formatted(""), "[1]", script.formatted("IGNORE INDEX (name)"), "[2]");
    }

    @Test
    void jsonTextTakesTheCollationOfItsIndexInEveryConnection() throws Exception {
        String script = CUSTOMERS + "SET NAMES %s; SELECT COUNT(*) FROM customer WHERE details->>'$.name' = @name";
        assertOnlyMySqlDiffers(script.formatted("utf8mb3"), "[2]", script.formatted("utf8mb4"), "[1]");
    }

    @Test
    void sortedDeletionContinuesAfterACascadedRow() throws Exception {
        String script = POSTS + "DELETE FROM post %s; SELECT id FROM post ORDER BY id";
        assertOnlyMySqlDiffers(script.formatted("ORDER BY score"), "[3, 4, 5]", script.formatted(""), "[]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id", "(SELECT id)"})
    void sortedDeletionReachesItsLimitAfterACascadedRow(String equivalentOrder) throws Exception {
        String script = POSTS + "DELETE FROM post ORDER BY %s LIMIT 3; SELECT id FROM post ORDER BY id";
        assertOnlyMySqlDiffers(script.formatted("score"), "[3, 4, 5]", script.formatted(equivalentOrder), "[5]");
    }

    @Test
    void joinComparesAnIdWithTextExactly() throws Exception {
        String script = """
                CREATE TABLE ticket (id BIGINT PRIMARY KEY);
                CREATE TABLE refund (ticket_id VARCHAR(30));
                INSERT INTO ticket VALUES (1500000000000000001), (1500000000000000002), (1500000000000000003), (7);
                INSERT INTO refund VALUES ('1500000000000000002');
                SELECT COUNT(*) FROM refund JOIN ticket %s ON id = ticket_id""";
        assertOnlyMySqlDiffers(script.formatted("IGNORE INDEX (PRIMARY)"), "[3]", script.formatted(""), "[1]");
    }

    /** BlipDB must give {@code expected} for both scripts, and MySQL only for {@code equivalentScript}. */
    private static void assertOnlyMySqlDiffers(
            String script, String mysqlResult, String equivalentScript, String expected) throws SQLException {
        assertThat(servers.executeOnMySql(script)).isEqualTo(mysqlResult);
        assertThat(servers.executeOnMySql(equivalentScript)).isEqualTo(expected);
        assertThat(servers.executeOnNode(script)).isEqualTo(expected);
        assertThat(servers.executeOnNode(equivalentScript)).isEqualTo(expected);
    }
}
