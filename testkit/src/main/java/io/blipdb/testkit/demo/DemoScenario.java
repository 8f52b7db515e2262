package io.blipdb.testkit.demo;

import io.blipdb.bench.load.LatencySummary;
import io.blipdb.bench.load.LiveReporter;
import io.blipdb.bench.load.LoadGenerator;
import io.blipdb.bench.load.LoadOptions;
import io.blipdb.bench.onsale.OnSale;
import io.blipdb.bench.onsale.OnSaleResult;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.fault.Blip;
import io.blipdb.testkit.fault.BlipDbLauncher;
import io.blipdb.testkit.fault.BlipInjector;
import io.blipdb.testkit.fault.BlipMeasurement;
import io.blipdb.testkit.fault.ClusterStatus;
import io.blipdb.testkit.fault.ClusterUnderTest;
import io.blipdb.testkit.fault.FaultRun;
import io.blipdb.testkit.fault.FaultType;
import io.blipdb.testkit.fault.InjectedBlip;
import io.blipdb.testkit.fault.LocalRouters;
import io.blipdb.testkit.fault.host.TestHosts;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintStream;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** An on-sale through a pause of the sequencer and a long pause of another member, with live latency. */
final class DemoScenario {
    private static final int SETTLING_SECONDS = 3;
    private static final int BASELINE_SECONDS = 5;
    private static final Duration MAXIMUM_DURATION =
            RateSearch.TIMEOUT.multipliedBy(2).plusMinutes(1);
    private static final Duration OBSERVATION = FaultRun.STANDARD_OBSERVATION;
    private static final List<Blip> BLIPS = List.of(
            new Blip(FaultType.PAUSE, Blip.TargetRole.SEQUENCER, 2000),
            new Blip(FaultType.PAUSE, Blip.TargetRole.MEMBER, 8000));

    private final LocalCluster cluster;
    private final ClusterUnderTest endpoints;
    private final PrintStream output;

    DemoScenario(LocalCluster cluster, LocalRouters routers, PrintStream output) throws IOException {
        this.cluster = cluster;
        endpoints = BlipDbLauncher.describeCluster(cluster).withRouters(routers);
        this.output = output;
    }

    /** Returns whether every request succeeded and every node passed verification. */
    boolean runOnSale(LoadOptions load) throws IOException, SQLException, InterruptedException {
        try (OnSale onSale = OnSale.loadData(endpoints.clientTarget(), load, MAXIMUM_DURATION, 5_000_000, output)) {
            LoadGenerator generator = onSale.openConnections();
            warmUp(generator, load.writeRate());
            output.println(
                    endpoints.isRouted()
                            ? "On sale. All clients connect to a router, which moves their sessions off a paused node."
                            : "On sale. Each line covers the clients of all nodes; those of a paused node wait for it.");
            LiveReporter.reportSeconds(generator, SETTLING_SECONDS, "", output);
            List<InjectedBlip> injected = new ArrayList<>();
            for (Blip blip : BLIPS) {
                injected.add(pauseNode(generator, blip));
            }
            // Measured last, because the compilers' remaining work would flatter the blips.
            LatencySummary baseline = LatencySummary.of(
                    LiveReporter.reportSeconds(generator, BASELINE_SECONDS, "", output)
                            .writes(),
                    BASELINE_SECONDS);
            OnSaleResult result = onSale.verifyNodes(generator.stop(), endpoints.target());
            output.printf(
                    Locale.ROOT,
                    "%nWithout a blip (the last %d s): write p50 %.0f ms, p99 %.0f ms.%n",
                    BASELINE_SECONDS,
                    baseline.p50Millis(),
                    baseline.p99Millis());
            for (InjectedBlip blip : injected) {
                BlipMeasurement cost = BlipMeasurement.compute(
                        blip, OBSERVATION.toMillis(), result.load().streamWrites());
                output.printf(
                        Locale.ROOT,
                        "Blip (%s): write p99 %.0f ms over all clients, %.0f ms in the first second, slowest write %.0f ms, %d view changes.%n",
                        blip.blip().formatLabel(),
                        cost.allClientsP99Millis(),
                        cost.firstSecondP99Millis(),
                        cost.slowestMillis(),
                        blip.viewChangeCount());
            }
            result.printSummary(output);
            return result.isClean();
        }
    }

    /** Starts the arrivals, and leaves them at a rate of at most {@code rateLimit} that this machine sustains. */
    private void warmUp(LoadGenerator generator, int rateLimit) throws SQLException, InterruptedException {
        output.printf(
                "Warming up for at most %d s, to find a rate that this machine sustains.%n",
                RateSearch.TIMEOUT.toSeconds());
        // The first direct logins are expensive, and would otherwise fall into the first blip.
        ClusterStatus.query(endpoints.target());
        RateSearch search = new RateSearch(rateLimit);
        generator.setWriteRate(search.getProbeRate());
        generator.startArrivals(Duration.ZERO);
        while (!search.isFinished()) {
            search.recordSecond(
                    LiveReporter.reportSeconds(generator, 1, "warm-up", output).reads());
            generator.setWriteRate(search.getProbeRate());
        }
        generator.setWriteRate((double) search.getSustainableRate());
    }

    private InjectedBlip pauseNode(LoadGenerator generator, Blip blip)
            throws IOException, SQLException, InterruptedException {
        BlipInjector.FaultSource signals = (_, targetIndex) -> {
            LocalNode node = cluster.getNodes().get(targetIndex);
            output.println(">>> Blip on " + node.getName() + ": " + blip.formatLabel());
            Closeable pause = TestHosts.pauseProcess(node.getPid());
            return () -> {
                pause.close();
                output.println(">>> " + node.getName() + " runs again");
            };
        };
        try (ExecutorService reporter = Executors.newSingleThreadExecutor()) {
            reporter.submit(() -> LiveReporter.reportSeconds(
                    generator, OBSERVATION.plusMillis(blip.durationMillis()).toSeconds(), "", output));
            return new BlipInjector(endpoints, signals, generator, new SplittableRandom())
                    .injectBlip(blip, OBSERVATION.toMillis());
        }
    }
}
