package io.blipdb.bench;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.bench.load.ArrivalHistograms;
import io.blipdb.bench.load.Latencies;
import io.blipdb.bench.load.LatencySummary;
import io.blipdb.bench.load.LiveReporter;
import io.blipdb.bench.load.LoadGenerator;
import io.blipdb.bench.load.LoadOptions;
import io.blipdb.bench.load.LoadResult;
import io.blipdb.bench.onsale.OnSale;
import io.blipdb.bench.onsale.OnSaleResult;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/** The {@code bench} command. */
@Command(
        name = "bench",
        subcommands = {
            HotEventCommand.class,
            AbortsCommand.class,
            StatementsCommand.class,
            NeighborCommand.class,
            MergeCommand.class
        },
        sortOptions = false,
        description =
                "Runs the on-sale against any MySQL-protocol cluster and verifies every node. Exits with 1 after a failed request or a wrong answer.")
public final class BenchCommand implements Callable<Integer> {
    /** The content of the {@code --json} file. */
    record Report(
            LatencySummary writes,
            LatencySummary reads,
            LatencySummary dispatchLag,
            long retryCount,
            long failedRequestCount,
            long violationCount) {}

    @Mixin
    private TargetOptions targetOptions = new TargetOptions();

    @Option(names = "--rate", description = "Write transactions per second over all nodes (default: ${DEFAULT-VALUE}).")
    private int writeRate = 1000;

    @Option(names = "--reads-per-write", description = "Reads for each write transaction (default: 20 per 3).")
    private double readsPerWrite = LoadOptions.DEFAULT_READS_PER_WRITE;

    @Option(
            names = "--closed-loop",
            description = "Keep every connection busy; --rate then only sizes the stock of seats.")
    private boolean closedLoop;

    @Option(names = "--procedures", description = "Send each write transaction as one CALL of a stored procedure.")
    private boolean usesProcedures;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "Measured time (default: ${DEFAULT-VALUE}).")
    private int durationSeconds = 30;

    @Option(
            names = "--warmup",
            paramLabel = "SECONDS",
            description = "Time before measuring, in which the rate rises (default: ${DEFAULT-VALUE}).")
    private int warmupSeconds = 10;

    @Option(
            names = "--history-gb",
            description = "Load past bookings up to this size first (default: ${DEFAULT-VALUE}).")
    private double historyGigabytes = 0.02;

    @Option(names = "--connections", description = "Connections per node (default: rate / 15, from 64 to 768).")
    private @Nullable Integer connectionsPerNode;

    @Option(names = "--threads", description = "Load threads (default: rate / 750, from 1 to 7).")
    private @Nullable Integer threadCount;

    @Option(names = "--seed", description = "Seed of arrivals, choices and data (default: ${DEFAULT-VALUE}).")
    private long seed = 1;

    @Option(names = "--json", paramLabel = "FILE", description = "Also write the figures to this file.")
    private @Nullable Path jsonFile;

    @Option(
            names = "--samples",
            paramLabel = "FILE",
            description = "Write the arrival time, latency and node of every write transaction to this CSV file.")
    private @Nullable Path samplesFile;

    @Option(
            names = "--histograms",
            paramLabel = "FILE",
            description = "Write the write latencies by arrival time to this file, for 'bench merge'.")
    private @Nullable Path histogramsFile;

    @Option(
            names = "--start-time",
            paramLabel = "INSTANT",
            description =
                    "Start the warm-up at this time, such as 2030-01-31T12:00:00Z, to align clients on several machines. They may share a database once its history is loaded.")
    private @Nullable Instant startTime;

    @Override
    public Integer call() throws SQLException, IOException, InterruptedException {
        checkArgument(
                durationSeconds > 0 && warmupSeconds >= 0,
                "--duration (%s) must be positive and --warmup (%s) must not be negative",
                durationSeconds,
                warmupSeconds);
        PrintStream output = System.out;
        Duration totalDuration = Duration.ofSeconds(warmupSeconds).plusSeconds(durationSeconds);
        try (OnSale onSale = OnSale.loadData(
                targetOptions.createTarget(),
                createLoadOptions(),
                totalDuration,
                (long) (historyGigabytes * 1e9),
                output)) {
            if (usesProcedures) {
                onSale.useProcedures();
            }
            LoadGenerator generator = onSale.openConnections();
            awaitStartTime();
            generator.startArrivals(Duration.ofSeconds(warmupSeconds));
            LiveReporter.reportSeconds(generator, warmupSeconds, "warm-up", output);
            Latencies latencies = LiveReporter.reportSeconds(generator, durationSeconds, "", output);
            LoadResult load = generator.stop();
            if (histogramsFile != null) {
                ArrivalHistograms histograms = new ArrivalHistograms();
                histograms.addSamples(load.streamWrites());
                histograms.writeLog(histogramsFile);
            }
            OnSaleResult result = onSale.verifyNodes(load);
            Report report = new Report(
                    LatencySummary.of(latencies.writes(), durationSeconds),
                    LatencySummary.of(latencies.reads(), durationSeconds),
                    LatencySummary.of(latencies.dispatchLag(), durationSeconds),
                    result.load().retryCount(),
                    result.getFailedRequestCount(),
                    result.getViolationCount());
            output.printf(
                    "%nWrites        %s%nReads         %s%nDispatch lag  %s%n",
                    report.writes().formatLine(),
                    report.reads().formatLine(),
                    report.dispatchLag().formatLine());
            result.printSummary(output);
            if (jsonFile != null) {
                JsonMapper.shared().writerWithDefaultPrettyPrinter().writeValue(jsonFile, report);
            }
            if (samplesFile != null) {
                result.load().writeCsv(samplesFile);
            }
            return result.isClean() ? 0 : 1;
        }
    }

    private void awaitStartTime() throws InterruptedException {
        if (startTime != null) {
            Instant now = Instant.now();
            checkArgument(
                    now.isBefore(startTime),
                    "--start-time is %s, but loading and connecting ended at %s",
                    startTime,
                    now);
            Thread.sleep(Duration.between(now, startTime));
        }
    }

    private LoadOptions createLoadOptions() {
        LoadOptions defaults = LoadOptions.forRate(writeRate, seed);
        return new LoadOptions(
                writeRate,
                readsPerWrite,
                closedLoop,
                Objects.requireNonNullElse(connectionsPerNode, defaults.connectionsPerNode()),
                Objects.requireNonNullElse(threadCount, defaults.threadCount()),
                seed);
    }
}
