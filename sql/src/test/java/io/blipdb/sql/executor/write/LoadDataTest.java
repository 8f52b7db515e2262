package io.blipdb.sql.executor.write;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files and dumps whose bytes are not the text that the statement declares. */
class LoadDataTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection connection = database.connect();

    @TempDir
    Path directory;

    @BeforeEach
    void createTable() {
        connection.execute("CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(20), body BLOB)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"(id, name)", "(id, @a) SET name = NULLIF(@a, '')"})
    void windowsFileIsRefusedUnlessItsCharacterSetIsNamed(String targets) throws IOException {
        String load = formatLoad("1\tplain\n2\tcafé\n");

        assertThat(connection.getErrorNumber(load + targets)).isEqualTo(1300);
        assertThat(connection.query("SELECT name FROM t")).isEmpty();

        connection.execute(load + "CHARACTER SET latin1 " + targets);
        assertThat(connection.query("SELECT name FROM t")).containsExactly("plain", "café");
    }

    @Test
    void skippedFieldMayBeMalformed() throws IOException {
        connection.execute(formatLoad("1\tcafé\n") + "(id, @skipped)");

        assertThat(connection.query("SELECT id FROM t")).containsExactly("1");
    }

    @Test
    void variableHasTheCharacterSetOfItsFile() throws IOException {
        connection.execute(formatLoad("1\té\n") + "CHARACTER SET latin1 (id, @a) SET body = @a, name = @a");

        assertThat(connection.queryRow("SELECT HEX(body), name FROM t")).isEqualTo("E9|é");
    }

    @Test
    void variableOfABinaryFileKeepsItsBytes() throws IOException {
        connection.execute(formatLoad("1\tÿé\n") + "CHARACTER SET binary (id, @a) SET body = @a");

        assertThat(connection.queryRow("SELECT HEX(body) FROM t")).isEqualTo("FFE9");
    }

    @Test
    void hexadecimalDelimiterIsAByte() throws IOException {
        connection.execute(formatLoad("1þaþb\n") + "CHARACTER SET latin1 FIELDS TERMINATED BY 0xFE");

        assertThat(connection.queryRow("SELECT id, name, HEX(body) FROM t")).isEqualTo("1|a|62");
    }

    @Test
    void nullOrMissingTimestampThatIsRequiredGetsTheCurrentTime() throws IOException {
        connection.execute("ALTER TABLE t ADD sold_at TIMESTAMP NOT NULL DEFAULT CURRENT_TIMESTAMP");

        connection.execute("SET timestamp = 1700000000; " + formatLoad("1\t\\N\n2\n") + "(id, sold_at)");

        assertThat(connection.query("SELECT UNIX_TIMESTAMP(sold_at) FROM t"))
                .containsExactly("1700000000", "1700000000");
    }

    @Test
    void surrogatePairOfAMariaDbDumpIsRefusedInEveryMode() {
        connection.execute("SET sql_mode = ''");

        assertThat(connection.getErrorNumber("INSERT INTO t (id, name) VALUES (1, 0x61EDA0BDEDB88062)"))
                .isEqualTo(1300);
    }

    /** Each character of {@code content} is one byte of the file. */
    private String formatLoad(String content) throws IOException {
        Path file = Files.writeString(directory.resolve("rows.tsv"), content, ISO_8859_1);
        return "LOAD DATA LOCAL INFILE '" + file + "' INTO TABLE t ";
    }
}
