package io.blipdb.testkit.differential;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares with MySQL what LOAD DATA stores for missing and malformed fields. */
@Execution(ExecutionMode.SAME_THREAD)
@Timeout(300)
class LoadDataComparisonTest {
    @AutoClose
    private static ServerComparison servers;

    @TempDir
    Path inputDirectory;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException {
        servers = new ServerComparison(directory);
    }

    @Test
    void missingEnumFieldIsLoadedAsTheEmptyString() throws Exception {
        compareLoadedValue("ENUM('free', 'sold') NOT NULL", "1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1e3", ":10", "99999999999", "4294965959", "1e", "-:10", "10:10e1"})
    void malformedTimeIsLoadedAsInMySql(String field) throws Exception {
        compareLoadedValue("TIME", "1\t" + field);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "550e8400-e29b-41d4-a716-446655440000",
                "1e3456789012",
                " -1e345678901",
                "1234567e89abcdef",
                "10:20:30.123e1"
            })
    void longTimeWithAnExponentIsLoadedAndInsertedAsInMySql(String field) throws Exception {
        compareLoadedValue("TIME", "1\t" + field);
        servers.assertSameResult("CREATE TABLE seat (hold TIME); INSERT INTO seat VALUES ('%s')".formatted(field));
    }

    private void compareLoadedValue(String type, String line) throws Exception {
        Path file = Files.writeString(inputDirectory.resolve("seat.tsv"), line + "\n");
        servers.assertSameResult(
                "mysql",
                "allowLoadLocalInfile=true&jdbcCompliantTruncation=false",
                connector -> connector.openSession().executeScript("""
                CREATE TABLE seat (id INT, field %s);
                LOAD DATA LOCAL INFILE '%s' INTO TABLE seat;
                SELECT CONCAT(field) FROM seat""".formatted(type, file)));
    }
}
