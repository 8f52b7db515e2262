package io.blipdb.sql.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which duplicates each UNION of a recursive table removes. The expected rows are those of MySQL 8.4. */
class RecursiveUnionTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT 1 UNION SELECT 2 UNION ALL                    | 1,2,9,9
            SELECT 1 UNION SELECT 1 UNION ALL SELECT 1 UNION ALL | 1,1,9,9
            SELECT 1 UNION ALL SELECT 1 UNION SELECT 2 UNION ALL | 1,2,9,9
            SELECT 1 UNION ALL SELECT 1 UNION                    | 1,9
            """)
    void unionAppliesOnlyToTheOperandsBeforeIt(String anchors, String expectedValues) {
        String query = "WITH RECURSIVE r (n) AS (" + anchors + " SELECT 9 FROM r WHERE n < 9)"
                + " SELECT GROUP_CONCAT(n ORDER BY n) FROM r";

        assertThat(database.connect().queryRow(query)).isEqualTo(expectedValues);
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '"',
            value = {"DEFAULT, ''", "'', 'name'"})
    void valueForTheColumnOfABareNullIsRefused(String sqlMode, String value) {
        TestConnection connection = database.connect();
        connection.execute("SET sql_mode = " + sqlMode);
        String query = "WITH RECURSIVE r (n, v) AS (SELECT 1, NULL UNION ALL SELECT 2, " + value
                + " FROM r WHERE n = 1) SELECT v FROM r";
        assertThat(connection.getErrorNumber(query)).isEqualTo(1235);
    }
}
