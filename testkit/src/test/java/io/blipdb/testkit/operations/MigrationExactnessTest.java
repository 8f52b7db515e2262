package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeScript;
import static io.blipdb.testkit.operations.Operator.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import com.google.common.reflect.Reflection;
import io.blipdb.server.migration.Connector;
import io.blipdb.server.migration.DatabaseComparison;
import io.blipdb.server.migration.DatabaseCopy;
import io.blipdb.server.migration.Finding;
import io.blipdb.server.migration.MigrationCheck;
import io.blipdb.testkit.operations.DefinitionCorpus.Scenario;
import io.blipdb.testkit.operations.SourceServer.Product;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLNonTransientConnectionException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A copy gives the source's results, or names what differs. */
class MigrationExactnessTest {
    private static final String UNUSUAL_SETTINGS = """
            SET GLOBAL sql_select_limit = 2, GLOBAL max_join_size = 3, GLOBAL sql_safe_updates = ON, GLOBAL autocommit = OFF,
                GLOBAL sql_quote_show_create = OFF, GLOBAL sql_notes = OFF,
                GLOBAL time_zone = '-03:30', GLOBAL sql_mode = 'ANSI_QUOTES,NO_BACKSLASH_ESCAPES'""";

    /** BlipDB lacks the additional values. */
    private static final String UNUSUAL_SOURCE_SETTINGS = UNUSUAL_SETTINGS
            + ", GLOBAL completion_type = 'RELEASE', GLOBAL sql_auto_is_null = ON, GLOBAL max_error_count = 0";

    @TempDir
    Path directory;

    private final List<String> findings = new CopyOnWriteArrayList<>();

    @ParameterizedTest
    @EnumSource
    void corpusGivesTheResultsOfTheSourceUnderUnusualSettings(Product product) throws Exception {
        try (var servers = new FollowedSource(product, directory, "Asia/Tokyo");
                Connection source = servers.getSource().openConnection();
                Connection cluster = Operator.openConnection(servers.getNode())) {
            executeScript(cluster, "STOP REPLICA; RESET REPLICA ALL");
            executeSql(
                    source,
                    product == Product.MYSQL
                            ? "SET GLOBAL show_gipk_in_create_table_and_information_schema = OFF"
                            : "SET GLOBAL max_recursive_iterations = 0");
            // The errors that stop a follower have other texts than findings.
            List<Scenario> scenarios =
                    new ArrayList<>(DefinitionCorpus.readScenarios("definition-corpus.txt", "from-" + product));
            scenarios.removeIf(scenario -> !scenario.expectedError().isEmpty());
            scenarios.addAll(DefinitionCorpus.readScenarios("copy-corpus.txt", "copy-" + product));
            DefinitionCorpus.compareScenarios(
                    scenarios,
                    servers.getSource()::openConnection,
                    () -> Operator.openConnection(servers.getNode()),
                    () -> {
                        List<String> databases = new ArrayList<>(executeSql(source, "SHOW DATABASES LIKE 'shop%'"));
                        databases.removeAll(executeSql(cluster, "SHOW DATABASES"));
                        executeSql(source, UNUSUAL_SOURCE_SETTINGS);
                        executeSql(cluster, UNUSUAL_SETTINGS);
                        try {
                            return copyAndVerify(servers, databases);
                        } finally {
                            executeSql(source, formatReset(UNUSUAL_SOURCE_SETTINGS));
                            executeSql(cluster, formatReset(UNUSUAL_SETTINGS));
                        }
                    });
        }
    }

