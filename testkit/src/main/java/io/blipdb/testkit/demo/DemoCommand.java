package io.blipdb.testkit.demo;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import io.blipdb.bench.load.LoadOptions;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.testkit.fault.LocalRouters;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code demo} command. Its faults are signals, so it needs no privilege. */
@Command(
        name = "demo",
        description = "Starts five nodes and a router, runs an on-sale through blips, verifies every seat, and stops.")
public final class DemoCommand implements Callable<Integer> {
    private static final int CLUSTER_SIZE = 5;

    @Option(
            names = "--rate",
            description =
                    "The most write transactions per second; the warm-up lowers it to what the machine sustains (default: 50 per core, at most 2,000).")
    private int writeRate = Math.min(2000, 50 * Runtime.getRuntime().availableProcessors());

    @Option(names = "--direct", description = "Connect the clients to the nodes instead of a router.")
    private boolean isDirect;

    private final Closer teardown = Closer.create();

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException {
        LoadOptions load =
                LoadOptions.forRate(writeRate, ThreadLocalRandom.current().nextLong());
        Runtime.getRuntime().addShutdownHook(new Thread(this::removeCluster));
        try {
            Path directory = Files.createTempDirectory("blipdb-demo");
            teardown.register(() -> MoreFiles.deleteRecursively(directory));
            LocalCluster cluster = teardown.register(LocalCluster.create(directory, CLUSTER_SIZE));
            System.out.println("Starting " + CLUSTER_SIZE + " nodes in 3 zones under " + directory);
            cluster.start();
            LocalRouters routers = teardown.register(new LocalRouters(cluster, isDirect ? 0 : 1));
            routers.start();
            return new DemoScenario(cluster, routers, System.out).runOnSale(load) ? 0 : 1;
        } finally {
            removeCluster();
        }
    }

    private synchronized void removeCluster() {
        try {
            teardown.close();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
