package io.blipdb.sql.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import com.google.common.io.Resources;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.ParserOptions;
import io.blipdb.sql.parser.ReplicaClause;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class MariaDbDialectTest {
    private static final String INDENT = "  ";

    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection connection = database.connect();

    /** Each section has a title, and statements that are followed by the indented answers of MariaDB 10.11. */
    static Stream<Named<List<String>>> listSections() throws IOException {
        String text =
                Resources.toString(Resources.getResource(MariaDbDialectTest.class, "mariadb-transcript.txt"), UTF_8);
        return Splitter.on("\n\n").splitToStream(text).map(section -> {
            List<String> lines = section.lines().toList();
            return Named.of(lines.getFirst(), lines.subList(1, lines.size()));
        });
    }

    @ParameterizedTest
    @MethodSource("listSections")
    void statementsHaveTheAnswersOfMariaDb(List<String> expectedLines) {
        List<String> actualLines = new ArrayList<>();
        for (String line : expectedLines) {
            if (!line.startsWith(INDENT)) {
                actualLines.add(line);
                formatAnswer(line).forEach(answer -> actualLines.add(INDENT + answer));
            }
        }
        assertThat(actualLines).containsExactlyElementsOf(expectedLines);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CREATE TABLE t (id INT) WITH SYSTEM VERSIONING                            | system versioning
            CREATE TABLE t (a TIMESTAMP(6) GENERATED ALWAYS AS ROW START)             | system versioning
            CREATE TABLE t (id INT WITHOUT SYSTEM VERSIONING)                         | system versioning
            ALTER TABLE t ADD SYSTEM VERSIONING                                       | system versioning
            CREATE TABLE t (id INT) `ENCRYPTED`=YES                                   | ENCRYPTED
            CREATE TABLE t (a TEXT, FULLTEXT KEY (a))                                 | FULLTEXT
            CREATE SPATIAL INDEX k ON t (a)                                           | SPATIAL
            CREATE OR REPLACE DEFINER = root PROCEDURE p() FOR i IN 1..3 DO DO 1 | FOR
            CREATE OR REPLACE EVENT e ON SCHEDULE EVERY 1 DAY DO DO 1 | EVENT
            CREATE EVENT e ON SCHEDULE EVERY 1 MINUTE DO DO 1                         | EVENT
            CREATE VIEW v AS SELECT NEXTVAL(s)                                        | sequence
            """)
    void unsupportedFeatureIsNamed(String sql, String expectedName) {
        assertThat(connection.getErrorNumber(sql)).isEqualTo(1235);
        assertThatThrownBy(() -> connection.execute(sql)).hasMessageContaining(expectedName);
    }

    @Test
    void conditionalAlterationSkipsOnlyItsOwnMissingTable() {
        connection.execute("CREATE TABLE t (id INT); ALTER TABLE IF EXISTS t ADD n INT; INSERT INTO t VALUES (1, 2)");

        for (String name : List.of("test.missing", "missing.t")) {
            connection.execute("ALTER TABLE IF EXISTS " + name + " ADD n INT");
            assertThat(connection.query("SHOW WARNINGS"))
                    .singleElement()
                    .asString()
                    .contains("Note", "1146", name);
        }
        assertThat(connection.getErrorNumber("ALTER TABLE IF EXISTS t ADD n INT"))
                .isEqualTo(1060);
        assertThat(connection.getErrorNumber("ALTER TABLE IF EXISTS t ADD FOREIGN KEY (n) REFERENCES missing (id)"))
                .isEqualTo(1824);
    }

    @Test
    void conditionOfAnAlterationIsNotLogged() {
        assertThat(ReplicaClause.replaceValues("ALTER TABLE IF EXISTS`t` ADD n INT", ParserOptions.ofSqlMode("")))
                .isEqualTo("ALTER TABLE `t` ADD n INT");
    }

    @Test
    void returningRemainsAnAlias() {
        assertThat(connection.query("SELECT returning.a returning FROM (SELECT 1 a) returning WHERE TRUE"))
                .containsExactly("1");
    }

    @Test
    void shownDefinitionRestoresEveryExtension() {
        connection.execute("""
                CREATE SEQUENCE s;
                CREATE TABLE t (id UUID DEFAULT UUID(), n INT DEFAULT NEXT VALUE FOR s, address INET6 DEFAULT '0::1',
                    kind ENUM('a', 'A') CHARACTER SET binary, url TEXT UNIQUE)""");
        String definition =
                connection.execute("SHOW CREATE TABLE t").rows().getFirst().getLast();
        assertThat(definition)
                .contains("uuid", "nextval(`test`.`s`)", "inet6 DEFAULT '::1'", "SET binary", "USING HASH");

        connection.execute("DROP TABLE t; " + definition);
        assertThat(connection.execute("SHOW CREATE TABLE t").rows().getFirst().getLast())
                .isEqualTo(definition);
    }

    @Test
    void concurrentSessionsGetDistinctSequenceValues() {
        connection.execute("CREATE SEQUENCE s; CREATE TABLE t (id INT PRIMARY KEY DEFAULT NEXTVAL(s))");
        Stream.generate(database::connect)
                .limit(4)
                .map(other -> other.submit("INSERT INTO t VALUES (), (), (), (), ();".repeat(10)))
                .toList()
                .forEach(CompletableFuture::join);
        assertThat(connection.query("SELECT COUNT(*) FROM t")).containsExactly("200");
    }

    @Test
    void sequenceAndReturningNeedPrivileges() {
        connection.execute("CREATE SEQUENCE s; CREATE TABLE t (id INT); CREATE USER app IDENTIFIED BY 'p';"
                + " GRANT INSERT, DELETE, CREATE ON test.t TO app");
        TestConnection app = database.connect("app", "p", "test");
        assertThat(List.of(
                        "SELECT NEXTVAL(s)",
                        "INSERT INTO t VALUES (1) RETURNING id",
                        "DELETE FROM t RETURNING *",
                        "CREATE OR REPLACE TABLE t (n INT)"))
                .allMatch(sql -> app.getErrorNumber(sql) == 1142);
    }

    private List<String> formatAnswer(String sql) {
        try {
            return connection.execute(sql).rows().stream()
                    .map(row -> row.stream()
                            .map(value -> Objects.toString(value, "NULL"))
                            .collect(Collectors.joining("|")))
                    .toList();
        } catch (RuntimeException failure) {
            SqlException error = Throwables.getCausalChain(failure).stream()
                    .filter(SqlException.class::isInstance)
                    .map(SqlException.class::cast)
                    .findFirst()
                    .orElseThrow(() -> failure);
            return List.of("error " + error.getCode().getNumber());
        }
    }
}