    @Test
    void copyIsRefusedIfTheFollowerWouldSkipTransactions() throws Exception {
        try (var servers = new FollowedSource(Product.MARIADB, directory, "UTC");
                Connection cluster = Operator.openConnection(servers.getNode())) {
            SourceServer source = servers.getSource();
            String changeSource =
                    "CHANGE REPLICATION SOURCE TO SOURCE_HOST = 'localhost', SOURCE_PORT = %d, SOURCE_PASSWORD = ''";
            executeSql(cluster, "STOP REPLICA");
            source.executeSql("CREATE DATABASE tickets; CREATE DATABASE billing; CREATE DATABASE venues");

            executeSql(cluster, changeSource.formatted(source.getPort() + 1));
            assertThatThrownBy(() -> copyDatabase(servers, "tickets"))
                    .hasMessageContainingAll("may not be that of --source", "nothing was copied");

            executeSql(cluster, changeSource.formatted(source.getPort()));
            assertThat(copyDatabase(servers, "tickets")).contains("START REPLICA continues");
            assertThat(copyDatabase(servers, "venues")).contains("START REPLICA continues");
            List<String> position = source.readLogEnd();

            source.executeSql("CREATE TABLE tickets.booking (id INT)");
            assertThatThrownBy(() -> copyDatabase(servers, "billing"))
                    .hasMessageContainingAll("[tickets, venues] from another position", "nothing was copied");
            assertThat(SourceServer.readReplicaStatus(cluster)).containsEntry("Exec_Source_Log_Pos", position.get(1));

            executeSql(cluster, "RESET REPLICA ALL");
            assertThat(copyDatabase(servers, "billing"))
                    .contains("cannot follow")
                    .doesNotContain("SOURCE_LOG_POS");
        }
    }

    @Test
    void copyOutlastsTheLossOfEachConnectionButThatOfACommit() throws Exception {
        try (var servers = new FollowedSource(Product.MARIADB, directory, "UTC");
                Connection cluster = Operator.openConnection(servers.getNode())) {
            executeScript(cluster, "STOP REPLICA; RESET REPLICA ALL");
            servers.getSource().executeSql("""
                    CREATE DATABASE shop COLLATE utf8mb4_bin; USE shop;
                    CREATE TABLE scan (gate INT); INSERT INTO scan VALUES (1), (1);
                    CREATE SEQUENCE number NOCACHE; DO NEXTVAL(number);
                    CREATE FUNCTION is_sold(state CHAR(9)) RETURNS BOOL DETERMINISTIC RETURN state = 'sold';
                    ALTER DATABASE shop COLLATE utf8mb4_general_ci;
                    CREATE TRIGGER shift BEFORE INSERT ON scan FOR EACH ROW SET NEW.gate = 2;
                    CREATE DATABASE billing; CREATE TABLE billing.invoice AS SELECT 1 AS id""");
            Set<String> lostStatements = ConcurrentHashMap.newKeySet();

            createCopy(
                            servers,
                            createLossyConnector(
                                    servers,
                                    sql -> sql.matches("(?s)(CREATE|ALTER|INSERT|UPDATE|SELECT .* FROM `shop).*")
                                            && lostStatements.add(sql)))
                    .copyDatabases(List.of("shop"), _ -> {});

            assertThat(findings).isEmpty();
            assertThat(lostStatements).hasSizeGreaterThan(9);
            cluster.setCatalog("shop");
            assertThat(executeSql(
                            cluster,
                            "SELECT SUM(gate), NEXTVAL(shop.number), is_sold('SOLD'), @@collation_database FROM scan"))
                    .containsExactly("2", "2", "0", "utf8mb4_general_ci");
            assertThatThrownBy(() -> createCopy(servers, createLossyConnector(servers, "COMMIT"::equals))
                            .copyDatabases(List.of("billing"), _ -> {}))
                    .hasMessageContainingAll("the copy is incomplete", "COMMIT failed");
            assertThat(executeSql(cluster, "SELECT id FROM billing.invoice")).containsExactly("1");
        }
    }

