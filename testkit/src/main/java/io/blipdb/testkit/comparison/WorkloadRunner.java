package io.blipdb.testkit.comparison;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import io.blipdb.bench.client.Target;
import io.blipdb.bench.contention.HotSale;
import io.blipdb.bench.contention.HotSaleResult;
import io.blipdb.bench.contention.SalePattern;
import io.blipdb.bench.load.Latencies;
import io.blipdb.bench.load.LatencySummary;
import io.blipdb.bench.load.LiveReporter;
import io.blipdb.bench.load.LoadGenerator;
import io.blipdb.bench.load.LoadOptions;
import io.blipdb.bench.onsale.OnSale;
import io.blipdb.bench.onsale.OnSaleResult;
import io.blipdb.server.local.CpuAffinity;
import io.blipdb.testkit.fault.ClusterUnderTest;
import io.blipdb.testkit.fault.host.SystemCommands;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs the named workloads, each with the same client and settings, against one cluster. */
final class WorkloadRunner {
    private static final List<String> SYSBENCH_WORKLOADS =
            List.of("oltp_write_only", "oltp_update_non_index", "oltp_read_write", "oltp_point_select");
    static final List<String> WORKLOADS = Stream.of(
                    List.of("onsale", "onsale_procedures", "onsale_fixed_rate"),
                    SYSBENCH_WORKLOADS,
                    Arrays.stream(SalePattern.values())
                            .map(pattern -> pattern.name().toLowerCase(Locale.ROOT))
                            .toList())
            .flatMap(List::stream)
            .toList();

    private static final int MAXIMUM_WRITE_RATE = 50_000;

    private final ClusterUnderTest cluster;
    private final Duration warmup;
    private final Duration duration;
    private final int fixedWriteRate;
    private final Path workDirectory;
    private boolean sysbenchPrepared;

    WorkloadRunner(
            ClusterUnderTest cluster, Duration warmup, Duration duration, int fixedWriteRate, Path workDirectory) {
        this.cluster = cluster;
        this.warmup = warmup;
        this.duration = duration;
        this.fixedWriteRate = fixedWriteRate;
        this.workDirectory = workDirectory;
    }

    Throughput runWorkload(String workload, int connectionsPerNode)
            throws IOException, SQLException, InterruptedException {
        if (workload.startsWith("onsale")) {
            return runOnSale(
                    !workload.equals("onsale_fixed_rate"), workload.equals("onsale_procedures"), connectionsPerNode);
        }
        return SYSBENCH_WORKLOADS.contains(workload)
                ? runSysbench(workload, connectionsPerNode)
                : runHotSale(SalePattern.valueOf(workload.toUpperCase(Locale.ROOT)), connectionsPerNode);
    }

    private Throughput runOnSale(boolean closedLoop, boolean usesProcedures, int connectionsPerNode)
            throws IOException, SQLException, InterruptedException {
        PrintStream discard = new PrintStream(OutputStream.nullOutputStream(), false, UTF_8);
        LoadOptions options = new LoadOptions(
                closedLoop ? MAXIMUM_WRITE_RATE : fixedWriteRate,
                LoadOptions.DEFAULT_READS_PER_WRITE,
                closedLoop,
                connectionsPerNode,
                Math.min(CpuAffinity.readAllowedCores().size(), connectionsPerNode),
                1);
        try (OnSale onSale =
                OnSale.loadData(cluster.clientTarget(), options, warmup.plus(duration), 20_000_000, discard)) {
            if (usesProcedures) {
                onSale.useProcedures();
            }
            LoadGenerator generator = onSale.startLoad(warmup);
            Thread.sleep(warmup);
            CpuMeter meter = new CpuMeter(cluster);
            Latencies latencies = LiveReporter.reportSeconds(generator, duration.toSeconds(), "", discard);
            LatencySummary writes = LatencySummary.of(latencies.writes(), (double) duration.toSeconds());
            CpuMeter.Usage cpuUsage = meter.measureUsage();
            OnSaleResult result = onSale.verifyNodes(generator.stop(), cluster.target());
            result.printSummary(System.out);
            long retryCount = result.load().retryCount();
            return new Throughput(
                    writes.perSecond(),
                    writes.p99Millis(),
                    100.0 * retryCount / (retryCount + result.load().encodedSamples().length),
                    cpuUsage);
        }
    }

