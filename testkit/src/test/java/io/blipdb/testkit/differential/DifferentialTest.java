package io.blipdb.testkit.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.testkit.differential.Outcome.Detail;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares BlipDB with MySQL 8.4 on generated schemas, data and statements. */
class DifferentialTest extends SeededWorkloads {

    private static final int EXPRESSIONS_PER_QUERY = 16;

    private static ReferenceServer mysql;
    private static LocalCluster cluster;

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

    @BeforeEach
    void openConnections() throws IOException, SQLException {
        servers = new ServerPair(
                mysql.port(), cluster.getNodes().getFirst().getMember().ports().sql(), cluster.readRootPassword());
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
}
