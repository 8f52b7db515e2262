package io.blipdb.sql.session;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.blipdb.replication.MemoryPool;
import io.blipdb.sql.binder.ExpressionTemplates;
import io.blipdb.sql.executor.MemoryAccount;
import io.blipdb.sql.parser.AggregateParser;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import io.blipdb.sql.testing.TestResult;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Statements that would take minutes or gigabytes end with an error at their limits. */
class StatementCostTest {
    private static final int TIMEOUT = 3024;
    private static final int OUT_OF_MEMORY = 1038;
    private static final int INTERNAL_ERROR = 1105;
    private static final int MEMORY_BUDGET_BYTES = 64 << 20;
    private static final int NESTING_DEPTH = 45;
    private static final String ALIAS_CHAIN = "SELECT id c0, "
            + joinItems(50, level -> "(SELECT c%d - c%d) c%d".formatted(level, level, level + 1)) + " FROM seats";

    /** Each sort key is compared with each select item. */
    private static final String LONG_PLANNING = "SELECT DISTINCT " + joinItems(4000, index -> "id + " + index)
            + " FROM seats ORDER BY " + joinItems(50_000, _ -> "id + 3999");

    private final TestDatabase database = new TestDatabase();
    private final TestConnection root = database.connect();
    private final MemoryAccount otherStatements = new MemoryAccount();
    private TestConnection app;

    @BeforeEach
    void createAccount() {
        root.execute(
                "CREATE TABLE seats (id INT PRIMARY KEY, body LONGTEXT); INSERT INTO seats VALUES (1, 'a'), (2, 'b');"
                        + " CREATE USER app WITH MAX_STATEMENT_TIME 0.2; GRANT ALL ON test.* TO app");
        app = database.connect("app", "", "test");
    }

    @AfterEach
    void releaseMemory() {
        otherStatements.reset();
        database.close();
    }

    static Stream<Named<String>> listEndlessStatements() {
        String nearMatch = "REPEAT('a', 4000000), CONCAT(REPEAT('a', 2000000), 'b')";
        String array = "CAST(CONCAT('[', REPEAT('%s,', 200000), '%s]') AS JSON)";
        return Stream.of(
                Named.of("aliases", ALIAS_CHAIN),
                Named.of(
                        "JSON_OVERLAPS",
                        "SELECT JSON_OVERLAPS(" + array.formatted(1, 1) + ", " + array.formatted(2, 2) + ")"),
                Named.of(
                        "JSON_CONTAINS",
                        "SELECT JSON_CONTAINS(" + array.formatted(1, 2) + ", " + array.formatted(2, 2) + ")"),
                Named.of("REPLACE", "SELECT REPLACE(" + nearMatch + ", '')"),
                Named.of("SUBSTRING_INDEX", "SELECT SUBSTRING_INDEX(" + nearMatch + ", -1)"),
                Named.of("FIND_IN_SET", "SELECT FIND_IN_SET(REPEAT('a', 4000000), REPEAT(',', 4000000))"),
                Named.of("ORDER BY", LONG_PLANNING),
                Named.of(
                        "ROLLUP",
                        "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 900) SELECT 1 FROM n GROUP BY "
                                + joinItems(20_000, _ -> "i") + " WITH ROLLUP LIMIT 100000000, 1"),
                Named.of(
                        "join order",
                        "SELECT 1 FROM " + joinItems(61, table -> "seats t" + table) + " WHERE "
                                + IntStream.range(1, 61)
                                        .boxed()
                                        .flatMap(table -> IntStream.range(0, table)
                                                .mapToObj(other -> "t%d.id = t%d.id + 1".formatted(table, other)))
                                        .collect(joining(" AND "))),
                Named.of(
                        "CHECK", "ALTER TABLE seats " + joinItems(40_000, index -> "ADD CHECK (id <> -" + index + ")")),
                Named.of("index names", "CREATE TABLE t (id INT, " + joinItems(50_000, _ -> "KEY (id)") + ")"),
                Named.of(
                        "temporary table",
                        "CREATE TEMPORARY TABLE t (id INT, " + joinItems(50_000, _ -> "KEY (id)") + ")"));
    }

    @ParameterizedTest
    @MethodSource("listEndlessStatements")
    void timeoutEndsAStatementWithoutAChange(String sql) {
        String definition = root.queryRow("SHOW CREATE TABLE seats");

        assertThat(app.getErrorNumber(sql)).isEqualTo(TIMEOUT);
        assertThat(root.query("SHOW TABLES")).containsExactly("seats");
        assertThat(root.queryRow("SHOW CREATE TABLE seats")).isEqualTo(definition);
    }

    @Test
    void planningEndsAtEveryKindOfTimeout() {
        assertThatThrownBy(() -> app.prepare(LONG_PLANNING)).hasMessageContaining("time exceeded");
        assertThat(root.getErrorNumber(LONG_PLANNING.replace("SELECT", "SELECT /*+ MAX_EXECUTION_TIME(100) */")))
                .isEqualTo(TIMEOUT);
        root.execute("SET max_execution_time = 100");
        assertThat(root.getErrorNumber(LONG_PLANNING)).isEqualTo(TIMEOUT);
    }