    private Throughput runHotSale(SalePattern pattern, int connectionsPerNode)
            throws IOException, SQLException, InterruptedException {
        // The warm-up is a separate sale, since the cost of counting orders grows with the number sold.
        loadHotSale(pattern).runSale(connectionsPerNode, Duration.ZERO, warmup);
        HotSale sale = loadHotSale(pattern);
        CpuMeter meter = new CpuMeter(cluster);
        HotSaleResult result = sale.runSale(connectionsPerNode, Duration.ZERO, duration);
        System.out.println(result.formatLine());
        HotSaleResult.Timing timing = result.timing();
        return new Throughput(
                timing.buyers().perSecond(), timing.buyers().p99Millis(), timing.abortPercent(), meter.measureUsage());
    }

    private HotSale loadHotSale(SalePattern pattern) throws IOException, SQLException {
        HotSale sale = new HotSale(cluster.clientTarget(), pattern, pattern.getDefaultStock(), null);
        sale.loadData();
        return sale;
    }

    private Throughput runSysbench(String workload, int connectionsPerNode) throws IOException, SQLException {
        // With hundreds of threads, sysbench's Lua compiler stalls some of them for seconds, against any server.
        Path script = Files.writeString(workDirectory.resolve("workload.lua"), "jit.off() require('" + workload + "')");
        List<HostAndPort> endpoints = cluster.clientTarget().endpoints();
        if (!sysbenchPrepared) {
            cluster.target().createDatabase();
            invokeSysbench(script, endpoints.subList(0, 1), 4, duration, "prepare");
            sysbenchPrepared = true;
        }
        int threadCount = connectionsPerNode * endpoints.size();
        invokeSysbench(script, endpoints, threadCount, warmup, "run");
        CpuMeter meter = new CpuMeter(cluster);
        String report = invokeSysbench(script, endpoints, threadCount, duration, "run");
        double perSecond = findNumber(report, "transactions: +\\d+ +\\(");
        double abortsPerSecond = findNumber(report, "ignored errors: +\\d+ +\\(");
        return new Throughput(
                perSecond,
                findNumber(report, "99th percentile: +"),
                100 * abortsPerSecond / (abortsPerSecond + perSecond),
                meter.measureUsage());
    }

    /** Ids are explicit, since Galera's AUTO_INCREMENT leaves gaps that would turn most updates into no-ops. */
    private String invokeSysbench(
            Path script, List<HostAndPort> endpoints, int threadCount, Duration time, String action)
            throws IOException {
        Target target = cluster.target();
        return SystemCommands.runCommand(
                "sysbench",
                script,
                "--mysql-host="
                        + endpoints.stream()
                                .map(HostAndPort::getHost)
                                .distinct()
                                .collect(Collectors.joining(",")),
                "--mysql-port="
                        + endpoints.stream()
                                .map(endpoint -> Integer.toString(endpoint.getPort()))
                                .distinct()
                                .collect(Collectors.joining(",")),
                "--mysql-user=" + target.user(),
                "--mysql-password=" + target.password(),
                "--mysql-db=" + target.database(),
                "--tables=4",
                "--table-size=250000",
                "--auto_inc=off",
                "--rand-type=uniform",
                "--percentile=99",
                "--mysql-ignore-errors=1213,1020,1205,3101",
                "--threads=" + threadCount,
                "--time=" + time.toSeconds(),
                action);
    }

    private static double findNumber(String report, String prefixPattern) {
        Matcher matcher = Pattern.compile(prefixPattern + "([0-9.]+)").matcher(report);
        checkState(matcher.find(), "no '%s' in the output of sysbench: %s", prefixPattern, report);
        return Double.parseDouble(matcher.group(1));
    }
}
