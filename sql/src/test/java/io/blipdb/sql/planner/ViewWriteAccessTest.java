package io.blipdb.sql.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write through a view reaches only the view's rows. The expected values are those of MySQL 8.4. */
class ViewWriteAccessTest {
    private static final String ALL_NOTES = "SELECT GROUP_CONCAT(id, ':', IFNULL(owner, '') ORDER BY id) FROM note";
    private static final String INITIAL_NOTES = "1:root@%,2:app@%,3:";

    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection root = database.connect();
    private final TestConnection app;

    ViewWriteAccessTest() {
        root.execute("""
                CREATE TABLE note (id INT PRIMARY KEY, code INT UNIQUE, owner VARCHAR(40));
                INSERT INTO note VALUES (1, 101, 'root@%'), (2, 102, 'app@%'), (3, 103, NULL);
                CREATE VIEW own AS SELECT * FROM note WHERE owner = CURRENT_USER();
                CREATE VIEW checked AS SELECT * FROM note WHERE owner = CURRENT_USER() WITH CHECK OPTION;
                CREATE USER app;
                GRANT SELECT, INSERT, UPDATE, DELETE ON own TO app;
                GRANT SELECT, INSERT, UPDATE, DELETE ON checked TO app""");
        app = database.connect("app", "", "test");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "REPLACE checked VALUES (2, 200, 'root@%')",
                "REPLACE own VALUES (2, 200, 'root@%')",
                "REPLACE own VALUES (3, 200, 'root@%')",
                "REPLACE own SELECT 4, 102, 'root@%'",
                "REPLACE own VALUES (1, 102, 'root@%')",
                "REPLACE own VALUES (4, 104, 'root@%'), (2, 102, 'app@%')"
            })
    void replaceDoesNotDeleteAHiddenRow(String sql) {
        assertThat(app.getErrorNumber(sql)).isEqualTo(3059);
        assertThat(root.queryRow(ALL_NOTES)).isEqualTo(INITIAL_NOTES);
    }

    @Test
    void replaceDeletesARowOfTheView() {
        app.execute("REPLACE checked VALUES (4, 101, 'root@%')");
        assertThat(root.queryRow(ALL_NOTES)).isEqualTo("2:app@%,3:,4:root@%");
    }

    @Test
    void currentUserIsTheDefinerInTheViewAndTheInvokerInTheStatement() {
        app.execute("UPDATE own SET id = 4 WHERE CURRENT_USER() = 'app@%'");
        assertThat(root.queryRow(ALL_NOTES)).isEqualTo("2:app@%,3:,4:root@%");

        app.execute("DELETE FROM own");
        assertThat(root.queryRow(ALL_NOTES)).isEqualTo("2:app@%,3:");
    }

    @Test
    void checkOptionUsesTheDefiner() {
        assertThat(app.getErrorNumber("INSERT checked VALUES (4, 104, 'root@%')"))
                .isZero();
        assertThat(app.getErrorNumber("INSERT checked VALUES (5, 105, 'app@%')"))
                .isEqualTo(1369);
        assertThat(app.getErrorNumber("UPDATE checked SET owner = CURRENT_USER()"))
                .isEqualTo(1369);
    }

    @Test
    void computedColumnUsesTheDefiner() {
        root.execute(
                "CREATE VIEW named AS SELECT id, owner, CURRENT_USER() AS name FROM note; GRANT ALL ON named TO app");
        app.execute("UPDATE named SET owner = CONCAT(name, CURRENT_USER()) WHERE id = 3");
        assertThat(root.queryRow(ALL_NOTES)).isEqualTo(INITIAL_NOTES + "root@%app@%");
    }

    @Test
    void invokerViewUsesTheInvoker() {
        root.execute("ALTER SQL SECURITY INVOKER VIEW own AS SELECT * FROM note WHERE owner = CURRENT_USER()");
        root.execute("GRANT ALL ON note TO app");
        assertThat(app.getErrorNumber("REPLACE own VALUES (1, 101, 'app@%')")).isEqualTo(3059);
        app.execute("DELETE FROM own");
        assertThat(root.queryRow(ALL_NOTES)).isEqualTo("1:root@%,3:");
    }
}
