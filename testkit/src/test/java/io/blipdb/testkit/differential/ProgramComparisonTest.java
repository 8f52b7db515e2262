package io.blipdb.testkit.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares with MySQL what written and generated stored programs return, change and raise. */
@Execution(ExecutionMode.SAME_THREAD)
@Timeout(300)
class ProgramComparisonTest {
    private static final String OPTIONS = "jdbcCompliantTruncation=false&useAffectedRows=true";

    private static final int DEFAULT_SEED_COUNT = 60;

    /** One entry for each generated write of the default seeds that has a form which docs/stored-programs.md lists as refused. */
    private static final List<Integer> SEEDS_OF_REFUSED_WRITES = List.of(
            4, 6, 8, 8, 14, 15, 17, 20, 20, 21, 21, 25, 27, 29, 31, 34, 35, 35, 36, 37, 39, 40, 44, 45, 51, 52, 53, 54,
            55);

    @AutoClose
    private static ServerComparison servers;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws Exception {
        servers = new ServerComparison(directory);
    }

    static List<ProgramScript> readScripts() throws IOException {
        List<ProgramScript> scripts = new ArrayList<>();
        for (String subject :
                List.of("language", "triggers", "privileges", "interactions", "evaluation-order", "corner-cases")) {
            scripts.addAll(ProgramScript.readCases("program-" + subject + ".sql"));
        }
        return scripts;
    }

    static List<ProgramScript> readRefusals() throws IOException {
        return ProgramScript.readCases("program-refusals.sql");
    }

    static Stream<ProgramScript> generateScripts() {
        return getSeeds().mapToObj(ProgramGenerator::generateScript);
    }

    static LongStream getSeeds() {
        long firstSeed = Long.getLong("blipdb.firstProgramSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("blipdb.programSeedCount", DEFAULT_SEED_COUNT));
    }

    @ParameterizedTest
    @MethodSource("readScripts")
    void writtenProgramsBehaveAsInMySql(ProgramScript script) throws Exception {
        assertThat(compareScript(script)).as(script.name()).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("generateScripts")
    void generatedProgramsBehaveAsInMySql(ProgramScript script) throws Exception {
        // Later differences follow from the first.
        assertThat(compareScript(script).stream().limit(1))
                .as(() -> script + "\n" + String.join(";\n", script.statements()))
                .isEmpty();
    }

    /** MySQL does not get the statements that the node has refused, so those must have changed nothing. */
    @ParameterizedTest
    @MethodSource("getSeeds")
    void generatedWritesBehaveAsInMySqlOrAreRefused(long seed) throws Exception {
        ProgramScript script = ProgramWriteGenerator.generateScript(seed);
        String transcript = servers.runOnNode(OPTIONS, script::runStatements);
        ProgramScript accepted = script.removeRefusedStatements(transcript);
        if (seed <= DEFAULT_SEED_COUNT) {
            assertThat(script.statements().size() - accepted.statements().size())
                    .as("the refusals in %s", transcript)
                    .isEqualTo(Collections.frequency(SEEDS_OF_REFUSED_WRITES, Math.toIntExact(seed)));
        }
        String acceptedTranscript = transcript.replaceAll("error 1235 .*\n", "");
        assertThat(
                        accepted
                                .listDifferences(
                                        servers.runOnMySql(OPTIONS, accepted::runStatements), acceptedTranscript)
                                .stream()
                                .limit(1))
                .as(() -> script + "\n" + String.join(";\n", script.statements()))
                .isEmpty();
    }

    /** The statement before the last is refused, and the last one returns what it would without that. */
    @ParameterizedTest
    @MethodSource("readRefusals")
    void refusalChangesNothing(ProgramScript script) throws Exception {
        String transcript = servers.runOnNode(OPTIONS, script::runStatements);
        List<String> lines = transcript.lines().toList();
        assertThat(lines.get(lines.size() - 2)).startsWith("error 1235");
        assertThat(servers.runOnMySql(OPTIONS, script.removeRefusedStatements(transcript)::runStatements))
                .endsWith("\n" + lines.getLast());
    }

    private static List<String> compareScript(ProgramScript script) throws SQLException {
        return script.listDifferences(
                servers.runOnMySql(OPTIONS, script::runStatements), servers.runOnNode(OPTIONS, script::runStatements));
    }
}
