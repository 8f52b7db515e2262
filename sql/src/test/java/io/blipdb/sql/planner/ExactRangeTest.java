package io.blipdb.sql.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The planner omits a filter that an index range enforces, so the range must hold exactly the rows that match. */
class ExactRangeTest {
    private static final List<String> VALUES = Splitter.on('|')
            .splitToList(
                    "NULL|0|1|2|-1|127|128|1.5|1.005|1.01|-0.5|1e0|1.01e0|1e30|9223372036854775807|18446744073709551615"
                            + "|''|' '|'1'|'1x'|'a'|'A'|'a '|'a\\t'|'á'|'b'|'ss'|'ß'|'?'|'😀'|x'61'|20240102|'2024-01-02'|'0000-00-00'"
                            + "|'2024-02-30'|'2024-01-02 00:00:00.4'|'2024-01-02 10:00:00'|DATE '2024-01-02'");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TINYINT",
                "BIGINT UNSIGNED",
                "DECIMAL(5,2)",
                "DATE",
                "DATETIME",
                "ENUM('b','a','1')",
                "VARCHAR(2)",
                "VARCHAR(8) COLLATE utf8mb4_general_ci",
                "VARCHAR(8) COLLATE utf8mb4_bin",
                "VARCHAR(8) COLLATE utf8mb4_unicode_ci"
            })
    void indexRangeSelectsTheSameRowsAsTheCondition(String type) {
        try (var database = new TestDatabase();
                TestConnection connection = database.connect()) {
            connection.execute("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, v " + type + ", KEY k (v))");
            VALUES.forEach(value -> connection.execute("INSERT IGNORE INTO t (v) VALUES (" + value + ")"));
            var random = new Random(1);
            for (String value : VALUES) {
                String other = VALUES.get(random.nextInt(VALUES.size()));
                for (String test : List.of(
                        "= " + value,
                        "< " + value,
                        "<= " + value,
                        "> " + value,
                        ">= " + value,
                        "IN (" + value + ", " + other + ")",
                        "BETWEEN " + value + " AND " + other)) {
                    assertThat(countRows(connection, "FORCE", test))
                            .as(test)
                            .isEqualTo(countRows(connection, "IGNORE", test));
                }
            }
        }
    }

    /** An invalid date selects no row. It raises its error only if it is evaluated. */
    private static String countRows(TestConnection connection, String hint, String test) {
        try {
            return connection.queryRow("SELECT COUNT(*) FROM t " + hint + " INDEX (k) WHERE v " + test);
        } catch (SqlException error) {
            assertThat(error.getCode()).isEqualTo(ErrorCode.WRONG_VALUE);
            return "0";
        }
    }
}
