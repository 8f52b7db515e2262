package io.blipdb.testkit.onsale;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.bench.BenchCommand;
import io.blipdb.bench.client.Target;
import io.blipdb.bench.load.LoadGenerator;
import io.blipdb.bench.load.LoadOptions;
import io.blipdb.bench.load.LoadResult;
import io.blipdb.bench.onsale.Findings;
import io.blipdb.bench.onsale.OnSale;
import io.blipdb.bench.onsale.OnSaleResult;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.testkit.fault.BlipDbLauncher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** Shows that the on-sale's checks fail when the stored rows contradict what the clients were told. */
class OnSaleVerificationTest {
    private static LocalCluster cluster;
    private static final AtomicInteger databaseCount = new AtomicInteger();

    private Target target;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = LocalCluster.create(directory, 1);
        cluster.start();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @BeforeEach
    void selectNewDatabase() throws IOException {
        Target root = BlipDbLauncher.describeCluster(cluster).target();
        target = new Target(
                root.endpoints(), root.user(), root.password(), "onsale" + databaseCount.incrementAndGet(), null);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            LOST_WRITE           | DELETE FROM bookings WHERE status = 'purchased' AND event_id > 0 LIMIT 1
            FAILED_WRITE_VISIBLE | UPDATE bookings SET status = 'refunded' WHERE status = 'purchased' AND event_id > 0 LIMIT 1
            DOUBLE_SALE          | UPDATE bookings SET status = 'purchased'
            INCONSISTENT_ROWS    | DELETE FROM tickets LIMIT 1
            INCONSISTENT_ROWS    | UPDATE seats SET status = 'free' WHERE status = 'sold' LIMIT 1
            """)
    void tamperedRowsAreReported(Findings.Kind expected, String sql) throws Exception {
        try (OnSale onSale = loadOnSale()) {
            LoadGenerator generator = onSale.startLoad(Duration.ZERO);
            for (int round = 0; round < 4; round++) {
                NodeCrashTest.waitForCommits(generator);
            }
            LoadResult load = generator.stop();
            assertThat(onSale.verifyNodes(load).findingExamples()).isEmpty();

            executeUpdate(sql);

            assertThat(onSale.verifyNodes(load).findingCounts()).containsKey(expected);
        }
    }

    @Test
    @Timeout(300)
    void commitBetweenTheReadsOfAVerificationIsNotReportedAsPartial() throws Exception {
        try (OnSale onSale = loadOnSale();
                ExecutorService executor = Executors.newSingleThreadExecutor();
                Connection connection = target.openConnection(0);
                Statement statement = connection.createStatement()) {
            LoadGenerator generator = onSale.startLoad(Duration.ZERO);
            NodeCrashTest.waitForCommits(generator);
            LoadResult load = generator.stop();
            statement.execute("LOCK TABLES ledger WRITE");
            Future<OnSaleResult> verification = executor.submit(() -> onSale.verifyNodes(load));
            while (!isReadingLedger(statement)) {
                Thread.sleep(Duration.ofMillis(10));
            }

            assertThat(statement.executeUpdate("DELETE FROM ledger")).isPositive();
            statement.execute("UNLOCK TABLES");

            assertThat(verification.get().findingExamples()).isEmpty();
        }
    }

    @Test
    void readThatMissesAnAcknowledgedRowIsReportedAsStale() throws Exception {
        try (OnSale onSale = loadOnSale()) {
            executeUpdate("DELETE FROM bookings");
            LoadGenerator generator = onSale.startLoad(Duration.ZERO);
            NodeCrashTest.waitForCommits(generator);

            assertThat(onSale.verifyNodes(generator.stop()).findingCounts()).containsOnlyKeys(Findings.Kind.STALE_READ);
        }
    }

    @Test
    void benchCommandWritesOneSampleForEachCommit(@TempDir Path directory) throws Exception {
        Path samplesFile = directory.resolve("samples.csv");

        assertThat(runBench("--samples=" + samplesFile)).isZero();

        int sampleCount = Files.readAllLines(samplesFile).size() - 1;
        assertThat(executeUpdate("DELETE FROM ledger")).isEqualTo(sampleCount);
    }

    @Test
    void benchCommandRefusesAMissedStartTime() {
        assertThatThrownBy(() -> runBench("--start-time=2020-01-01T00:00:00Z"))
                .hasMessageContaining("--start-time is 2020-01-01T00:00:00Z");
    }

    private static boolean isReadingLedger(Statement statement) throws SQLException {
        try (ResultSet rows = statement.executeQuery("SHOW FULL PROCESSLIST")) {
            while (rows.next()) {
                if (String.valueOf(rows.getString("Info")).contains("FROM ledger")) {
                    return true;
                }
            }
            return false;
        }
    }

    private int runBench(String option) throws Exception {
        return CommandLine.populateCommand(
                        new BenchCommand(),
                        "--endpoints=" + target.endpoints().getFirst(),
                        "--password=" + target.password(),
                        "--database=" + target.database(),
                        "--rate=50",
                        "--warmup=0",
                        "--duration=1",
                        "--history-gb=0",
                        option)
                .call();
    }

    private OnSale loadOnSale() throws Exception {
        return OnSale.loadData(
                target, new LoadOptions(2000, 1, true, 4, 1, 1), Duration.ofSeconds(10), 100_000, System.out);
    }

    private int executeUpdate(String sql) throws SQLException {
        try (Connection connection = target.openConnection(0);
                Statement statement = connection.createStatement()) {
            int rowCount = statement.executeUpdate(sql);
            assertThat(rowCount).isPositive();
            return rowCount;
        }
    }
}
