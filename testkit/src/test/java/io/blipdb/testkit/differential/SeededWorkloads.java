package io.blipdb.testkit.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.differential.Outcome.Detail;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The scripts, queries and writes that a subclass compares on its two servers. The system properties
 * {@code differential.firstSeed} and {@code differential.seedCount} select the seeds, and
 * {@code differential.lengthPercent} shortens each of them.
 */
abstract class SeededWorkloads {
    private static final List<String> TABLES = List.of("t1", "t2", "t3");
    private static final int LENGTH_PERCENT = Integer.getInteger("differential.lengthPercent", 100);

    /** A subclass connects it before each test. */
    ServerPair servers;

    private String database;
    private String temporaryTable = "none";

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("differential.firstSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("differential.seedCount", 2));
    }

    static List<String> listScripts() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("src/test/resources/differential/scripts"))) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
        }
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
        createSkewedTables("access_paths_" + seed, grammar);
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

    static int scaleCount(int count) {
        return Math.ceilDiv(count * LENGTH_PERCENT, 100);
    }

    void compareReads(Grammar grammar, String template, int statementCount, Detail detail) throws IOException {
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

    Grammar createTables(String topic, long seed, Protocol protocol) throws IOException {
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

    /** {@code grammar} includes {@code access-paths.grammar}. */
    void createSkewedTables(String databaseName, Grammar grammar) {
        createDatabase(databaseName);
        for (String table : List.of("t1", "t2")) {
            servers.compareStatement(
                    grammar.expandTemplate("CREATE TABLE " + table + " <table_definition>"), Detail.TYPES);
            servers.executeOnBlipDbOnly(grammar.expandTemplate(
                    "ALTER TABLE " + table + " ADD <index>, ADD <index>, ADD <index>, ADD <index>, ADD <index>"));
            servers.compareStatement(grammar.expandTemplate("INSERT INTO " + table + " <table_rows>"), Detail.TYPES);
        }
    }

    void createDatabase(String name) {
        database = name;
        for (String sql : List.of("CREATE DATABASE " + name, "USE " + name, "SET time_zone = '+02:00'")) {
            servers.compareStatement(sql, Detail.TYPES);
        }
    }

    void assertNoDifference() throws IOException {
        servers.assertNoDifference(Path.of("target", "differential", getClass().getSimpleName(), database + ".sql"));
    }
}
