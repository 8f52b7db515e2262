package io.blipdb.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import io.blipdb.testkit.client.ClientDatabase;
import io.blipdb.testkit.client.SharedCluster;
import io.blipdb.testkit.history.checker.ErrorPolicy;
import io.blipdb.testkit.history.checker.Violations;
import io.blipdb.testkit.history.checker.Violations.Kind;
import io.blipdb.testkit.history.client.SqlConnection;
import io.blipdb.testkit.history.workload.WorkloadType;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows that each workload, with its real statements and checker, notices the defect that it is meant for. */
@ExtendWith(SharedCluster.class)
class BrokenServerTest {
    private static final int MAXIMUM_OPERATION_COUNT = 20_000;

    @ParameterizedTest
    @CsvSource(textBlock = """
            LIST_APPEND,          UNCERTIFIED_READS,            DEPENDENCY_CYCLE
            LIST_APPEND,          NO_READ_BARRIER,              DEPENDENCY_CYCLE
            LIST_APPEND,          ACKNOWLEDGED_COMMIT_DROPPED,  LOST_WRITE
            LIST_APPEND,          CONFLICT_AFTER_COMMIT,        UNEXPECTED_WRITE
            LIST_APPEND,          AUTOCOMMIT_APPLIED_TWICE,     UNEXPECTED_WRITE
            LIST_APPEND,          SAVEPOINT_ROLLBACK_IGNORED,   UNEXPECTED_WRITE
            SNAPSHOT_LIST_APPEND, SNAPSHOT_PER_STATEMENT,       DEPENDENCY_CYCLE
            AGGREGATE_READ,       UNCERTIFIED_READS,            DEPENDENCY_CYCLE
            AGGREGATE_READ,       NO_READ_BARRIER,              DEPENDENCY_CYCLE
            FRESH_READ,           NO_READ_BARRIER,              WRONG_ANSWER
            BANK,                 SNAPSHOT_PER_STATEMENT,       WRONG_ANSWER
            BANK,                 NOT_PRIMARY_AFTER_COMMIT,     UNEXPECTED_WRITE
            SEAT_SALE,            LOCKING_READS_IGNORED,        LOST_WRITE
            SEAT_SALE,            SEAT_CONDITION_IGNORED,       LOST_WRITE
            GUARDED_COUNTER,      GUARD_IGNORED,                WRONG_ANSWER
            GUARDED_COUNTER,      SAVEPOINT_ROLLBACK_IGNORED,   WRONG_ANSWER
            COUNT_THEN_INSERT,    LOCKING_READS_IGNORED,        WRONG_ANSWER
            COUNT_THEN_INSERT,    UNCERTIFIED_READS,            WRONG_ANSWER
            UNIQUE_KEY,           UNIQUE_KEY_IGNORES_COLLATION, WRONG_ANSWER
            FOREIGN_KEY,          FOREIGN_KEYS_IGNORED,         WRONG_ANSWER
            AUTO_INCREMENT,       GENERATED_KEY_REUSED,         LOST_WRITE
            AUTO_INCREMENT,       GENERATED_KEYS_BY_NODE,       WRONG_ANSWER
            INTERRUPTED_TRANSACTION, NOT_PRIMARY_WITHOUT_ROLLBACK, UNEXPECTED_WRITE
            EXTERNAL_EFFECT,      LOCKING_READS_IGNORED,        REPEATED_EFFECT
            TABLE_LOCK,           TABLE_LOCKS_IGNORED,          WRONG_ANSWER
            SCHEMA_CHANGE,        INCOMPLETE_INDEX,             WRONG_ANSWER
            """)
    void workloadDetectsDefect(
            WorkloadType workload, BrokenConnection.Defect defect, Kind expected, ClientDatabase database)
            throws Exception {
        SqlConnection.Factory factory = TestConnections.createFactory(database);
        List<WorkloadType> workloads =
                workload == WorkloadType.SCHEMA_CHANGE ? List.of(workload, WorkloadType.FRESH_READ) : List.of(workload);
        Violations violations = new Violations(_ -> {});

        // Some defects need a race. Most show in a short history, and a long one makes the detection certain.
        for (int operationCount = 150;
                operationCount <= MAXIMUM_OPERATION_COUNT
                        && !violations.getKinds().contains(expected);
                operationCount *= 5) {
            try (SqlConnection connection = factory.openConnection(0)) {
                connection.executeSql("DROP DATABASE " + database.getName());
                connection.executeSql("CREATE DATABASE " + database.getName());
            }
            try (Round round = new Round(workloads, nodeIndex -> new BrokenConnection(defect, factory, nodeIndex))) {
                round.startClients(database.getCluster().getNodes().size(), 2, new SplittableRandom(operationCount));
                Stopwatch stopwatch = Stopwatch.createStarted();
                while (round.getOperationCount() < operationCount
                        && stopwatch.elapsed().toMinutes() < 1) {
                    Thread.sleep(10);
                }
                round.checkHistory(ErrorPolicy.forDirectConnections(false), violations);
            }
        }

        assertThat(violations.getKinds()).contains(expected);
    }
}
