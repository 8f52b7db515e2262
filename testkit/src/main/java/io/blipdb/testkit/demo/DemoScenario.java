package io.blipdb.testkit.demo;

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
    private static final int WARMUP_SECONDS = 8;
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
        try (OnSale onSale =
                OnSale.loadData(endpoints.clientTarget(), load, Duration.ofMinutes(1), 5_000_000, output)) {
            LoadGenerator generator = onSale.startLoad(Duration.ofSeconds(WARMUP_SECONDS));
            output.println(
                    endpoints.isRouted()
                            ? "On sale. All clients connect to a router, which moves their sessions off a paused node."
                            : "On sale. Each line covers the clients of all nodes; those of a paused node wait for it.");
            LiveReporter.reportSeconds(generator, WARMUP_SECONDS, "warm-up", output);
            List<InjectedBlip> injected = new ArrayList<>();
            for (Blip blip : BLIPS) {
                injected.add(pauseNode(generator, blip));
            }
            OnSaleResult result = onSale.verifyNodes(generator.stop(), endpoints.target());
            output.println();
            for (InjectedBlip blip : injected) {
                BlipMeasurement cost = BlipMeasurement.compute(
                        blip, OBSERVATION.toMillis(), result.load().streamWrites());
                output.printf(
                        Locale.ROOT,
                        "Blip (%s): p99 %.0f ms over all clients, %.0f ms in the first second, slowest write %.0f ms, commit gap %d ms, %d view changes.%n",
                        blip.blip().formatLabel(),
                        cost.allClientsP99Millis(),
                        cost.firstSecondP99Millis(),
                        cost.slowestMillis(),
                        cost.commitGapMillis(),
                        blip.viewChangeCount());
            }
            result.printSummary(output);
            return result.isClean();
        }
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