    @Test
    void statementsWithoutATimeoutLetOthersRunAndCanBeKilled() {
        List<String> connectionIds = new ArrayList<>();
        List<CompletableFuture<TestResult>> results = new ArrayList<>();
        for (String sql : List.of(ALIAS_CHAIN, LONG_PLANNING, LONG_PLANNING)) {
            TestConnection connection = database.connect();
            connectionIds.add(connection.queryRow("SELECT CONNECTION_ID()"));
            results.add(connection.submit(sql));
        }

        root.execute("CREATE TABLE sales (id INT PRIMARY KEY); INSERT INTO sales SELECT id FROM seats");
        connectionIds.forEach(id -> root.execute("KILL QUERY " + id));

        assertThat(results)
                .allSatisfy(result -> assertThat(result)
                        .failsWithin(Duration.ofMinutes(1))
                        .withThrowableThat()
                        .withMessageContaining("interrupted"));
    }

    @Test
    void sharedOperandsAreVisitedOnce() {
        root.execute("CREATE TABLE chain (c0 DOUBLE, "
                + joinItems(50, level -> "c%d DOUBLE AS (c%d + c%d)".formatted(level + 1, level, level))
                + "); INSERT INTO chain (c0) VALUES (0)");

        assertThat(root.queryRow("SELECT c50 = 0 FROM chain")).isEqualTo("1");
        assertThat(root.queryRow("SELECT " + nestExpression("((%s, 1) < (2, 1))", "1")))
                .isEqualTo("1");
    }

    @Test
    void smallResultsNeedLittleMemory() {
        root.execute("INSERT INTO seats (id) VALUES " + joinItems(50_000, index -> "(" + (index + 3) + ")"));
        limitMemory();

        assertThat(root.queryRow("SELECT JSON_SEARCH(JSON_OBJECT(REPEAT('k', 60000),"
                        + " CAST(CONCAT('[', REPEAT('\"x\",', 20000), '\"x\"]') AS JSON)), 'one', 'y')"))
                .isEqualTo("NULL");
        assertThat(root.queryRow("SELECT LENGTH(GROUP_CONCAT(id ORDER BY id DESC SEPARATOR '" + "-".repeat(100_000)
                        + "')) FROM seats"))
                .isEqualTo("1024");
    }

    /** Each table sees all earlier ones. A copy of them for each would take 2 GB. */
    @Test
    void manyCommonTablesNeedLittleMemory() {
        String sql = "WITH " + joinItems(9000, index -> "t%d AS (SELECT %<d)".formatted(index)) + " SELECT * FROM t7";
        var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long initialBytes = threads.getTotalThreadAllocatedBytes();

        assertThat(root.queryRow(sql)).isEqualTo("7");
        assertThat(threads.getTotalThreadAllocatedBytes() - initialBytes).isLessThan(500L << 20);
    }

    static Stream<String> listOversizedStatements() {
        return Stream.of(
                "UPDATE wide SET " + joinItems(100, index -> "c" + index + " = body"),
                "SELECT copy0 IS NULL FROM wide, JSON_TABLE(JSON_ARRAY(body), '$' COLUMNS ("
                        + joinItems(100, index -> "copy" + index + " LONGBLOB PATH '$[0]'") + ")) item",
                "SELECT " + joinItems(100, _ -> "(SELECT body FROM wide) = ''"),
                "CREATE TRIGGER copy BEFORE UPDATE ON wide FOR EACH ROW SET "
                        + joinItems(40, index -> "NEW.c" + index + " = NEW.body") + "; UPDATE wide SET c99 = ''",
                "CREATE TABLE pairs (a INT, b VARCHAR(9), PRIMARY KEY (a, b)); INSERT INTO pairs VALUES "
                        + joinItems(10_000, index -> "(" + index + ", '')") + "; SELECT MAX(b) FROM pairs WHERE a IN ("
                        + joinItems(100, String::valueOf) + ") AND b > REPEAT('a', 1000000)",
                "ALTER TABLE wide " + joinItems(100, index -> "ADD copy" + index + " LONGTEXT AS (body) STORED"),
                "SELECT COUNT(DISTINCT " + joinItems(100, _ -> "body") + ") FROM wide",
                "SELECT JSON_LENGTH(JSON_ARRAY(" + joinItems(100, _ -> "o")
                        + ")) FROM (SELECT JSON_OBJECT(body, 1) o FROM wide LIMIT 1) d",
                "SELECT LENGTH(REGEXP_REPLACE(body, '.+', REPEAT('$0', 90))) FROM wide",
                "SELECT JSON_SEARCH(JSON_OBJECT(LEFT(body, 60000), CAST(CONCAT('[', REPEAT('1,\"x\",', 5000), '1]') AS JSON)), 'all', 'x') FROM wide");
    }

    @ParameterizedTest
    @MethodSource("listOversizedStatements")
    void copiesOfALargeValueAreCharged(String sql) {
        root.execute("CREATE TABLE wide (id INT PRIMARY KEY, body LONGTEXT, "
                + joinItems(100, index -> "c" + index + " LONGTEXT")
                + "); INSERT INTO wide (id, body) VALUES (1, REPEAT('a', 1000000))");
        limitMemory();

        assertThat(root.getErrorNumber(sql)).isEqualTo(OUT_OF_MEMORY);
        assertThat(root.queryRow("SELECT c0 FROM wide")).isEqualTo("NULL");
    }

