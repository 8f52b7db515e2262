package io.blipdb.testkit.differential;

import static io.blipdb.testkit.differential.AlterTableGenerator.INDEX_FILTER;
import static io.blipdb.testkit.differential.AlterTableGenerator.TABLE_FILTER;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.testkit.differential.Outcome.Detail;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares random ALTER TABLE statements of several clauses with MySQL 8.4, on filled tables: their success, the rows,
 * the definitions, lookups through each index, and later writes. It takes the seeds of {@link DifferentialTest}.
 */
class AlterTableDifferentialTest {
    private static final int TABLE_COUNT = 12;
    private static final int ALTERATIONS_PER_TABLE = 12;
    private static final int WRITES_PER_ALTERATION = 3;
    private static final Set<Integer> MYSQL_LIMIT_CODES =
            Set.of(1146, 1170, 1215, 1553, 1832, 1833, 1846, 3106, 3522, 6125);

    /** The errors that docs/compatibility.md lists for statements that MySQL accepts, with a pattern for each. */
    private static final Map<Integer, String> TOLERATED_REFUSALS = Map.of(
            1067,
            ".* SET DEFAULT .*",
            1089,
            ".* ADD .*",
            1176,
            ".*(?=.*ALTER INDEX)(?=.*RENAME INDEX).*",
            3104,
            ".* AS .*",
            3837,
            ".* (RENAME COLUMN|CHANGE) .*");

    private static final List<String> DEFINITION_QUERIES = List.of(
            // MySQL cuts a BINARY default at its padding, and can shrink a TEXT type that is declared beside CONVERT
            // TO.
            "SELECT column_name, IF(data_type LIKE '%text', 'text', column_type), is_nullable, collation_name, extra,"
                    + " IF(extra LIKE 'DEFAULT_GENERATED%' OR data_type = 'binary', NULL, column_default)"
                    + " FROM information_schema.columns" + TABLE_FILTER + " ORDER BY ordinal_position",
            "SELECT index_name, non_unique, seq_in_index, column_name, sub_part, collation, is_visible"
                    + " FROM information_schema.statistics" + INDEX_FILTER,
            "SELECT constraint_name, constraint_type, enforced FROM information_schema.table_constraints"
                    + TABLE_FILTER,
            "SELECT constraint_name, table_name, column_name, referenced_table_name, referenced_column_name"
                    + " FROM information_schema.key_column_usage"
                    + " WHERE table_schema = DATABASE() AND referenced_table_name IS NOT NULL",
            "SELECT table_collation FROM information_schema.tables" + TABLE_FILTER,
            "CHECK TABLE t");

    private static ReferenceServer mysql;
    private static LocalCluster cluster;

    private int alterationCount;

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
        return DifferentialTest.listSeeds();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void alterationsLeaveTheSameRowsAndDefinitions(long seed) throws IOException, SQLException {
        String database = "alterations_" + seed;
        try (ServerPair servers = new ServerPair(
                mysql.port(), cluster.getNodes().getFirst().getMember().ports().sql(), cluster.readRootPassword())) {
            servers.compareStatement("CREATE DATABASE " + database, Detail.TYPES);
            servers.compareStatement("USE " + database, Detail.TYPES);
            AlterTableGenerator generator = new AlterTableGenerator(servers, seed);
            for (int i = 0; i < TABLE_COUNT; i++) {
                alterNewTable(servers, generator);
            }
            servers.compareStatement("DROP DATABASE " + database, Detail.TYPES);
            servers.assertNoDifference(Path.of("target", "differential", database + ".sql"));
        }
        assertThat(alterationCount).as("successful alterations").isGreaterThan(TABLE_COUNT);
    }

    /** Stops at the first difference, which all later statements would repeat. */
    private void alterNewTable(ServerPair servers, AlterTableGenerator generator) throws SQLException {
        for (String sql : generator.generateSetup()) {
            if (!compareDefinition(servers, sql)) {
                return;
            }
        }
        generator.loadNames();
        for (int i = 0; i < ALTERATIONS_PER_TABLE; i++) {
            int errorCount = servers.getErrorCount();
            if (!compareDefinition(servers, generator.generateAlter())) {
                return;
            }
            if (servers.getErrorCount() == errorCount) {
                alterationCount++;
                generator.loadNames();
                if (!compareStatements(servers, listProbes(servers, generator))) {
                    return;
                }
            }
        }
    }

    private static boolean compareDefinition(ServerPair servers, String sql) {
        return servers.compareSuccess(sql, errorCode -> isLimitOfMySql(errorCode, sql), getToleratedErrorCodes(sql));
    }

    /** Returns whether MySQL's refusal is among those that docs/compatibility.md lists as accepted by BlipDB. */
    private static boolean isLimitOfMySql(int errorCode, String alter) {
        return MYSQL_LIMIT_CODES.contains(errorCode) || (errorCode == 1054 && alter.matches(".*ALTER \\w+ SET .*"));
    }

    private static Set<Integer> getToleratedErrorCodes(String sql) {
        return Maps.filterValues(TOLERATED_REFUSALS, sql::matches).keySet();
    }

    private static List<String> listProbes(ServerPair servers, AlterTableGenerator generator) throws SQLException {
        String selection = "SELECT " + String.join(", ", generator.getColumns()) + " FROM t";
        List<String> statements = new ArrayList<>(DEFINITION_QUERIES);
        statements.add(selection);
        for (String indexedValue : servers.listReferenceValues(
                "SELECT CONCAT(' FORCE INDEX (', index_name, ') WHERE ', IFNULL(column_name, expression))"
                        + " FROM information_schema.statistics" + INDEX_FILTER
                        + " AND seq_in_index = 1 AND is_visible = 'YES' AND index_name <> 'PRIMARY' ORDER BY 1")) {
            String values = indexedValue.contains("+") ? "2, 3, 5, 8" : "'1', '2', '4', '7'";
            statements.add(selection + indexedValue + " IN (" + values + ")");
        }
        for (int i = 0; i < WRITES_PER_ALTERATION; i++) {
            statements.add(generator.generateWrite());
        }
        statements.addAll(List.of(selection, "SELECT * FROM child", "SELECT * FROM parent"));
        return statements;
    }

    /** Skips a write that MySQL refuses with 1048, as it does for a functional index on a column that was NOT NULL. */
    private static boolean compareStatements(ServerPair servers, List<String> statements) {
        return statements.stream()
                .allMatch(sql -> servers.compareSuccess(sql, errorCode -> errorCode == 1048, Set.of()));
    }
}
