package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MovingRowLockTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection holder = database.connect();
    private final TestConnection other = database.connect();

    @ParameterizedTest(name = "lock granted behind the fence: {0}")
    @CsvSource({"false, 3572", "true, 0"})
    void commitThatItsMoveInterruptsKeepsOnlyAReportedLock(boolean isFenced, int expectedError) {
        holder.execute("CREATE TABLE seat (id INT PRIMARY KEY, buyer INT); INSERT INTO seat VALUES (1, NULL)");
        holder.runSession(
                session -> session.getState().getTransaction().getLockOwner().setRoutedConnection(session.getId(), 0));
        holder.execute("BEGIN; UPDATE seat SET buyer = 7 WHERE id = 1");
        holder.runSession(session -> session.getMigration().recordResponse(() -> isFenced));
        var hasStarted = new CompletableFuture<Boolean>();
        var commitPermit = new CompletableFuture<Boolean>();
        holder.setCommitListener((_, _) -> hasStarted.complete(true));
        holder.setCommitPermit(commitPermit);
        CompletableFuture<?> commit = holder.submit("COMMIT");
        hasStarted.join();

        holder.runSession(session -> session.getMigration().keepRowLocks());
        commitPermit.completeExceptionally(new SqlException(ErrorCode.QUERY_INTERRUPTED));
        commit.handle((_, _) -> true).join();

        // This request follows a release in the log.
        other.execute("BEGIN; SELECT id FROM seat WHERE id = 2 FOR UPDATE");
        assertThat(other.getErrorNumber("SELECT id FROM seat WHERE id = 1 FOR UPDATE NOWAIT"))
                .isEqualTo(expectedError);
    }
}
