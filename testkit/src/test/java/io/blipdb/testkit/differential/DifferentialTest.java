package io.blipdb.testkit.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.testkit.differential.Outcome.Detail;
import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares BlipDB with MySQL 8.4 on generated schemas, data and statements. The system properties
 * {@code differential.firstSeed} and {@code differential.seedCount} select the seeds, and
 * {@code differential.lengthPercent} shortens each of them.
 */
class DifferentialTest {
    private static final List<String> TABLES = List.of("t1", "t2", "t3");

    private static final int EXPRESSIONS_PER_QUERY = 16;
    private static final int LENGTH_PERCENT = Integer.getInteger("differential.lengthPercent", 100);

    private static ReferenceServer mysql;
    private static LocalCluster cluster;

    private ServerPair servers;
    private String database;
    private String temporaryTable = "none";

    @BeforeAll
    static void startServers(@TempDir Path mysqlDirectory, @TempDir Path clusterDirectory) throws IOException {
        cluster = LocalCluster.create(clusterDirectory, 1);
        mysql = ReferenceServer.start(mysqlDirectory);
        cluster.start();
    }

    @AfterAll
    static void stopServers() throws IOException {
        try (ReferenceServer _ = mysql) {
            cluster.close();
        }
    }

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("differential.firstSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("differential.seedCount", 2));
    }

