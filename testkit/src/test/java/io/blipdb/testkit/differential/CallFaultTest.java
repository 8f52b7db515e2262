package io.blipdb.testkit.differential;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.blipdb.testkit.differential.KeyFaults.Fault;
import io.blipdb.testkit.differential.ServerComparison.ClientSession;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Forces each {@link Fault} at each statement of generated procedures, which run merged and statement by statement. On MySQL that
 * statement signals the error instead. The responses, the handlers that run, the state of the transaction and the rows must agree.
 */
@Execution(ExecutionMode.SAME_THREAD)
@Timeout(300)
class CallFaultTest {
    private static final List<String> LEVELS = List.of("SERIALIZABLE", "REPEATABLE READ", "READ COMMITTED");
    private static final List<List<String>> STARTS = List.of(
            List.of(),
            List.of("BEGIN"),
            List.of("BEGIN", "UPDATE cell SET v = 50 WHERE id = 'earlier'"),
            List.of("SET autocommit = 0"));
    private static final String ARGUMENT_KEY = "argument";

    /** The failed statement has started a transaction, which a deadlock rolls back. */
    private static final String CREATE_SIGNALLING_PROCEDURE = """
            CREATE PROCEDURE signal_fault() BEGIN
              DO (SELECT COUNT(*) FROM cell);
              IF @fault = 1213 THEN ROLLBACK; SIGNAL SQLSTATE '40001' SET MYSQL_ERRNO = 1213;
              ELSEIF @fault = 1038 THEN SIGNAL SQLSTATE 'HY001' SET MYSQL_ERRNO = 1038;
              ELSE SIGNAL SQLSTATE 'HY000' SET MYSQL_ERRNO = @fault;
              END IF;
            END""";

    /** MySQL can signal no error that skips handlers. */
    private static final Set<Fault> COMPARED_FAULTS = EnumSet.complementOf(EnumSet.of(Fault.FENCE));

    private static final KeyFaults FAULTS = new KeyFaults();
    private static final Multiset<Fault> OCCURRED_FAULTS = EnumMultiset.create(Fault.class);

    @AutoClose
    private static ReferenceServer mysql;

    @AutoClose
    private static EmbeddedServer node;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws Exception {
        mysql = ReferenceServer.start(Files.createDirectory(directory.resolve("mysql")));
        node = new EmbeddedServer(directory, FAULTS::decorateManager);
    }

    @AfterAll
    static void assertEveryFaultHasOccurred() {
        assertThat(OCCURRED_FAULTS.elementSet()).containsAll(COMPARED_FAULTS);
    }

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("blipdb.firstProgramSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("blipdb.programSeedCount", 12));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void faultAtAnyStatementHasTheEffectThatItHasInMySql(long seed) throws SQLException {
        try (var reference = new Variant(
                        mysql.port(),
                        "reference",
                        seed,
                        "IF @site = '%s' THEN CALL signal_fault(); ELSE %s; END IF"::formatted);
                var merged = new Variant(node.getPort(), "merged", seed, (_, sql) -> sql);
                var separate = new Variant(node.getPort(), "separate", seed, (_, sql) -> "DO SLEEP(0); " + sql)) {
            for (String key : merged.generator.listSiteKeys()) {
                for (Fault fault : COMPARED_FAULTS) {
                    String expected = reference.runCall(fault, key);
                    for (Variant variant : List.of(merged, separate)) {
                        assertThat(variant.runCall(fault, key))
                                .as("%s at %s of %s", fault, key, variant)
                                .isEqualTo(expected);
                    }
                }
            }
        }
    }

