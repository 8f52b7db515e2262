package io.blipdb.testkit.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares expressions whose operand is a function of a parameter with a real MySQL 8.4. */
@Timeout(300)
class FunctionParameterComparisonTest {
    @AutoClose
    private static ServerComparison servers;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException {
        servers = new ServerComparison(directory);
    }

    @ParameterizedTest
    @ValueSource(strings = {"name = LOWER(?)", "name LIKE CONCAT(?, '%')"})
    void parameterOutsideTheCharacterSetDeletesNoOtherRow(String condition) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE customer (name VARCHAR(9) CHARACTER SET utf8mb3, balance INT, KEY (name));
                INSERT INTO customer VALUES (_utf8mb3 X'EFBFBD', 1);
                SET @name = CONVERT(X'F09F9880' USING utf8mb4);
                PREPARE query FROM "DELETE FROM customer WHERE %s OR balance = 0";
                EXECUTE query USING @name""".formatted(condition));
    }

    @Test
    void suffixSearchRefusesAParameterOutsideItsCharacterSet() throws Exception {
        assertSameSearchResult("name LIKE CONCAT('%', ?)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"name = LOWER(?)", "CONCAT('a', ?) = name", "name LIKE CONCAT(?, '%')"})
    void indexLookupAcceptsAParameterOutsideItsCharacterSet(String condition) throws Exception {
        assertSameSearchResult(condition);
    }

    @ParameterizedTest
    @ValueSource(strings = {"name = LOWER(?)", "name LIKE CONCAT(?, '%')", "balance = 1 AND UPPER(?) = name"})
    void indexLookupOfAParameterOutsideItsCharacterSetFindsNoReplacementCharacter(String condition) throws Exception {
        assertThat(servers.executeOnNode("""
                CREATE TABLE customer (name VARCHAR(9) CHARACTER SET utf8mb3, balance INT, KEY (name));
                INSERT INTO customer VALUES (_utf8mb3 X'EFBFBD', 1), ('?', 1), ('a', 1);
                SET @emoji = CONVERT(X'F09F9880' USING utf8mb4), @letter = 'a';
                PREPARE query FROM "DELETE FROM customer WHERE %s";
                EXECUTE query USING @emoji;
                EXECUTE query USING @letter;
                SELECT HEX(name) FROM customer ORDER BY 1""".formatted(condition))).isEqualTo("[3F, EFBFBD]");
    }

    private static void assertSameSearchResult(String condition) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE customer (name VARCHAR(9) CHARACTER SET latin1, balance INT, KEY (name));
                INSERT INTO customer VALUES ('ann', 1);
                SET @name = 'Ж';
                PREPARE query FROM "SELECT balance FROM customer FORCE INDEX (name) WHERE %s";
                EXECUTE query USING @name""".formatted(condition));
    }
}
