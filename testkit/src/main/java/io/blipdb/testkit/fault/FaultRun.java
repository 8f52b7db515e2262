package io.blipdb.testkit.fault;

import com.google.common.collect.Comparators;
import com.google.common.io.Closer;
import io.blipdb.bench.load.LoadGenerator;
import io.blipdb.bench.load.LoadOptions;
import io.blipdb.bench.onsale.OnSale;
import io.blipdb.bench.onsale.OnSaleResult;
import io.blipdb.testkit.fault.host.TestHosts;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * One on-sale on a new cluster, through a sequence of blips.
 *
 * @param warmup load before the first blip; the rate rises during its first three quarters
 * @param observation time after each blip whose arrivals count toward it
 */
public record FaultRun(
        ClusterUnderTest.Launcher launcher,
        int nodeCount,
        LoadOptions load,
        long historyBytes,
        Duration warmup,
        Duration observation,
        Path workDirectory) {
    /** The observation with which blip p99 is defined. */
    public static final Duration STANDARD_OBSERVATION = Duration.ofSeconds(10);

    public static final Duration NO_LOAD_LIMIT = Duration.ofMillis(Long.MAX_VALUE);

    /** How long a blip is delayed while requests from before it are still queued, which would count toward it. */
    private static final Duration BACKLOG_TIMEOUT = Duration.ofSeconds(20);

    public FaultRunResult runBlips(String title, List<Blip> blips, PrintStream output)
            throws IOException, SQLException, InterruptedException {
        return runBlips(title, blips, NO_LOAD_LIMIT, output);
    }

    /** Injects the first of {@code blips}, and as many of the next as certainly end within {@code loadLimit}. */
    public FaultRunResult runBlips(String title, List<Blip> blips, Duration loadLimit, PrintStream output)
            throws IOException, SQLException, InterruptedException {
        try (TestHosts hosts = new TestHosts(nodeCount, workDirectory)) {
            ClusterUnderTest cluster =
                    launcher.startCluster(hosts, blips.stream().anyMatch(blip -> blip.fault() == FaultType.DISK_STALL));
            hosts.pinLoadGenerator();
            return runBlips(hosts, cluster, title, blips, loadLimit, output);
        }
    }

    /** Injects {@code blips} into a cluster that already runs on {@code hosts}. */
    public FaultRunResult runBlips(
            TestHosts hosts,
            ClusterUnderTest cluster,
            String title,
            List<Blip> blips,
            Duration loadLimit,
            PrintStream output)
            throws IOException, SQLException, InterruptedException {
        Duration duration = Comparators.max(
                computeMaximumDuration(blips.subList(0, 1)), Comparators.min(loadLimit, computeMaximumDuration(blips)));
        OnSale onSale = OnSale.loadData(cluster.clientTarget(), load, duration, historyBytes, output);
        hosts.registerTeardown(onSale::close);
        LoadGenerator generator = onSale.startLoad(warmup.multipliedBy(3).dividedBy(4));
        Thread.sleep(warmup);
        BlipInjector injector = new BlipInjector(
                cluster,
                (fault, targetIndex) -> startFault(hosts, cluster, fault, targetIndex),
                generator,
                new SplittableRandom(load.seed()));
        List<InjectedBlip> injected = new ArrayList<>();
        for (Blip blip : blips) {
            if (!injected.isEmpty()
                    && generator.getElapsedMillis()
                            > loadLimit.minus(computeMaximumDuration(blip)).toMillis()) {
                break;
            }
            long waitedMillis = waitForEmptyBacklog(generator);
            output.println(
                    "Injecting " + blip.formatLabel() + " after waiting " + waitedMillis + " ms for queued requests");
            injected.add(injector.injectBlip(blip, observation.toMillis()));
        }
        long endMillis = generator.getElapsedMillis();
        OnSaleResult result = onSale.verifyNodes(generator.stop(), cluster.target());
        result.printSummary(output);
        List<BlipMeasurement> measurements = injected.stream()
                .map(blip -> BlipMeasurement.compute(
                        blip, observation.toMillis(), result.load().streamWrites()))
                .toList();
        return new FaultRunResult(
                title,
                measurements,
                result.getFailedRequestCount(),
                result.getViolationCount(),
                result.findingExamples(),
                LatencyTimeline.compute(injected, endMillis, result.load().streamWrites()));
    }

    /** Starts {@code fault}; closing the result heals it. */
    public static Closeable startFault(TestHosts hosts, ClusterUnderTest cluster, FaultType fault, int targetIndex)
            throws IOException {
        return startFault(hosts, cluster.processIds(), fault, targetIndex);
    }

    /** The fault is confined to the first hosts, which run {@code processIds}, and to the links among them. */
    public static Closeable startFault(TestHosts hosts, List<Long> processIds, FaultType fault, int targetIndex)
            throws IOException {
        return switch (fault) {
            case PAUSE -> TestHosts.pauseProcess(processIds.get(targetIndex));
            case CPU_STARVATION ->
                TestHosts.starveProcess(hosts.getCores().getNodeCores(targetIndex), processIds.get(targetIndex));
            case DISK_STALL -> hosts.stallDisk(targetIndex);
            case HOST_ISOLATION -> {
                Closer repairs = Closer.create();
                repairs.register(startFault(hosts, processIds, FaultType.NODE_ISOLATION, targetIndex));
                repairs.register(hosts.getNetwork().cutClientLink(targetIndex));
                yield repairs;
            }
            default -> {
                hosts.getNetwork()
                        .dropPackets(fault.selectLinks(processIds.size(), targetIndex), fault.getLossPercent());
                yield hosts.getNetwork()::healLinks;
            }
        };
    }

    private Duration computeMaximumDuration(List<Blip> blips) {
        return blips.stream().map(this::computeMaximumDuration).reduce(warmup, Duration::plus);
    }

    private Duration computeMaximumDuration(Blip blip) {
        return observation.plus(BACKLOG_TIMEOUT).plusMillis(blip.durationMillis());
    }

    private static long waitForEmptyBacklog(LoadGenerator generator) throws InterruptedException {
        long startMillis = generator.getElapsedMillis();
        while (generator.hasBacklog() && generator.getElapsedMillis() - startMillis < BACKLOG_TIMEOUT.toMillis()) {
            Thread.sleep(100);
        }
        return generator.getElapsedMillis() - startMillis;
    }
}
