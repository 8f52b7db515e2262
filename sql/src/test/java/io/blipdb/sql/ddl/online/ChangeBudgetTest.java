package io.blipdb.sql.ddl.online;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.MemoryAccount;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The expressions of a schema change have a memory budget and can be interrupted. */
class ChangeBudgetTest {
    private static final String LARGE_VALUE_CHANGE = "ALTER TABLE t ADD size INT AS (LENGTH(REPEAT('x', n))) STORED";

    private final TestDatabase database = new TestDatabase();
    private final TestConnection client = database.connect();
    private final MemoryAccount otherStatements = new MemoryAccount();

    @TempDir
    private Path directory;

    @BeforeEach
    void createTable() {
        // Otherwise the node would finish a paused change by itself on a slow machine.
        database.getEngine().getCatalogService().close();
        client.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 4000000)");
    }

    @AfterEach
    void closeDatabase() {
        otherStatements.reset();
        database.close();
    }

    @Test
    void valuesBeyondTheLimitFailTheChange() {
        // Each operand has 60 MB, and is charged four times.
        long operandCount = MemoryAccount.PROCESS_LIMIT_BYTES / 240_000_000 + 1;
        String sum = String.join(" + ", Collections.nCopies((int) operandCount, "LENGTH(REPEAT('x', n * 15))"));

        assertThat(client.getErrorNumber("ALTER TABLE t ADD size BIGINT AS (" + sum + ") STORED"))
                .isEqualTo(1038);

        assertThat(client.query("SELECT * FROM t")).containsExactly("1|4000000");
    }

    @Test
    void batchWaitsForMemoryThatOtherStatementsHold() {
        var change = new PausedChange(database, LARGE_VALUE_CHANGE);
        reserveAllMemory();

        assertThat(change.executeStep()).isTrue();
        assertThat(client.query("SELECT phase FROM performance_schema.blipdb_schema_changes"))
                .hasSize(1);
        otherStatements.reset();

        assertThat(change.finishChange()).isZero();
        assertThat(client.query("SELECT size FROM t")).containsExactly("4000000");
    }

    @Test
    void writerIsChargedForThePendingExpressions() {
        new PausedChange(database, LARGE_VALUE_CHANGE);
        reserveAllMemory();

        assertThat(client.getErrorNumber("INSERT INTO t VALUES (2, 4000000)")).isEqualTo(1038);
    }

    @Test
    void interruptionEndsTheEvaluationOfABatch() {
        // The second row fails the change if the batch reaches it.
        client.execute("INSERT INTO t VALUES (2, 0)");
        var change = new PausedChange(database, "ALTER TABLE t ADD CHECK (LENGTH(REPEAT('x', n)) > 0)");

        assertThat(change.finishChange(() -> {
                    throw new SqlException(ErrorCode.QUERY_INTERRUPTED);
                }))
                .isEqualTo(1317);
    }

    @Test
    void batchEndsWhenAnotherNodeCancelsItsChange() {
        client.execute("INSERT INTO t VALUES (2, 4000000), (3, 4000000), (4, 4000000)");
        var change = new PausedChange(database, LARGE_VALUE_CHANGE);
        var checkCount = new AtomicInteger();

        int errorNumber = change.finishChange(() -> {
            checkCount.incrementAndGet();
            new SchemaChangeRunner(change.transactions, change.getId(), change.loadProbe)
                    .cancelChange(new SqlException(ErrorCode.QUERY_TIMEOUT));
        });

        assertThat(errorNumber).isEqualTo(ErrorCode.QUERY_TIMEOUT.getNumber());
        assertThat(checkCount).hasValue(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void onlyTheSecondHeapExhaustionFailsTheChange(int outOfMemoryCount) throws IOException {
        var change = new PausedChange(database, "CREATE INDEX i ON t (n)");
        for (int crashIndex = 0; crashIndex < 4; crashIndex++) {
            crashDuringExecution(change, crashIndex < outOfMemoryCount);
        }

        try (var _ = new SchemaChangeRecovery(
                change.transactions, change.loadProbe, new ExecutionMarkers(directory), Duration.ofMillis(20))) {
            // It waits for the end of the pending change.
            client.execute("ALTER TABLE t ADD other INT");
        }

        assertThat(change.finishChange()).isEqualTo(outOfMemoryCount == 2 ? 1041 : 0);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void repeatedReportOfOneHeapExhaustionCountsOnce() {
        var change = new PausedChange(database, "CREATE INDEX i ON t (n)");
        var runner = new SchemaChangeRunner(change.transactions, change.getId(), change.loadProbe);

        runner.recordOutOfMemory(7);
        runner.recordOutOfMemory(7);
        assertThat(runner.executeStep()).isTrue();
        runner.recordOutOfMemory(8);

        assertThat(change.finishChange()).isEqualTo(1041);
    }

    private void reserveAllMemory() {
        otherStatements.reserve(MemoryAccount.STATEMENT_POOL.getAvailableBytes() - (1 << 20));
    }

    /** Leaves the files of a process that has ended while it executed {@code change}. */
    private void crashDuringExecution(PausedChange change, boolean isOutOfMemory) throws IOException {
        var markers = new ExecutionMarkers(directory);
        if (isOutOfMemory) {
            Files.createFile(ExecutionMarkers.getOutOfMemoryFile(directory));
            assertThatExceptionOfType(OutOfMemoryError.class)
                    .isThrownBy(() -> markers.callWithMarker(change.getId(), () -> {
                        throw new OutOfMemoryError();
                    }));
        } else {
            Files.createFile(markers.callWithMarker(change.getId(), this::findRunningMarker));
        }
    }

    private Path findRunningMarker() {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.getFileName().toString().startsWith("running"))
                    .findFirst()
                    .orElseThrow();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