    @Test
    void repetitionsOfALargeVariableAreLimited() {
        root.execute("SET @body = REPEAT('a', 1000000); PREPARE lookup FROM 'SELECT BINARY USER() IN ("
                + joinItems(100, _ -> "?") + ")'");

        assertThat(root.getErrorNumber("EXECUTE lookup USING " + joinItems(100, _ -> "@body")))
                .isEqualTo(OUT_OF_MEMORY);
    }

    @Test
    void decodedDocumentsAreCharged() {
        root.execute(
                "CREATE TABLE documents (content JSON); INSERT INTO documents VALUES (CONCAT('[', REPEAT('{},', 1000000), '{}]'))");
        limitMemory();

        assertThat(root.getErrorNumber("SELECT JSON_DEPTH(content) FROM documents"))
                .isEqualTo(OUT_OF_MEMORY);
    }

    @Test
    void copiesOfALongLiteralInAPlanAreCharged() {
        String query = "SELECT LENGTH(_latin1'" + "a".repeat(1_000_000) + "') size";
        String uses = "SELECT " + joinItems(100, _ -> "(SELECT size FROM expanded)");
        root.execute("CREATE VIEW expanded AS " + query.replace("_latin1", ""));
        limitMemory();

        assertThat(root.getErrorNumber(uses)).isEqualTo(1041);
        assertThat(root.getErrorNumber("WITH expanded AS (" + query + ") " + uses))
                .isEqualTo(1041);
    }

    @Test
    void expandingCollationKeysAreCharged() {
        root.execute("UPDATE seats SET body = REPEAT('\u337f', 1000000) WHERE id = 1");
        var otherClients = new MemoryPool(MemoryPool.TOTAL_LIMIT_BYTES);
        long heldBytes = otherClients.getAvailableBytes() - MEMORY_BUDGET_BYTES;
        otherClients.resize(0, heldBytes);
        try {
            assertThatThrownBy(() -> root.execute("SELECT COUNT(DISTINCT body) FROM seats"))
                    .hasMessageContaining("collation key");
        } finally {
            otherClients.resize(heldBytes, 0);
        }
    }

    /** A missing check of the timeout shows as a failure of the test connection, which waits for two minutes. */
    @Test
    void everyOperationEndsWhenItIsNestedInAQueryOrAGeneratedColumn() {
        limitMemory();
        Stream<String> calls = ExpressionTemplates.listFunctionNames().stream()
                .filter(name -> !name.equals("get_lock"))
                .flatMap(name -> Stream.of("(%s)", "(%s, 2)", "(2, %s)", "(%s, 2, 3)", "(%s, '$', 3)")
                        .map(name::concat));
        int successCount = 0;
        for (String template : Stream.concat(calls, ExpressionTemplates.listOperators().stream())
                .toList()) {
            String nested = nestExpression(template, "id");
            int queryError = app.getErrorNumber("SELECT " + nested + " FROM seats");
            assertThat(queryError).as(template).isNotEqualTo(INTERNAL_ERROR);
            if (queryError == 0 || queryError == TIMEOUT || queryError == OUT_OF_MEMORY) {
                int writeError = app.getErrorNumber("CREATE TEMPORARY TABLE nested (id INT, result LONGBLOB AS ("
                        + nested + ") STORED); INSERT INTO nested (id) VALUES (1)");
                assertThat(writeError).as(template).isNotEqualTo(INTERNAL_ERROR);
                successCount += writeError == 0 ? 1 : 0;
                var _ = app.getErrorNumber("DROP TEMPORARY TABLE IF EXISTS nested");
            }
        }
        assertThat(successCount).isGreaterThan(100);
    }

    @Test
    void everyAggregateEndsAtTheLimits() {
        root.execute("INSERT INTO seats (id) VALUES " + joinItems(50_000, index -> "(" + (index + 3) + ")"));
        limitMemory();
        for (String name : AggregateParser.getNames()) {
            String call =
                    name + (name.equals("JSON_OBJECTAGG") ? "(id, " : "(") + "CONCAT(id, REPEAT(' ', 1000000 + id)))";

            assertThat(app.getErrorNumber("SELECT " + call + " FROM seats"))
                    .as(name)
                    .isIn(TIMEOUT, OUT_OF_MEMORY);
        }
    }

    private void limitMemory() {
        otherStatements.reserve(MemoryAccount.STATEMENT_POOL.getAvailableBytes() - MEMORY_BUDGET_BYTES);
    }

    private static String nestExpression(String template, String innermost) {
        String expression = innermost;
        for (int level = 0; level < NESTING_DEPTH; level++) {
            expression = template.formatted(expression, "2");
        }
        return expression;
    }

    private static String joinItems(int count, IntFunction<String> formatter) {
        return IntStream.range(0, count).mapToObj(formatter).collect(joining(", "));
    }
}
