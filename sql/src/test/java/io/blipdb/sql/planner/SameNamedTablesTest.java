package io.blipdb.sql.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Statements on tables of one name in two databases. The expected outcomes are those of MySQL 8.4. */
class SameNamedTablesTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection client = database.connect();

    @BeforeEach
    void createTables() {
        for (String name : new String[] {"shop", "staging"}) {
            client.execute("CREATE DATABASE " + name);
            client.execute("USE " + name);
            client.execute("CREATE TABLE t (id INT PRIMARY KEY, origin VARCHAR(9))");
            client.execute("INSERT INTO t VALUES (1, '" + name + "')");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DELETE t FROM shop.t JOIN t USING (id)            | shop
            DELETE FROM t USING shop.t RIGHT JOIN t USING (id) | shop
            DELETE shop.t FROM t JOIN shop.t USING (id)       | staging
            DELETE x FROM t JOIN shop.t x USING (id)          | staging
            """)
    void targetIsAnAliasOrATableOfTheDefaultDatabase(String deletion, String expectedOrigin) {
        client.execute(deletion);

        assertThat(client.query("SELECT origin FROM shop.t UNION SELECT origin FROM t"))
                .containsExactly(expectedOrigin);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DELETE t FROM shop.t            | 1109
            DELETE shop.x FROM shop.t x     | 1109
            DELETE x FROM shop.t x, t x     | 1066
            DELETE t FROM shop.t t, t       | 1066
            """)
    void unknownOrAmbiguousTargetIsRefused(String deletion, int expectedError) {
        assertThat(client.getErrorNumber(deletion)).isEqualTo(expectedError);
    }

    @Test
    void upsertReadsTheSelectedTable() {
        client.execute("INSERT INTO t SELECT * FROM shop.t ON DUPLICATE KEY UPDATE origin = shop.t.origin");

        assertThat(client.queryRow("SELECT origin FROM t")).isEqualTo("shop");
    }

    @Test
    void eachTableCanHaveItsOwnLockingClause() {
        assertThat(client.query("SELECT id FROM shop.t JOIN t USING (id) FOR UPDATE OF staging.t FOR SHARE OF shop.t"))
                .containsExactly("1");
    }
}
