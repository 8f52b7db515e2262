package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A transaction keeps the schema of its snapshot, but each statement has the current privileges. */
class SnapshotPrivilegeTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection root = database.connect();
    private final TestConnection app;

    SnapshotPrivilegeTest() {
        root.execute("""
                CREATE TABLE event (id INT PRIMARY KEY);
                CREATE TABLE card AS SELECT 1 AS id, 'secret' AS number;
                CREATE TABLE sanitized AS SELECT 1 AS id, 'masked' AS number;
                CREATE USER app, owner;
                CREATE VIEW summary AS SELECT * FROM card;
                CREATE DEFINER = owner VIEW report AS SELECT * FROM card;
                GRANT SELECT ON card TO owner;
                GRANT SELECT ON report TO app;
                GRANT SELECT ON event TO app""");
        app = database.connect("app", "", "test");
        app.execute("BEGIN; SELECT * FROM event");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            REVOKE SELECT ON card FROM owner | report | 1356
            DROP USER owner | report | 1045
            CREATE OR REPLACE VIEW summary AS SELECT id FROM card; GRANT SELECT ON summary TO app | summary | 1412
            RENAME TABLE card TO old, sanitized TO card; GRANT SELECT ON card TO app | card | 1412
            RENAME TABLE card TO old, sanitized TO card; GRANT SELECT ON summary TO app | summary | 1412
            ALTER TABLE card DROP number; GRANT SELECT ON card TO app | card | 1412
            TRUNCATE card; GRANT SELECT ON card TO app | card | 1412
            DROP TABLE card; GRANT SELECT ON test.* TO app | card | 1412
            GRANT SELECT ON card TO app | card | 0
            ALTER TABLE sanitized ADD note INT; GRANT SELECT ON summary TO app | summary | 0
            ALTER TABLE card ADD note INT | report | 0
            DROP TABLE event | event | 0
            """)
    void statementNeedsPrivilegesOnWhatItsSnapshotHas(String change, String table, int expectedError) {
        root.execute(change);
        assertThat(app.getErrorNumber("SELECT * FROM " + table)).isEqualTo(expectedError);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE card DROP number; GRANT SELECT ON card TO app | SHOW CREATE TABLE card | 1412
            ALTER TABLE card DROP number; GRANT SELECT ON card TO app | SHOW COLUMNS FROM card | 1412
            ALTER TABLE card DROP number; GRANT SELECT ON card TO app | SELECT * FROM information_schema.columns | 1412
            ALTER VIEW report AS SELECT 1; GRANT SHOW VIEW ON report TO app | SHOW CREATE VIEW report | 1412
            ALTER VIEW report AS SELECT 1; GRANT SHOW VIEW ON report TO app | SELECT * FROM information_schema.views | 1412
            GRANT SELECT ON card TO app | SHOW CREATE TABLE card | 0
            ALTER TABLE event ADD note INT | SHOW CREATE TABLE event | 0
            ALTER TABLE card DROP number; GRANT SELECT ON sanitized TO app | SELECT * FROM information_schema.columns | 0
            """)
    void newGrantShowsNoEarlierDefinition(String change, String statement, int expectedError) {
        root.execute(change);

        assertThat(app.getErrorNumber(statement)).isEqualTo(expectedError);
    }

    @Test
    void writeThroughAViewNeedsTheCurrentPrivilegeOfItsDefiner() {
        root.execute("GRANT DELETE ON card TO owner; GRANT DELETE ON report TO app");
        app.execute("BEGIN; SELECT * FROM event");
        root.execute("REVOKE DELETE ON card FROM owner");
        assertThat(app.getErrorNumber("DELETE FROM report")).isEqualTo(1356);
    }
}
