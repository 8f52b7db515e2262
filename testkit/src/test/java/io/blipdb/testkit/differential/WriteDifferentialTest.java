package io.blipdb.testkit.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares statements that change rows, variables or definitions with a real MySQL 8.4. */
@Timeout(300)
class WriteDifferentialTest {
    private static final String VENUES = """
            CREATE TABLE venue (id INT PRIMARY KEY, name VARCHAR(9), KEY (name));
            INSERT INTO venue VALUES (7, 'hall'), (8, 'park');
            CREATE TABLE concert (id INT PRIMARY KEY, venue_id INT);
            """;
    private static final String CONCERTS = VENUES + "INSERT INTO concert VALUES (7, 0), (8, 0); SET @v = 6; ";

    @AutoClose
    private static ServerComparison servers;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException {
        servers = new ServerComparison(directory);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(SELECT id FROM venue WHERE name = @name)",
                "(SELECT LENGTH(@name) + ASCII(@name))",
                "8 IN (SELECT id FROM venue WHERE name = UPPER(@name))",
                "(SELECT MAX(id) FROM venue WHERE id <= (SELECT id FROM venue WHERE name = @name))",
                "LENGTH(@copy := @name) + (SELECT id FROM venue WHERE name = @copy)"
            })
    void loadEvaluatesASubqueryForEachLine(String value, @TempDir Path directory) throws Exception {
        Path file = Files.writeString(directory.resolve("concerts.tsv"), "1\thall\n2\tpark\n");
        String script = VENUES + """
                SET @name = 5, @copy = '';
                LOAD DATA LOCAL INFILE '%s' INTO TABLE concert (id, @name) SET venue_id = %s;
                SELECT venue_id FROM concert ORDER BY id""".formatted(file, value);
        servers.assertSameResult(
                "mysql",
                "allowLoadLocalInfile=true",
                connector -> connector.openSession().executeScript(script));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT CONCAT(@v := id, (SELECT name FROM venue WHERE id = @v)) FROM concert",
                "SELECT CONCAT((SELECT COUNT(*) FROM venue WHERE id <= @v), @v := id) FROM concert",
                "SELECT CONCAT((SELECT @v := concert.id), (SELECT name FROM venue WHERE id = @v)) FROM concert",
                "SELECT id FROM concert WHERE (@v := id) AND (SELECT name FROM venue WHERE id + 0 = @v) = 'park'",
                "SELECT id FROM concert WHERE id IN (SELECT id FROM (SELECT id, @v := @v + 1 AS n FROM venue) d WHERE n < 9)",
                "UPDATE concert SET venue_id = (@v := @v + 1) + (SELECT id FROM venue WHERE id = @v); SELECT venue_id FROM concert",
                "INSERT INTO concert VALUES (@v := 7, 0), (@v := 8, 0) ON DUPLICATE KEY UPDATE venue_id = (SELECT id FROM venue WHERE id = @v); SELECT venue_id FROM concert"
            })
    void subqueryReadsTheCurrentValueOfAnAssignedVariable(String script) throws Exception {
        servers.assertSameResult(CONCERTS + script);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT @v := @v + 1 FROM concert WHERE @v < 7",
                "SELECT id FROM concert, (SELECT @unset := 1) initial WHERE @unset > 0",
                "SELECT id FROM concert JOIN (SELECT @unset := 1) initial ON @unset > 0",
                "INSERT INTO concert VALUES (1, 2), (2, 7); SELECT node FROM (SELECT @node AS node, (SELECT @node := venue_id FROM concert WHERE id = node) FROM (SELECT @node := 1) initial, concert step WHERE @node <> 0) path",
                "UPDATE concert, (SELECT @unset := 1) initial SET venue_id = 7 WHERE @unset > 0; SELECT venue_id FROM concert"
            })
    void conditionReadsTheCurrentValueOfAnAssignedVariable(String script) throws Exception {
        servers.assertSameResult(CONCERTS + script);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT CONCAT(@v := id, previous) FROM (SELECT id, @v AS previous FROM venue WHERE id = 7) d",
                "SELECT CONCAT(@v := id, previous) FROM (SELECT id, @v + 1 AS previous FROM venue) d ORDER BY -id"
            })
    void derivedColumnReadsAVariableBeforeTheEnclosingQueryAssignsIt(String script) throws Exception {
        servers.assertSameResult(CONCERTS + script);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(SELECT COUNT(*) FROM venue other WHERE other.id <= venue.id)",
                "ASCII(name) + (SELECT COUNT(*) FROM venue other WHERE EXISTS (SELECT 1 WHERE other.name < venue.name))",
                "(SELECT id AS highest FROM venue ORDER BY highest DESC LIMIT 1)"
            })
    void subqueryOfAnUpsertReadsTheSelectedTable(String value) throws Exception {
        servers.assertSameResult(CONCERTS + """
                INSERT INTO concert SELECT id, 0 FROM venue ON DUPLICATE KEY UPDATE venue_id = %s;
                SELECT venue_id FROM concert ORDER BY id""".formatted(value));
    }

    @ParameterizedTest
    @CsvSource({
        "true, INT",
        "null, INT",
        "2.5, INT",
        "-0.5, BIGINT UNSIGNED",
        "true, DOUBLE",
        "true, YEAR",
        "12, YEAR",
        "true, DECIMAL"
    })
    void copyConvertsJsonToANumber(String document, String type) throws Exception {
        String script = "CREATE TABLE t (c JSON); INSERT INTO t VALUES ('%s')".formatted(document);
        servers.assertSameResult("mysql", "", connector -> {
            var session = connector.openSession();
            session.executeScript(script);
            String alteration = session.executeScript("ALTER TABLE t MODIFY c " + type);
            return alteration.startsWith("error") ? alteration : session.executeScript("SELECT c + 0 FROM t");
        });
    }

    @Test
    void addedKeyColumnOfATemporaryTableGetsItsImplicitDefault() throws Exception {
        servers.assertSameResult("""
                CREATE TEMPORARY TABLE t (id INT);
                INSERT INTO t VALUES (1);
                ALTER TABLE t ADD n INT, ADD PRIMARY KEY (n);
                SELECT n FROM t""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ORDER BY thread_id, id DESC",
                "ORDER BY thread_id DESC, id DESC",
                "WHERE score = 1 ORDER BY thread_id DESC, id DESC"
            })
    void deletionRefillsItsLimitInEveryOrder(String selection) throws Exception {
        assertThat(servers.executeOnNode("""
                CREATE TABLE post (thread_id INT, id INT, parent_id INT, score INT, size INT, PRIMARY KEY (thread_id, id),
                    UNIQUE KEY (id), KEY (score, size),
                    FOREIGN KEY (parent_id) REFERENCES post (id) ON DELETE CASCADE ON UPDATE CASCADE);
                INSERT INTO post VALUES (1, 4, NULL, 1, 1), (1, 3, 4, 1, 2), (1, 2, NULL, 1, 3), (1, 1, NULL, 0, 4);
                DELETE FROM post %s LIMIT 2;
                SELECT id FROM post ORDER BY id""".formatted(selection))).isEqualTo("[1]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id IN (SELECT t_id FROM tag)",
                "id NOT IN (SELECT t_id FROM tag WHERE id = 4)",
                "EXISTS (SELECT * FROM tag g WHERE t.id = g.t_id AND g.id <> 4)",
                "id = 1 OR NOT EXISTS (SELECT * FROM tag WHERE t_id = t.id AND id = 4)",
                "id IN (SELECT t_id FROM tag WHERE t_id < 2 + (SELECT MIN(t_id) FROM tag))"
            })
    void deletionWithASubqueryOnChildRowsRefillsItsLimit(String condition) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE t (id INT PRIMARY KEY, p INT, FOREIGN KEY (p) REFERENCES t (id) ON DELETE CASCADE);
                INSERT INTO t VALUES (1, NULL), (2, 1), (3, NULL), (4, NULL);
                CREATE TABLE tag (id INT PRIMARY KEY, t_id INT, FOREIGN KEY (t_id) REFERENCES t (id) ON DELETE CASCADE);
                INSERT INTO tag SELECT id + 1, id FROM t;
                DELETE FROM t WHERE %s ORDER BY id LIMIT 2;
                SELECT id FROM t ORDER BY id""".formatted(condition));
    }

    @Test
    void deletionWithASubqueryOnAnotherTableRefillsItsLimit() throws Exception {
        servers.assertSameResult(VENUES + """
                CREATE TABLE t (id INT PRIMARY KEY, p INT, FOREIGN KEY (p) REFERENCES t (id) ON DELETE CASCADE);
                INSERT INTO t VALUES (1, NULL), (2, 1), (3, NULL), (4, NULL);
                DELETE FROM t WHERE id < (SELECT MAX(id) FROM venue) ORDER BY id LIMIT 2""");
    }

    @ParameterizedTest
    @ValueSource(strings = {"BIT(8)", "INT(4) ZEROFILL", "DECIMAL(5, 1) ZEROFILL", "DOUBLE(6, 1) ZEROFILL"})
    void copiedNumberKeepsItsDisplayFormatOnlyInALargeObject(String type) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE seat (id INT PRIMARY KEY, code %s, label VARCHAR(9), bytes BINARY(9), note TEXT);
                INSERT INTO seat (id, code) VALUES (1, 65);
                UPDATE seat SET label = code, bytes = code, note = code;
                INSERT INTO seat SELECT 2, code, code, code, code FROM seat;
                SELECT HEX(label), HEX(bytes), HEX(note) FROM seat ORDER BY id""".formatted(type));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE VIEW report AS SELECT * FROM missing",
                "CREATE VIEW report AS SELECT missing FROM seat",
                "CREATE TABLE report SELECT * FROM missing",
                "LOCK TABLES missing READ",
                "CREATE TEMPORARY TABLE report SELECT * FROM missing",
                "CREATE TABLE report SELECT 1 FROM seat, seat",
                "PREPARE creation FROM 'CREATE TABLE report SELECT * FROM missing'"
            })
    void failedStatementCommitsImplicitlyAsInMySql(String statement) throws Exception {
        servers.assertSameResult("mysql", "", connector -> {
            var session = connector.openSession();
            String error = session.executeScript(
                    "CREATE TABLE seat (id INT PRIMARY KEY); BEGIN; INSERT INTO seat VALUES (1); " + statement);
            return error + " " + session.executeScript("ROLLBACK; SELECT COUNT(*) FROM seat");
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"DATE PRIMARY KEY", "DATETIME NOT NULL"})
    void addedColumnOfATemporaryTableRefusesTheZeroDate(String definition) throws Exception {
        servers.assertSameResult(
                "CREATE TEMPORARY TABLE t (id INT); INSERT INTO t VALUES (1); ALTER TABLE t ADD k " + definition);
    }
}
