package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import io.blipdb.sql.testing.TestResult;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes the catalog while the query of CREATE TABLE ... SELECT runs. */
@Timeout(120)
class ConcurrentCreationTest {
    private static final String CHILD = "CREATE TABLE child (id INT, FOREIGN KEY (id) REFERENCES parent (id))";
    private static final String OTHER_CHILD = "CREATE TABLE other (id INT, FOREIGN KEY (id) REFERENCES parent (id))";
    private static final String REPLACEMENT = "CREATE OR REPLACE TABLE parent";
    private static final String TABLE_LOCK = "LOCK TABLES parent READ; UNLOCK TABLES";

    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection creator = database.connect();
    private final TestConnection other = database.connect();

    @BeforeEach
    void createParent() {
        creator.execute("CREATE TABLE parent (id INT PRIMARY KEY); INSERT INTO parent VALUES (1)");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {CHILD + '|' + OTHER_CHILD, CHILD + '|' + TABLE_LOCK, REPLACEMENT + "|TRUNCATE parent"})
    void changeThatKeepsTheRowsValidDoesNotRepeatTheQuery(String definition, String change) {
        assertThat(createDuringChange(definition, change)).isZero();
        assertThat(creator.queryRow("SELECT RELEASE_ALL_LOCKS()"))
                .as("the GET_LOCK calls of the query")
                .isEqualTo("2");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                CHILD + "|TRUNCATE parent|1452",
                CHILD + "|DELETE FROM parent|1452",
                CHILD + "|DROP TABLE parent|1452",
                CHILD + "|RENAME TABLE parent TO renamed|1824",
                REPLACEMENT + '|' + OTHER_CHILD + "|3730"
            })
    void changeThatViolatesAForeignKeyFailsTheCreation(String definition, String change, int errorNumber) {
        assertThat(createDuringChange(definition, change)).isEqualTo(errorNumber);
    }

    /** Returns the error number of the creation. Each execution of its query acquires two named locks. */
    private int createDuringChange(String definition, String change) {
        other.execute("DO GET_LOCK('resume', 0)");
        CompletableFuture<TestResult> creation =
                creator.submit(definition + " SELECT GET_LOCK('started', 0) AS id, GET_LOCK('resume', 100) AS n");
        while (other.queryRow("SELECT IS_FREE_LOCK('started')").equals("1")) {
            assertThat(creation).isNotDone();
        }
        other.execute(change);
        if (change.equals(TABLE_LOCK)) {
            // UNLOCK TABLES releases in the background. A write of another session waits for that.
            database.connect().execute("DELETE FROM parent WHERE id = 0");
        }
        other.execute("DO RELEASE_LOCK('resume')");
        return TestConnection.getErrorNumber(creation);
    }
}