    @Test
    void verifyComparesColumnsWhoseTypesDiffer() throws Exception {
        try (var servers = new FollowedSource(Product.MARIADB, directory, "UTC");
                Connection cluster = Operator.openConnection(servers.getNode())) {
            executeScript(cluster, "STOP REPLICA; RESET REPLICA ALL");
            String script = """
                    CREATE DATABASE shop; USE shop;
                    CREATE TABLE equal_rows (details JSON, name VARCHAR(9) CHARSET %1$s, id %2$s);
                    INSERT INTO equal_rows VALUES ('[1]', 'Müller', 7), (NULL, NULL, NULL);
                    CREATE TABLE other_document (details JSON); INSERT INTO other_document VALUES ('%3$s');
                    CREATE TABLE other_bytes (name VARCHAR(9) CHARSET %4$s); INSERT INTO other_bytes VALUES (%5$s)""";
            servers.getSource().executeSql(script.formatted("latin1", "INT", "[1]", "ascii", "X'FC'"));
            executeScript(cluster, script.formatted("utf8mb4", "VARCHAR(9)", "[2]", "utf8mb4", "'?'"));

            verifyDatabases(servers, List.of("shop"));

            assertThat(findings)
                    .map(finding -> finding.substring(0, finding.indexOf(':')))
                    .containsExactly("table `shop`.`other_bytes`", "table `shop`.`other_document`");
        }
    }

    @ParameterizedTest
    @EnumSource
    void checkReadsEveryTypeAndNamesWhatWouldDiffer(Product product) throws Exception {
        try (var source = new SourceServer(product, directory)) {
            source.executeSql("""
                    CREATE DATABASE shop; USE shop;
                    CREATE TABLE venue (id INT PRIMARY KEY, location POINT, details JSON, ratio FLOAT DEFAULT 1.2345678);
                    INSERT INTO venue VALUES (1, POINT(6.9, 50.9), JSON_OBJECT('price', 19.90, 'on', DATE '2026-01-02'), DEFAULT);
                    CREATE PROCEDURE report() SELECT NVL2(1, 2, 3);
                    CREATE DEFINER = absent@localhost VIEW price AS SELECT 1""");
            source.executeSql(
                    product == Product.MYSQL
                            ? "CREATE TABLE shop.buyer AS SELECT JSON_ARRAY(X'FF') AS name"
                            : "CREATE TABLE shop.buyer (name VARCHAR(9) CHARSET ascii); INSERT INTO shop.buyer VALUES (X'4DFC')");
            source.executeSql(UNUSUAL_SOURCE_SETTINGS);

            long rowCount = new MigrationCheck(createSourceConnector(source), this::addFinding)
                    .checkSource(List.of("shop"), Long.MAX_VALUE, 1);

            assertThat(rowCount).isEqualTo(2);
            assertThat(findings)
                    .filteredOn(finding -> finding.contains("`shop`."))
                    .satisfiesExactly(
                            finding -> assertThat(finding).contains("`report`", "NVL2"),
                            finding -> assertThat(finding).contains("`price`", "absent"),
                            finding -> assertThat(finding).contains("`buyer`", "other bytes or types"));
        }
    }

    @Test
    void followerSkipsOnlyOutdatedRefillsOfSequences() throws Exception {
        try (var servers = new FollowedSource(Product.MARIADB, directory, "UTC");
                Connection slow = servers.getSource().openConnection();
                Connection fast = servers.getSource().openConnection();
                var executor = Executors.newSingleThreadExecutor()) {
            executeScript(fast, "CREATE DATABASE shop; USE shop");
            for (String options :
                    List.of("NOCACHE", "CACHE 3", "INCREMENT BY -2 CACHE 2", "MAXVALUE 5 START WITH 4 NOCACHE CYCLE")) {
                executeScript(
                        fast,
                        "DROP SEQUENCE IF EXISTS number; CREATE SEQUENCE number %s; DO GET_LOCK('gate', 0)"
                                .formatted(options));
                Future<List<String>> refill = executor.submit(() ->
                        executeSql(slow, "SELECT NEXTVAL(shop.number), GET_LOCK('gate', 60), RELEASE_LOCK('gate')"));
                Operator.waitUntil(
                        "the first refill waits",
                        () -> executeSql(fast, "SHOW PROCESSLIST").contains("User lock"));
                executeScript(fast, "DO NEXTVAL(number); ".repeat(7) + "DO RELEASE_LOCK('gate')");
                assertThat(refill.get()).endsWith("1", "1");
                assertEqualSequence(servers, fast);
            }

            executeSql(fast, "INSERT INTO number VALUES (2, 1, 5, 4, 1, 0, 1, 0)");
            assertEqualSequence(servers, fast);
        }
    }

