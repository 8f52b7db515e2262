package io.blipdb.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class WarmUpTest {
    @TempDir
    Path directory;

    @Test
    void everyStatementSucceedsAsTextAndAsPreparedStatement() throws Exception {
        try (ScratchDatabase database = new ScratchDatabase()) {
            database.start(directory.resolve("scratch"));
            AtomicInteger remainingCount = new AtomicInteger(110);
            new WarmUpClient(database, "test").runStatements(() -> remainingCount.getAndDecrement() > 0);

            try (Connection connection = database.openConnection(false);
                    ResultSet result = connection
                            .createStatement()
                            .executeQuery("SELECT COUNT(*) FROM test.documents WHERE state = 'final'")) {
                assertThat(result.next()).isTrue();
                assertThat(result.getInt(1)).isEqualTo(110);
            }
        }
    }

    @Test
    void closingStopsTheWarmUpAndDeletesItsDirectory() throws Exception {
        Path scratchDirectory = directory.resolve("scratch");
        try (WarmUp warmUp = WarmUp.start(scratchDirectory, Duration.ofHours(1), System::nanoTime)) {
            waitUntil(() -> warmUp.getIterationCount() > 0);
            assertThat(scratchDirectory).isNotEmptyDirectory();
        }
        waitUntil(() -> Files.notExists(scratchDirectory));
    }

    @Test
    void disabledWarmUpOnlyDeletesWhatACrashLeft() throws Exception {
        Path scratchDirectory = directory.resolve("scratch");
        Files.createDirectories(scratchDirectory.resolve("store"));
        try (WarmUp warmUp = WarmUp.start(scratchDirectory, Duration.ZERO, () -> 0)) {
            waitUntil(() -> Files.notExists(scratchDirectory));
            assertThat(warmUp.getIterationCount()).isZero();
        }
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(10);
        }
    }
}
