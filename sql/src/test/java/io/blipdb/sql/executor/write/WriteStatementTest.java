package io.blipdb.sql.executor.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.session.UpdateResult;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@link WriteDifferentialTest} cannot compare: the OK packet, privileges and intended differences. */
class WriteStatementTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection connection = database.connect();

    @BeforeEach
    void createTable() {
        connection.execute("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, a INT, doubled INT AS (2 * a))");
    }

    @Test
    void invalidEnumValueDoesNotBecomeTheEmptyMember() {
        connection.execute("CREATE TABLE seat (kind ENUM('', 'box'))");

        assertThat(connection.getErrorNumber("INSERT INTO seat VALUES ('x')")).isEqualTo(1265);
        assertThat(connection.getErrorNumber("INSERT IGNORE INTO seat VALUES ('x')"))
                .isEqualTo(1235);
        connection.execute("INSERT INTO seat VALUES ('')");
        assertThat(connection.queryRow("SELECT COUNT(*) FROM seat WHERE kind = 1"))
                .isEqualTo("1");
    }

    @Test
    void jsonNullDoesNotBecomeTheZeroDate() {
        connection.execute("CREATE TABLE sale (sold_at DATETIME)");

        assertThat(connection.getErrorNumber("INSERT IGNORE INTO sale VALUES (JSON_EXTRACT('[null]', '$[0]'))"))
                .isEqualTo(1235);
    }

    @ParameterizedTest
    @ValueSource(strings = {"DEFAULT 'x'", "COLLATE utf8mb4_nopad_bin"})
    void existingTableIgnoresAnAttributeThatOnlyMariaDbAccepts(String attribute) {
        connection.execute("CREATE TABLE IF NOT EXISTS t (note TEXT " + attribute + ")");

        assertThat(connection.queryRow("SHOW CREATE TABLE t")).doesNotContain("note");
    }

    @Test
    void resultHasInsertIdAndInformation() {
        UpdateResult insert = connection
                .execute("INSERT INTO t (id, a) VALUES (5, 1), (NULL, 2), (NULL, 2)")
                .update();
        UpdateResult update = connection.execute("UPDATE t SET a = 2").update();

        assertThat(insert.insertId()).isEqualTo(6);
        assertThat(insert.information()).isEqualTo("Records: 3  Duplicates: 0  Warnings: 0");
        assertThat(update.information()).isEqualTo("Rows matched: 3  Changed: 1  Warnings: 0");
        assertThat(connection.execute("INSERT INTO t (id) VALUES (2)").update().insertId())
                .isEqualTo(2);
    }

    @Test
    void statementThatMovesToWorkerLeavesNoGapInIds() {
        connection.execute("INSERT INTO t (a) VALUES (0)" + ", (1)".repeat(19_999));

        assertThat(connection.queryRow("SELECT MIN(id), MAX(id) FROM t")).isEqualTo("1|20000");
    }

    @Test
    void valueOfGeneratedColumnInMariaDbDumpIsDiscardedWithWarning() {
        connection.execute("SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'; INSERT INTO t VALUES (1, 2, 99)");

        assertThat(connection.queryRow("SHOW WARNINGS")).startsWith("Warning|3105|");
        assertThat(connection.queryRow("SELECT * FROM t")).isEqualTo("1|2|4");
    }

    @Test
    void byteOrderMarkIsNotPartOfFirstField(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("rows.tsv"), "\uFEFF7\t1\n");

        connection.execute("LOAD DATA LOCAL INFILE '" + file + "' INTO TABLE t (id, a)");

        assertThat(connection.queryRow("SELECT * FROM t")).isEqualTo("7|1|2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            INSERT INTO t (a) VALUES (1);                                SELECT;  INSERT
            INSERT INTO t (a) SELECT a FROM t;                           INSERT;  SELECT
            INSERT INTO t (a) VALUES (1) ON DUPLICATE KEY UPDATE a = 2;  INSERT;  UPDATE
            REPLACE INTO t (a) VALUES (1);                               INSERT;  DELETE
            UPDATE t SET a = a + 1 WHERE id = 1;                         SELECT;  UPDATE
            UPDATE t SET a = 1 WHERE id = 1;                             UPDATE;  SELECT
            DELETE FROM t;                                               UPDATE;  DELETE
            """)
    void statementRequiresPrivilege(String sql, String heldPrivilege, String missingPrivilege) {
        connection.execute("CREATE USER app IDENTIFIED BY 'secret'; GRANT " + heldPrivilege + " ON t TO app");
        TestConnection application = database.connect("app", "secret", "test");
        assertThat(application.getErrorNumber(sql)).isEqualTo(1142);

        connection.execute("GRANT " + missingPrivilege + " ON t TO app");

        assertThat(application.getErrorNumber(sql)).isZero();
    }

    @Test
    void viewGrantsNoAccessToItsTableAndNeedsPrivilegeOfDefinerOrInvoker() {
        connection.execute("""
                CREATE VIEW v AS SELECT id FROM t; CREATE SQL SECURITY INVOKER VIEW w AS SELECT id FROM t;
                CREATE USER app IDENTIFIED BY 'secret'; GRANT SELECT, INSERT, UPDATE ON v TO app; GRANT INSERT ON w TO app""");
        TestConnection application = database.connect("app", "secret", "test");
        application.execute("INSERT INTO v VALUES (1); UPDATE v SET id = id + 1");
        assertThat(application.getErrorNumber("UPDATE v SET a = 1")).isEqualTo(1054);
        assertThat(List.of("DELETE FROM v", "UPDATE v SET id = (SELECT a FROM t)", "INSERT INTO w VALUES (3)"))
                .map(sql -> application.getErrorNumber(sql))
                .containsOnly(1142);
    }
}
