package io.blipdb.testkit.differential;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the conversions of prepared statements' parameters with those of a real MySQL 8.4. */
@Timeout(300)
class ParameterComparisonTest {
    private static final String EVENTS = "CREATE TABLE event (id INT PRIMARY KEY); INSERT INTO event VALUES (1), (2); ";

    @AutoClose
    private static ServerComparison servers;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException {
        servers = new ServerComparison(directory);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET @value = '2'; PREPARE query FROM 'SELECT CAST(IF(id = 1, ?, price) AS CHAR) FROM sale'",
                "SET @value = '2024-01-05'; PREPARE query FROM 'SELECT LENGTH(IF(id = 1, ?, id)) FROM sale'",
                "SET @value = '[1,2]'; PREPARE query FROM 'SELECT LENGTH(COALESCE(?, CAST(id AS JSON))) FROM sale'",
                "SET @value = '[1,2]'; PREPARE query FROM 'SELECT CONCAT(GREATEST(?, CAST(id AS JSON))) FROM sale'",
                "SET @value = '[1,2]'; PREPARE query FROM 'SELECT COALESCE(?, CAST(id AS JSON)) LIKE ''[1,2]'' FROM sale'"
            })
    void parameterOfAConditionalIsConvertedOnlyToTheTypeOfItsReader(String preparation) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE sale (id INT, price DECIMAL(8, 2), sold_at TIME);
                INSERT INTO sale VALUES (1, 1.50, '10:00:00');
                %s;
                EXECUTE query USING @value""".formatted(preparation));
    }

    @Test
    void operandThatNoRowEvaluatesGivesNoWarning() throws Exception {
        servers.assertSameResult(EVENTS + """
                PREPARE search FROM "SELECT id FROM event WHERE ? = '' OR id = ?";
                SET @filter = '';
                EXECUTE search USING @filter, @filter;
                SHOW COUNT(*) WARNINGS""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "hash IN (?, 1)",
                "hash BETWEEN 0 AND ?",
                "hash = COALESCE(?, hash)",
                "hash MOD ? = 0",
                "hash DIV ? = 1",
                "FIELD(hash, ?)",
                "COALESCE(?, hash, 0e0) > 0",
                "COALESCE(?, hash, '') > 0"
            })
    void parameterAboveTheSignedRangeKeepsItsValue(String condition) throws Exception {
        servers.assertSameResult("mysql", "useServerPrepStmts=true", connector -> {
            var session = connector.openSession();
            session.executeScript("""
                    CREATE TABLE document (hash BIGINT UNSIGNED PRIMARY KEY);
                    INSERT INTO document VALUES (18446744073709551000)""");
            try (var statement =
                    session.connection().prepareStatement("SELECT COUNT(*) FROM document WHERE " + condition)) {
                statement.setObject(1, new BigInteger("18446744073709551000"));
                var rows = statement.executeQuery();
                return rows.next() ? rows.getString(1) : "no row";
            }
        });
    }

    @Test
    void castOfAConditionalWithAParameterChecksTheBytesOfABitBranch() throws Exception {
        servers.assertSameResult("""
                CREATE TABLE seat (id INT PRIMARY KEY, flags BIT(8));
                INSERT INTO seat VALUES (1, 0), (2, 65), (3, 200);
                PREPARE query FROM 'SELECT CAST(IF(id = 1, ?, flags) AS CHAR) FROM seat ORDER BY id';
                SET @value = 1;
                EXECUTE query USING @value""");
    }

    @Test
    void parameterKeepsTheCollationOfItsPrepare() throws Exception {
        servers.assertSameResult("""
                PREPARE comparison FROM 'SELECT ? = ''A''';
                SET @letter = 'a';
                SET NAMES binary;
                EXECUTE comparison USING @letter""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET NAMES utf8mb3; PREPARE query FROM 'SELECT ? = ''a'''",
                "SET NAMES latin1; PREPARE query FROM 'SELECT ? = ''a'''",
                "PREPARE query FROM 'SELECT COUNT(*) FROM customer WHERE name = ?'"
            })
    void parameterOutsideItsCharacterSetIsRefused(String preparation) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE customer (name VARCHAR(20) CHARACTER SET latin1);
                INSERT INTO customer VALUES ('?');
                SET @emoji = _utf8mb4 X'F09F9880';
                %s;
                EXECUTE query USING @emoji""".formatted(preparation));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "? = 'É'",
                "? LIKE 'É'",
                "HEX(UPPER(?))",
                "CONCAT(?, 'x') = 'ÉX'",
                "name IN (?, 'x')",
                "name LIKE ?"
            })
    void binaryParameterTakesTheCollationOfItsContext(String expression) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE customer (name VARCHAR(20) CHARACTER SET latin1);
                INSERT INTO customer VALUES (X'C3A9');
                PREPARE comparison FROM "SELECT %s FROM customer";
                SET @letter = _binary X'C3A9';
                EXECUTE comparison USING @letter""".formatted(expression));
    }

    @ParameterizedTest
    @ValueSource(strings = {"CONCAT(name, ?) = CONCAT(name, name)", "name = UPPER(?)"})
    void binaryArgumentOfAFunctionHasTheCharacterSetOfTheColumn(String condition) throws Exception {
        servers.assertSameResult("mariadb", "useServerPrepStmts=true", connector -> {
            var session = connector.openSession();
            session.executeScript("""
                    CREATE TABLE customer (name VARCHAR(9) CHARACTER SET latin1);
                    INSERT INTO customer VALUES (x'E9')""");
            try (var statement = session.connection().prepareStatement("SELECT " + condition + " FROM customer")) {
                statement.setBytes(1, new byte[] {(byte) 0xC3, (byte) 0xA9});
                var rows = statement.executeQuery();
                return rows.next() ? rows.getString(1) : "no row";
            }
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"CONCAT(code, ?)", "code LIKE CONCAT('%', ?, '%')", "code = UPPER(?)"})
    void unconvertibleArgumentOfAFunctionIsRefused(String expression) throws Exception {
        servers.assertSameResult("mariadb", "useServerPrepStmts=true", connector -> {
            var session = connector.openSession();
            session.executeScript("""
                    CREATE TABLE seat (code VARCHAR(9) CHARACTER SET ascii);
                    INSERT INTO seat VALUES ('a')""");
            try (var statement = session.connection().prepareStatement("SELECT " + expression + " FROM seat")) {
                statement.setString(1, "é");
                return String.valueOf(statement.executeQuery().next());
            } catch (SQLException error) {
                return "error " + error.getErrorCode();
            }
        });
    }

    @Test
    void concatenationOfStreamParametersIsText() throws Exception {
        servers.assertSameResult("mysql", "useServerPrepStmts=true", connector -> {
            try (var statement = connector.openSession().connection().prepareStatement("SELECT CONCAT(?, ?)")) {
                statement.setBinaryStream(1, new ByteArrayInputStream(new byte[] {'a'}));
                statement.setBinaryStream(2, new ByteArrayInputStream(new byte[] {'b'}));
                var rows = statement.executeQuery();
                return rows.next() ? rows.getObject(1).getClass().getSimpleName() : "no row";
            }
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"COALESCE(?, note)", "CONCAT(note, ?)", "IF(TRUE, ?, note)", "CONCAT(note, UNHEX(HEX(?)))"})
    void invalidBytesOfAParameterAreNotStoredAsText(String expression) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE seat (note TEXT CHARACTER SET utf8mb4);
                INSERT INTO seat VALUES ('a');
                SET @value = x'FF';
                PREPARE query FROM 'UPDATE seat SET note = %s';
                EXECUTE query USING @value""".formatted(expression));
    }

    @ParameterizedTest
    @ValueSource(strings = {"content = IFNULL(?, note)", "content = CONCAT_WS(''-'', note, ?)"})
    void invalidBytesBesideTextAreStoredInABlob(String assignment) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE seat (note TEXT, content BLOB);
                INSERT INTO seat VALUES ('a', 'b');
                SET @value = x'FF';
                PREPARE query FROM 'UPDATE seat SET %s';
                EXECUTE query USING @value;
                SELECT HEX(CONCAT(note, content)) FROM seat""".formatted(assignment));
    }
}
