package io.blipdb.testkit.onsale;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.bench.client.Target;
import io.blipdb.bench.load.LoadGenerator;
import io.blipdb.bench.load.LoadOptions;
import io.blipdb.bench.onsale.OnSale;
import io.blipdb.bench.onsale.OnSaleResult;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.fault.BlipDbLauncher;
import io.blipdb.testkit.fault.ClusterStatus;
import io.blipdb.testkit.fault.ClusterUnderTest;
import io.blipdb.testkit.fault.LocalRouters;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

public class NodeCrashTest {
    @Test
    void killingTheSequencerAndThenAMemberDuringTheOnSaleLosesNothingAndBothRejoin(@TempDir Path directory)
            throws Exception {
        try (LocalCluster cluster = LocalCluster.create(directory, 5)) {
            cluster.start();
            Target target = BlipDbLauncher.describeCluster(cluster).target();
            LoadOptions load =
                    LoadOptions.forRate(Math.min(600, 40 * Runtime.getRuntime().availableProcessors()), 1);
            PrintStream output = System.out;
            try (OnSale onSale = OnSale.loadData(target, load, Duration.ofMinutes(2), 0, output)) {
                LoadGenerator generator = onSale.startLoad(Duration.ZERO);
                for (int offset = 0; offset < 2; offset++) {
                    waitForCommits(generator);
                    LocalNode targetNode =
                            cluster.getNodes().get((ClusterStatus.query(target).sequencerIndex() + offset) % 5);
                    targetNode.kill();
                    waitForCommits(generator);
                    cluster.start();
                }
                waitForCommits(generator);

                OnSaleResult result = onSale.verifyNodes(generator.stop());

                assertThat(result.getViolationCount())
                        .as("%s", result.findingExamples())
                        .isZero();
                assertThat(result.load().unfinishedCount()).isZero();
                assertThat(ClusterStatus.query(target).snapshotTransferCount()).isZero();
            }
        }
    }

    @Test
    void clientsOfARouterSeeNoFailureFromAKillOrARollingRestart(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.create(directory, 3);
                LocalRouters routers = new LocalRouters(cluster, 1)) {
            cluster.start();
            routers.start();
            ClusterUnderTest endpoints = BlipDbLauncher.describeCluster(cluster).withRouters(routers);
            LoadOptions load =
                    LoadOptions.forRate(Math.min(600, 40 * Runtime.getRuntime().availableProcessors()), 1);
            PrintStream output = System.out;
            try (OnSale onSale = OnSale.loadData(endpoints.clientTarget(), load, Duration.ofMinutes(2), 0, output)) {
                LoadGenerator generator = onSale.startLoad(Duration.ZERO);
                waitForCommits(generator);
                cluster.getNodes()
                        .get(ClusterStatus.query(endpoints.target()).sequencerIndex())
                        .kill();
                waitForCommits(generator);
                cluster.start();
                for (LocalNode node : cluster.getNodes()) {
                    node.stop();
                    cluster.start();
                }
                waitForCommits(generator);

                OnSaleResult result = onSale.verifyNodes(generator.stop(), endpoints.target());

                assertThat(result.getViolationCount())
                        .as("%s", result.findingExamples())
                        .isZero();
                assertThat(result.getFailedRequestCount()).isZero();
                assertThat(routers.sumCounters()).containsEntry("lost_sessions", 0L);
                assertThat(routers.sumCounters().get("failover_moves")).isPositive();
            }
        }
    }

    public static void waitForCommits(LoadGenerator generator) throws InterruptedException {
        generator.takeInterval();
        long deadlineMillis = generator.getElapsedMillis() + 60_000;
        for (long commitCount = 0;
                commitCount < 500;
                commitCount += generator.takeInterval().writes().getTotalCount()) {
            assertThat(generator.getElapsedMillis()).as("commits continue").isLessThan(deadlineMillis);
            Thread.sleep(100);
        }
    }
}