    /** The session's next node repeats the call, so this one must not go on with it. */
    @ParameterizedTest
    @ValueSource(strings = {"UPDATE cell SET v = 6 WHERE id = 'fenced'", "EXECUTE s"})
    void fencedLockRequestReachesNoHandler(String update) throws SQLException {
        try (Connection connection = openConnection(node.getPort(), "fence")) {
            var session = new ClientSession(connection);
            session.executeScript(
                    "DROP TABLE IF EXISTS cell; DROP PROCEDURE IF EXISTS p; " + CallGenerator.CREATE_TABLE);
            session.executeStatement("PREPARE s FROM 'UPDATE cell SET v = 6 WHERE id = \"fenced\"'");
            session.executeStatement(
                    "CREATE PROCEDURE p() BEGIN DECLARE EXIT HANDLER FOR SQLEXCEPTION SET @handled = 1; %s; END"
                            .formatted(update));

            FAULTS.startFault(Fault.FENCE, "fenced");
            String response = session.executeScript("CALL p()");

            assertThat(FAULTS.endFault()).isOne();
            assertThat(response).isEqualTo("error 1317");
            assertThat(session.executeStatement("SELECT @handled")).isEqualTo("[null]");
        }
    }

    private static Connection openConnection(int port, String database) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:mysql://127.0.0.1:%d/%s?createDatabaseIfNotExist=true".formatted(port, database), "root", "");
    }

    /** One form of the procedures of a seed, in a database of its own. */
    private static final class Variant implements AutoCloseable {
        private final CallGenerator generator;
        private final ClientSession session;
        private final List<String> start;
        private final String level;
        private final String call;
        private final boolean isReference;

        Variant(int port, String name, long seed, BiFunction<String, String, String> siteDecorator)
                throws SQLException {
            generator = new CallGenerator(seed, siteDecorator);
            session = new ClientSession(openConnection(port, name + seed));
            start = STARTS.get(Math.floorMod(seed, STARTS.size()));
            level = LEVELS.get(Math.floorMod(seed, LEVELS.size()));
            call = seed % 5 < 2 ? "CALL p(increment('" + ARGUMENT_KEY + "'), @b)" : "CALL p(1, @b)";
            isReference = port == mysql.port();
            session.executeStatement("SET SESSION TRANSACTION ISOLATION LEVEL " + level);
            session.executeStatement(CallGenerator.CREATE_TABLE);
            session.executeStatement(CallGenerator.CREATE_FUNCTION);
            session.executeStatement(CREATE_SIGNALLING_PROCEDURE);
            for (String definition : generator.getDefinitions()) {
                session.executeStatement(definition);
            }
        }

        /** Returns all that the client observes. */
        String runCall(Fault fault, String key) throws SQLException {
            session.executeStatement("SET autocommit = 1, @trace = '', @b = 2, @fault = %d, @site = '%s'"
                    .formatted(fault.errorNumber, fault.errorNumber == 0 ? "" : key));
            session.executeStatement(generator.listSiteKeys().stream()
                    .map("('%s', 5)"::formatted)
                    .collect(joining(
                            ", ", "REPLACE INTO cell VALUES ('earlier', 5), ('" + ARGUMENT_KEY + "', 5), ", "")));
            for (String sql : start) {
                session.executeStatement(sql);
            }
            FAULTS.startFault(fault, key);
            String response = describeStatements(call);
            if (isReference && response.contains("error 1412")) {
                // Unlike MySQL, BlipDB tells a client with this error to run its transaction again.
                session.executeStatement("ROLLBACK");
            }
            String state = describeStatements("SELECT @trace, @b", "COMMIT");
            OCCURRED_FAULTS.add(fault, FAULTS.endFault());
            return String.join("\n", response, state, describeStatements("SELECT * FROM cell ORDER BY id"));
        }

        private String describeStatements(String... statements) throws SQLException {
            return new ProgramScript("", List.of(statements)).runStatements(_ -> session);
        }

        @Override
        public String toString() {
            return "%s%n%s, %s, %s".formatted(String.join("\n", generator.getDefinitions()), level, start, call);
        }

        @Override
        public void close() throws SQLException {
            session.connection().close();
        }
    }
}