    static List<String> listScripts() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("src/test/resources/differential/scripts"))) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
        }
    }

    @BeforeEach
    void openConnections() throws IOException, SQLException {
        servers = new ServerPair(
                mysql.port(), cluster.getNodes().getFirst().getMember().ports().sql(), cluster.readRootPassword());
    }

    @AfterEach
    void closeConnections() throws SQLException {
        // Without this, a run of many seeds slows down as the catalog grows.
        servers.compareStatement("DROP DATABASE " + database, Detail.TYPES);
        servers.close();
    }

    @ParameterizedTest
    @MethodSource("listScripts")
    void scriptedStatementsHaveTheSameOutcomes(String fileName) throws IOException {
        createDatabase("script_" + fileName.replace(".sql", "").replace('-', '_'));
        Grammar.readLines("scripts/" + fileName).forEach(sql -> servers.compareStatement(sql, Detail.TYPE_FAMILIES));
        assertNoDifference();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void assignmentsStoreTheSameValuesWithTheSameWarnings(long seed) throws IOException {
        Grammar grammar = new Grammar(seed, "schema.grammar", "assignments.grammar");
        createDatabase("assignments_" + seed);
        for (int tableIndex = 0; tableIndex < scaleCount(25); tableIndex++) {
            String table = "t" + tableIndex;
            String type = grammar.expandTemplate("<any_type>");
            servers.compareStatement("CREATE TABLE " + table + " (id INT PRIMARY KEY, c " + type + ")", Detail.TYPES);
            for (int id = 0; id < 20; id++) {
                if (servers.compareStatement(
                        grammar.expandTemplate("<insert_verb> " + table + " VALUES (" + id + ", <any_value>)"),
                        Detail.TYPES_AND_WARNINGS)) {
                    servers.compareStatement("SELECT c FROM " + table + " WHERE id = " + id, Detail.TYPES);
                }
            }
        }
        assertNoDifference();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void expressionsHaveTheSameValuesAndTypes(long seed) throws IOException {
        compareReads(
                createTables("expressions", seed, Protocol.TEXT),
                "SELECT <expression> FROM <table> a",
                2500,
                Detail.TYPES);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void queriesReturnTheSameRows(long seed) throws IOException {
        compareReads(createTables("queries", seed, Protocol.TEXT), "<query>", 1500, Detail.TYPE_FAMILIES);
    }

    /**
     * The tables are large and skewed enough for the planner to count ranges, skip entries and start with subqueries.
     */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyAccessPathReturnsTheSameRowsAndSeesUncommittedWrites(long seed) throws IOException {
        Grammar grammar = new Grammar(seed, "access-paths.grammar");
        createDatabase("access_paths_" + seed);
        for (String table : List.of("t1", "t2")) {
            servers.compareStatement(
                    grammar.expandTemplate("CREATE TABLE " + table + " <table_definition>"), Detail.TYPES);
            servers.executeOnBlipDbOnly(grammar.expandTemplate(
                    "ALTER TABLE " + table + " ADD <index>, ADD <index>, ADD <index>, ADD <index>, ADD <index>"));
            servers.compareStatement(grammar.expandTemplate("INSERT INTO " + table + " <table_rows>"), Detail.TYPES);
        }
        for (String transactionStatement : List.of("COMMIT", "BEGIN")) {
            for (String template : List.of(transactionStatement, "<write>", "<write>", "<write>", "<write>")) {
                servers.compareStatement(grammar.expandTemplate(template), Detail.TYPES);
            }
            compareReads(grammar, "<query>", 150, Detail.TYPE_FAMILIES);
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void writesLeaveTheSameRows(long seed) throws IOException {
        compareWrites(createTables("writes", seed, Protocol.TEXT), Detail.TYPES);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void preparedQueriesReturnTheSameRows(long seed) throws IOException {
        compareReads(createTables("queries", seed, Protocol.BINARY), "<query>", 700, Detail.TYPE_FAMILIES);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void preparedWritesLeaveTheSameRows(long seed) throws IOException {
        compareWrites(createTables("writes", seed, Protocol.BINARY), Detail.TYPES);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void writesToATemporaryTableLeaveTheSameRows(long seed) throws IOException {
        temporaryTable = "t3";
        compareWrites(createTables("writes", seed, Protocol.TEXT), Detail.TYPES);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void constraintsRejectAndCascadeTheSameWrites(long seed) throws IOException {
        Grammar grammar = new Grammar(seed, "schema.grammar", "filters.grammar", "constraints.grammar");
        createDatabase("constraints_" + seed);
        for (String definition : List.of("t1 <first_definition>", "t2 <second_definition>", "t3 <third_definition>")) {
            servers.compareStatement(grammar.expandTemplate("CREATE TABLE " + definition), Detail.TYPES);
        }
        compareWrites(grammar, Detail.ANY_ALTER_ALGORITHM);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void filesSplitIntoTheSameFields(long seed, @TempDir Path directory) throws IOException {
        Grammar grammar = new Grammar(seed, "files.grammar");
        createDatabase("files_" + seed);
        servers.compareStatement("CREATE TABLE t (a VARCHAR(200), b VARCHAR(200) DEFAULT 'd')", Detail.TYPES);
        for (int i = 0; i < scaleCount(300); i++) {
            String content = grammar.expandTemplate("<file>");
            Path file = Files.write(directory.resolve(content), HexFormat.of().parseHex(content));
            String load = "LOAD DATA LOCAL INFILE '" + file + "' INTO TABLE t " + grammar.expandTemplate("<format>");
            Stream.of("BEGIN", load, "SELECT * FROM t", "ROLLBACK")
                    .forEach(sql -> servers.compareStatement(sql, Detail.TYPES));
        }
        assertNoDifference();
    }

    @Test
    void operatorsAndFunctionsAgreeOnEveryPairOfOperandTypes() throws IOException {
        Grammar grammar = createOperandTable("operands");
        List<String> expressions = new ArrayList<>(grammar.listExpansions("<expression>"));
        expressions.removeAll(Set.copyOf(grammar.listExpansions("<known_difference>")));
        for (List<String> batch : Lists.partition(expressions, EXPRESSIONS_PER_QUERY)) {
            if (!servers.returnSameRows("SELECT " + String.join(", ", batch) + " FROM t ORDER BY id")) {
                batch.forEach(expression ->
                        servers.compareStatement("SELECT " + expression + " FROM t ORDER BY id", Detail.TYPES));
            }
        }
        assertNoDifference();
    }

    @Test
    void indexesSelectTheSameRowsForConstantsOfEveryType() throws IOException {
        Grammar grammar = createOperandTable("indexed_operands");
        grammar.listExpansions("ALTER TABLE t ADD KEY (<indexed_column>)").forEach(servers::executeOnBlipDbOnly);
        grammar.listExpansions("SELECT id FROM t WHERE <filter>")
                .forEach(sql -> servers.compareStatement(sql, Detail.TYPES));
        assertNoDifference();
    }

    @Test
    @ExpectedFailure(issue = "upsert_unique_key_order", message = "(?s)1 differences.*SELECT \\* FROM t")
    void upsertTriesAnAddedUniqueKeyLast() throws IOException {
        compareScript(
                "upsert_key_order",
                "CREATE TABLE t (id INT PRIMARY KEY, a INT UNIQUE, b INT NOT NULL, v INT)",
                "INSERT INTO t VALUES (1, 1, 1, 0), (2, 2, 2, 0)",
                "CREATE UNIQUE INDEX b ON t (b)",
                "INSERT INTO t VALUES (3, 1, 2, 0) ON DUPLICATE KEY UPDATE v = 9",
                "SELECT * FROM t");
    }

    @Test
    @ExpectedFailure(issue = "delete_limit_counts_cascaded_rows", message = "(?s)1 differences.*DELETE FROM t")
    void limitOfADeletionWithASubqueryDoesNotCountCascadedRows() throws IOException {
        compareScript(
                "deletion_limit",
                "CREATE TABLE t (id INT PRIMARY KEY, p INT, FOREIGN KEY (p) REFERENCES t (id) ON DELETE CASCADE)",
                "INSERT INTO t VALUES (1, NULL), (2, 1), (3, NULL), (4, NULL)",
                "CREATE TABLE tag (id INT, FOREIGN KEY (id) REFERENCES t (id) ON DELETE CASCADE)",
                "INSERT INTO tag SELECT id FROM t",
                "DELETE FROM t WHERE id IN (SELECT id + 1 FROM tag) OR id = 1 ORDER BY id LIMIT 2");
    }

    @Test
    void sortedDeletionEndsAtACascadedRow() throws IOException {
        List<String> statements = new ArrayList<>(
                List.of(
                        "CREATE TABLE t (id INT PRIMARY KEY, p INT, v INT, FOREIGN KEY (p) REFERENCES t (id) ON DELETE CASCADE)"));
        for (String selection : List.of(
                "ORDER BY v LIMIT 3",
                "ORDER BY v DESC LIMIT 3",
                "ORDER BY id, v LIMIT 100",
                "WHERE v > 0 ORDER BY id + 1 LIMIT 3",
                "WHERE id IN (SELECT id FROM (SELECT id FROM t LIMIT 9) ids) ORDER BY v LIMIT 3",
                "ORDER BY id LIMIT 3")) {
            statements.addAll(List.of(
                    "INSERT INTO t VALUES (1, NULL, 1), (2, 1, 2), (3, NULL, 3), (4, NULL, 4)",
                    "DELETE FROM t " + selection,
                    "SELECT id FROM t ORDER BY id",
                    "DELETE FROM t"));
        }
        compareScript("limited_deletion", statements.toArray(String[]::new));
    }

    @Test
    void deletionWithAConstantSortKeyPassesACascadedRow() throws IOException {
        List<String> statements = new ArrayList<>(
                List.of(
                        "CREATE TABLE t (id INT PRIMARY KEY, p INT, v INT, FOREIGN KEY (p) REFERENCES t (id) ON DELETE CASCADE)"));
        for (String condition : List.of("v BETWEEN 1 AND 1", "v IN (SELECT 1)", "v = ANY (SELECT 1)")) {
            statements.addAll(List.of(
                    "INSERT INTO t VALUES (1, NULL, 1), (2, 1, 1), (3, NULL, 1), (4, NULL, 2)",
                    "DELETE FROM t WHERE " + condition + " ORDER BY v, id LIMIT 100",
                    "SELECT id FROM t ORDER BY id",
                    "DELETE FROM t"));
        }
        compareScript("constant_sort_key", statements.toArray(String[]::new));
    }

    @Test
    @ExpectedFailure(issue = "sorted_delete_passes_cascaded_row", message = "(?s)1 differences.*DELETE FROM t")
    void sortedDeletionWithoutALimitEndsAtACascadedRow() throws IOException {
        compareScript(
                "sorted_deletion",
                "CREATE TABLE t (id INT PRIMARY KEY, p INT, v INT, FOREIGN KEY (p) REFERENCES t (id) ON DELETE CASCADE)",
                "INSERT INTO t VALUES (1, NULL, 1), (2, 1, 2), (3, NULL, 3), (4, NULL, 4)",
                "DELETE FROM t ORDER BY v");
    }

    private void compareScript(String databaseName, String... statements) throws IOException {
        createDatabase(databaseName);
        Stream.of(statements).forEach(sql -> servers.compareStatement(sql, Detail.TYPES));
        assertNoDifference();
    }

    private Grammar createOperandTable(String databaseName) throws IOException {
        Grammar grammar = new Grammar(0, "operands.grammar");
        createDatabase(databaseName);
        grammar.listExpansions("<setup>").forEach(sql -> servers.compareStatement(sql, Detail.TYPES));
        assertThat(servers.getErrorRate()).isZero();
        return grammar;
    }

    private static int scaleCount(int count) {
        return Math.ceilDiv(count * LENGTH_PERCENT, 100);
    }

    private void compareReads(Grammar grammar, String template, int statementCount, Detail detail) throws IOException {
        for (int i = 0; i < scaleCount(statementCount); i++) {
            servers.compareStatement(grammar.expandTemplate(template), detail);
        }
        assertNoDifference();
        assertThat(servers.getErrorRate()).isLessThan(0.1);
    }

    private void compareWrites(Grammar grammar, Detail detail) throws IOException {
        boolean haveSameRows = true;
        for (int i = 0; i < scaleCount(300) && haveSameRows; i++) {
            String write = grammar.expandTemplate("<write>");
            // MySQL cannot open a temporary table twice in one statement.
            if (write.indexOf(temporaryTable) == write.lastIndexOf(temporaryTable)) {
                servers.compareStatement(write, detail);
            }
            haveSameRows =
                    TABLES.stream().allMatch(table -> servers.compareStatement("SELECT * FROM " + table, Detail.TYPES))
                            && servers.compareStatement(grammar.expandTemplate("<probe>"), Detail.TYPES);
        }
        assertNoDifference();
    }

    private Grammar createTables(String topic, long seed, Protocol protocol) throws IOException {
        Grammar grammar = new Grammar(seed, "schema.grammar", "filters.grammar", topic + ".grammar");
        createDatabase(topic + "_" + protocol + "_" + temporaryTable + "_" + seed);
        for (String table : TABLES) {
            servers.compareStatement(
                    grammar.expandTemplate((table.equals(temporaryTable) ? "CREATE TEMPORARY TABLE " : "CREATE TABLE ")
                            + table + " <table_definition>"),
                    Detail.TYPES);
            for (int id = 1; id <= 20; id++) {
                if (id % 4 == 1) {
                    // MySQL rounds and clamps lookup keys, so only its answers without indexes are a reference.
                    servers.executeOnBlipDbOnly(grammar.expandTemplate("ALTER TABLE " + table + " ADD <index>"));
                }
                servers.compareStatement(
                        grammar.expandTemplate("INSERT IGNORE INTO " + table + " VALUES (" + id + ", <row_values>)"),
                        Detail.TYPES);
            }
            servers.compareStatement("SELECT * FROM " + table, Detail.TYPES);
        }
        assertNoDifference();
        servers.setProtocol(protocol);
        return grammar;
    }

    private void createDatabase(String name) {
        database = name;
        for (String sql : List.of("CREATE DATABASE " + name, "USE " + name, "SET time_zone = '+02:00'")) {
            servers.compareStatement(sql, Detail.TYPES);
        }
    }

    private void assertNoDifference() throws IOException {
        servers.assertNoDifference(Path.of("target", "differential", database + ".sql"));
    }
}
