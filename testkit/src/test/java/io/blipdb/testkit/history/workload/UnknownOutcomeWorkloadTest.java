package io.blipdb.testkit.history.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.blipdb.testkit.history.checker.Violations;
import io.blipdb.testkit.history.checker.Violations.Kind;
import io.blipdb.testkit.history.client.Session;
import io.blipdb.testkit.history.client.SqlConnection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class UnknownOutcomeWorkloadTest {
    /** Loses the connection of an INSERT, and commits it after the first query. */
    private static final class LateServer implements SqlConnection {
        private int queryCount;

        @Override
        public Reply executeSql(String sql, Object... parameters) throws SQLException {
            if (sql.startsWith("INSERT")) {
                throw new SQLException("connection lost");
            }
            return queryCount++ == 0 ? new Reply(List.of(), 0) : new Reply(List.of(List.of("1")), 1);
        }

        @Override
        public void close() {}
    }

    @Test
    void bookingThatAppearsAfterItWasFoundAbsentIsReported() throws SQLException {
        Workload workload = new UnknownOutcomeWorkload(Duration.ZERO);
        SqlConnection server = new LateServer();
        RandomGenerator random = new SplittableRandom(1);
        Session booking = new Session(1, server);
        SQLException failure = catchThrowableOfType(SQLException.class, () -> workload.runOperation(booking, random));
        workload.runOperation(new Session(2, server), random);

        Violations violations = new Violations(_ -> {});
        workload.checkHistory(List.of(booking.finishOperation(0, failure)), server, violations);

        assertThat(violations.getKinds()).containsExactly(Kind.LATE_COMMIT);
    }
}
