package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import io.blipdb.sql.testing.TestResult;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A write that takes longer than each of the changes that another session makes to its table without a pause. */
@Timeout(120)
class WriteDuringChangesTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection writer = database.connect();
    private final TestConnection changer = database.connect();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            BEGIN | MODIFY price DECIMAL(10, %d)
            BEGIN | ALTER price SET DEFAULT %d
            BEGIN | MODIFY price DECIMAL(10, %d), LOCK = SHARED
            DO 0  | MODIFY price DECIMAL(10, %d)
            DO 0  | MODIFY price DECIMAL(10, %d), LOCK = SHARED
            """)
    void writeCompletes(String start, String action) {
        writer.execute(
                "CREATE TABLE seat (id INT PRIMARY KEY, sold INT, price INT); INSERT INTO seat VALUES (1, 0, 1)");

        CompletableFuture<TestResult> write =
                writer.submit(start + "; UPDATE seat SET sold = sold + 1 WHERE SLEEP(0.3) = 0; COMMIT");
        for (int changeCount = 0; !write.isDone(); changeCount++) {
            changer.execute("ALTER TABLE seat " + action.formatted(changeCount % 2));
        }

        assertThat(TestConnection.getErrorNumber(write)).isZero();
        assertThat(writer.query("SELECT sold FROM seat")).containsExactly("1");
    }
}
