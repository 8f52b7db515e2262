package io.blipdb.testkit.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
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

    @AutoClose
    private static ServerComparison servers;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws Exception {
        servers = new ServerComparison(directory);
    }

    static List<ProgramScript> readScripts() throws IOException {
        List<ProgramScript> scripts = new ArrayList<>();
        for (String subject : List.of("language", "triggers", "privileges", "interactions")) {
            scripts.addAll(ProgramScript.readCases("program-" + subject + ".sql"));
        }
        return scripts;
    }

    static List<ProgramScript> readKnownIssues() throws IOException {
        List<ProgramScript> scripts = new ArrayList<>(ProgramScript.readCases("program-known-issues.sql"));
        // An EXIT handler leaves a block with an open cursor.
        scripts.add(ProgramGenerator.generateScript(222));
        return scripts;
    }

    static Stream<ProgramScript> generateScripts() {
        long firstSeed = Long.getLong("blipdb.firstProgramSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("blipdb.programSeedCount", 60))
                .mapToObj(ProgramGenerator::generateScript);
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

    @ParameterizedTest
    @MethodSource("readKnownIssues")
    @ExpectedFailure(issue = "program_differs_from_mysql", message = "MySQL: .*BlipDB: ")
    void cornerCasesBehaveAsInMySql(ProgramScript script) throws Exception {
        assertThat(compareScript(script)).as(script.name()).isEmpty();
    }

    private static List<String> compareScript(ProgramScript script) throws SQLException {
        return script.listDifferences(
                servers.runOnMySql(OPTIONS, script::runStatements), servers.runOnNode(OPTIONS, script::runStatements));
    }
}
