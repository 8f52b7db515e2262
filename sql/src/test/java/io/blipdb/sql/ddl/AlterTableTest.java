package io.blipdb.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clauses of one ALTER TABLE that affect each other, or other tables. */
class AlterTableTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection client = database.connect();

    @Test
    void conversionKeepsTheValuesOfAddedColumns() {
        executeAll(
                "CREATE TABLE t (id INT PRIMARY KEY) COLLATE utf8mb4_unicode_ci",
                "INSERT INTO t VALUES (1)",
                "ALTER TABLE t ADD currency VARCHAR(3) NOT NULL DEFAULT 'EUR'",
                "ALTER TABLE t MODIFY currency VARCHAR(10) CHARACTER SET utf8mb4 NOT NULL,"
                        + " ADD status VARCHAR(9) CHARACTER SET latin1 DEFAULT 'active',"
                        + " CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_unicode_ci");

        assertThat(client.queryRow("SELECT CONCAT(currency, status) FROM t")).isEqualTo("EURactive");
    }

    @Test
    void recreatedFunctionalIndexHasTheValuesOfTheReplacingColumn() {
        executeAll(
                "CREATE TABLE t (id INT PRIMARY KEY, a VARCHAR(9), b VARCHAR(9), UNIQUE k ((LOWER(a))))",
                "INSERT INTO t VALUES (1, 'Old', 'New')",
                "ALTER TABLE t DROP INDEX k, DROP a, RENAME COLUMN b TO a, ADD UNIQUE k ((LOWER(a)))");

        assertThat(client.query("SELECT id FROM t WHERE LOWER(a) = 'new'")).containsExactly("1");
        assertThat(client.getErrorNumber("INSERT INTO t VALUES (2, 'new')")).isEqualTo(1062);
        client.execute("INSERT INTO t VALUES (2, 'old')");
    }

    @Test
    void recreatedCheckIsValidatedOnTheReplacingColumn() {
        executeAll("CREATE TABLE t (a INT, b INT, CONSTRAINT c CHECK (a > 0))", "INSERT INTO t VALUES (5, -5)");

        assertThat(client.getErrorNumber(
                        "ALTER TABLE t DROP CHECK c, DROP a, RENAME COLUMN b TO a, ADD CONSTRAINT c CHECK (a > 0)"))
                .isEqualTo(3819);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            RENAME INDEX y TO x, DROP INDEX x              | x:a,x:b
            RENAME INDEX y TO x, RENAME INDEX x TO z       | x:a,x:b,z:a
            RENAME INDEX y TO x, RENAME INDEX x TO y       | x:a,x:b,y:a
            DROP b, ADD b INT                              | x:a,y:a,y:b
            DROP a, RENAME COLUMN b TO a                   | y:a
            """)
    void indexClausesReferToTheTableBeforeTheStatement(String actions, String expectedKeyParts) {
        executeAll("CREATE TABLE t (a INT, b INT, KEY x (a), UNIQUE y (a, b))", "ALTER TABLE t " + actions);

        assertThat(client.queryRow("SELECT GROUP_CONCAT(index_name, ':', column_name ORDER BY index_name, seq_in_index)"
                        + " FROM information_schema.statistics WHERE table_name = 't'"))
                .isEqualTo(expectedKeyParts);
    }

    @Test
    void indexOfAForeignKeyCannotBeDroppedAsAConstraint() {
        executeAll(
                "CREATE TABLE parent (id INT PRIMARY KEY)",
                "CREATE TABLE child (p INT, UNIQUE k (p), FOREIGN KEY (p) REFERENCES parent (id))");

        assertThat(client.getErrorNumber("ALTER TABLE child DROP CONSTRAINT k")).isEqualTo(1553);
    }

    @Test
    void invisibleIndexOfAForeignKeyIsStillReplacedByADeclaredOne() {
        createParentAndChild("INT");

        executeAll("ALTER TABLE child ALTER INDEX p INVISIBLE", "ALTER TABLE child ADD INDEX declared (p)");

        assertThat(client.query("SELECT index_name FROM information_schema.statistics WHERE table_name = 'child'"))
                .containsExactly("declared");
    }

    @Test
    void functionalIndexKeepsStoredValuesAndCanUseThem() {
        executeAll(
                "CREATE TABLE t (created TIMESTAMP, day DATE AS (DATE(created)) STORED)",
                "SET time_zone = '+10:00'",
                "INSERT INTO t (created) VALUES ('2024-01-02 03:00:00')",
                "SET time_zone = '+00:00'",
                "ALTER TABLE t ADD INDEX ((MONTH(created)))");
        assertThat(client.queryRow("SELECT day FROM t")).isEqualTo("2024-01-02");

        client.execute("ALTER TABLE t ADD INDEX ((DAYOFMONTH(day)))");
        assertThat(client.query("SELECT day FROM t WHERE DAYOFMONTH(day) = 2")).containsExactly("2024-01-02");
    }

    @Test
    void generatedColumnSeesTheDefaultOfALaterColumn() {
        executeAll(
                "CREATE TABLE t (a INT)",
                "INSERT INTO t VALUES (3)",
                "ALTER TABLE t ADD g INT AS (b + 1) STORED, ADD b INT DEFAULT (a * 2)");

        assertThat(client.queryRow("SELECT g FROM t")).isEqualTo("7");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INT          | parent MODIFY id INT AUTO_INCREMENT | 1833
            VARCHAR(8)   | parent MODIFY id CHAR(8)            | 1833
            VARBINARY(4) | child MODIFY p BINARY(4)            | 1832
            """)
    void copyCannotChangeTheValuesOfAForeignKey(String type, String alteration, int expectedError) {
        createParentAndChild(type);

        assertThat(client.getErrorNumber("ALTER TABLE " + alteration)).isEqualTo(expectedError);
        executeAll("SET foreign_key_checks = 0", "ALTER TABLE " + alteration);
    }

    @Test
    void tablesWithAForeignKeyOnTextAreConvertedWithoutChecks() {
        createParentAndChild("VARCHAR(8) CHARACTER SET latin1");
        String conversion = "ALTER TABLE parent CONVERT TO CHARACTER SET utf8mb4";
        assertThat(client.getErrorNumber(conversion)).isEqualTo(3780);

        executeAll("SET foreign_key_checks = 0", conversion);
        assertThat(
                        client.getErrorNumber(
                                "CREATE TABLE other (p VARCHAR(8) CHARACTER SET latin1, FOREIGN KEY (p) REFERENCES parent (id))"))
                .isEqualTo(3780);
        executeAll(
                "SET foreign_key_checks = 1",
                "INSERT INTO parent VALUES ('é'), ('日')",
                "INSERT INTO child VALUES ('é')");
        assertThat(client.getErrorNumber("INSERT INTO child VALUES ('x')")).isEqualTo(1452);
        assertThat(client.getErrorNumber("DELETE FROM parent WHERE id = 'é'")).isEqualTo(1451);
        client.execute("DELETE FROM parent WHERE id = '日'");

        executeAll(
                "SET foreign_key_checks = 0",
                "ALTER TABLE child CONVERT TO CHARACTER SET utf8mb4",
                "SET foreign_key_checks = 1");
        assertThat(client.getErrorNumber("DELETE FROM parent")).isEqualTo(1451);
    }

    @Test
    void characterSetAfterCollateKeepsTheCollation() {
        executeAll("CREATE TABLE t (id INT)", "ALTER TABLE t COLLATE utf8mb4_bin, CHARACTER SET utf8mb4");

        assertThat(client.queryRow("SHOW CREATE TABLE t")).contains("COLLATE=utf8mb4_bin");
        assertThat(client.getErrorNumber("ALTER TABLE t CHARACTER SET utf8mb4, CHARACTER SET latin1"))
                .isEqualTo(1302);
    }

    @Test
    void conversionRefusesADefaultOrMemberOutsideTheCharacterSet() {
        executeAll("CREATE TABLE t (a VARCHAR(9) DEFAULT '日本')", "CREATE TABLE u (a ENUM('日本'))");

        assertThat(client.getErrorNumber("ALTER TABLE t CONVERT TO CHARACTER SET latin1"))
                .isEqualTo(1067);
        assertThat(client.getErrorNumber("ALTER TABLE u CONVERT TO CHARACTER SET latin1"))
                .isEqualTo(1235);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DOUBLE  | 19.99      | BIT(8) | 20
            BIT(8)  | 49         | TIME   | 49
            BIT(32) | 20240102   | DATE   | 20240102
            TIME    | ('0:20:12') | YEAR   | 2012
            """)
    void copyConvertsTheNumberOfAValue(String oldType, String value, String newType, String expectedNumber) {
        executeAll(
                "CREATE TABLE t (a " + oldType + ")",
                "INSERT INTO t VALUES (" + value + ")",
                "ALTER TABLE t MODIFY a " + newType);

        assertThat(client.queryRow("SELECT a + 0 FROM t")).isEqualTo(expectedNumber);
    }

    private void createParentAndChild(String type) {
        executeAll(
                "CREATE TABLE parent (id " + type + " PRIMARY KEY)",
                "CREATE TABLE child (p " + type + ", FOREIGN KEY (p) REFERENCES parent (id))",
                "INSERT INTO parent VALUES ('0')",
                "INSERT INTO child VALUES ('0')");
    }

    private void executeAll(String... statements) {
        for (String statement : statements) {
            client.execute(statement);
        }
    }
}