    private static void assertEqualSequence(FollowedSource servers, Connection source) throws Exception {
        String query = "SELECT next_not_cached_value, cycle_count FROM shop.number";
        assertThat(servers.waitForPosition(servers.getSource().readLogEnd())).isEmpty();
        assertThat(executeSql(servers.getNode(), query)).isEqualTo(executeSql(source, query));
    }

    /** A definer must exist before its program, and a table before its grants. */
    @Test
    void guideCreatesAccountsBeforeTheCopyAndGrantsAfterIt() throws Exception {
        assertThat(Files.readString(Operator.HOME.resolve("docs/migrating-from-galera.md")))
                .containsOnlyOnce("SHOW GRANTS")
                .containsSubsequence("SHOW CREATE USER", "migrate copy --source", "SHOW GRANTS");
    }

    private static String formatReset(String assignments) {
        return assignments.replaceAll("= ('[^']*'|\\w+)", "= DEFAULT");
    }

    /** Returns the findings of the copy, whose differing tables {@code migrate verify} must also report. */
    private String copyAndVerify(FollowedSource servers, List<String> databases) {
        findings.clear();
        try {
            createCopy(servers, createTargetConnector(servers)).copyDatabases(databases, _ -> {});
            List<String> copyFindings = List.copyOf(findings);
            findings.clear();
            verifyDatabases(servers, databases);
            assertThat(findings)
                    .isEqualTo(copyFindings.stream()
                            .filter(finding -> finding.contains("rows on the source"))
                            .toList());
            return String.join("\n", copyFindings);
        } catch (SQLException error) {
            return "stopped: " + error.getMessage();
        }
    }

    private void verifyDatabases(FollowedSource servers, List<String> databases) throws SQLException {
        new DatabaseComparison(
                        createSourceConnector(servers.getSource()), createTargetConnector(servers), 2, this::addFinding)
                .compareDatabases(databases, _ -> {});
    }

    private String copyDatabase(FollowedSource servers, String database) throws SQLException {
        return createCopy(servers, createTargetConnector(servers))
                .copyDatabases(List.of(database), _ -> {})
                .followingAdvice();
    }

    private DatabaseCopy createCopy(FollowedSource servers, Connector target) {
        SourceServer source = servers.getSource();
        return new DatabaseCopy(
                createSourceConnector(source),
                HostAndPort.fromParts("127.0.0.1", source.getPort()),
                target,
                2,
                this::addFinding);
    }

    private void addFinding(Finding finding) {
        findings.add(finding.subject() + ": " + finding.message());
    }

    private static Connector createSourceConnector(SourceServer source) {
        return () -> DriverManager.getConnection("jdbc:mariadb://127.0.0.1:" + source.getPort() + "/", "root", "");
    }

    private static Connector createTargetConnector(FollowedSource servers) {
        return () -> DriverManager.getConnection(
                "jdbc:mariadb://" + servers.getNode().getMember().getSqlAddress(), "root", Operator.ROOT_PASSWORD);
    }

    /** Its connections close after the cluster has executed a statement that matches {@code isLost}, and lose the response. */
    private static Connector createLossyConnector(FollowedSource servers, Predicate<String> isLost) {
        return () -> {
            Connection connection = createTargetConnector(servers).openConnection();
            return Reflection.newProxy(Connection.class, (_, factory, factoryArguments) -> {
                Object product = invokeMethod(connection, factory, factoryArguments);
                if (!(product instanceof Statement statement)) {
                    return product;
                }
                return Reflection.newProxy(factory.getReturnType(), (_, method, arguments) -> {
                    Object result = invokeMethod(statement, method, arguments);
                    if (method.getName().startsWith("execute")
                            && isLost.test((String)
                                    (statement instanceof PreparedStatement ? factoryArguments : arguments)[0])) {
                        connection.close();
                        throw new SQLNonTransientConnectionException("the connection was lost", "08000");
                    }
                    return result;
                });
            });
        };
    }

    private static @Nullable Object invokeMethod(Object target, Method method, Object @Nullable [] arguments)
            throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException error) {
            throw error.getCause();
        }
    }
}
