package io.blipdb.testkit.fault;

import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.bench.client.ParallelTasks;
import io.blipdb.bench.client.Target;
import io.blipdb.bench.load.LoadGenerator;
import java.io.Closeable;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** Injects one blip at a time into a cluster under load, and times its recovery. */
public final class BlipInjector {
    private static final long RECOVERY_TIMEOUT_MILLIS = 180_000;
    private static final long PROBE_INTERVAL_MILLIS = 50;

    /** Starts faults; closing the result heals one. */
    @FunctionalInterface
    public interface FaultSource {
        Closeable startFault(FaultType fault, int targetIndex) throws IOException;
    }

    private final Target target;
    private final boolean isRouted;
    private final FaultSource faults;
    private final LoadGenerator load;
    private final RandomGenerator random;

    public BlipInjector(ClusterUnderTest cluster, FaultSource faults, LoadGenerator load, RandomGenerator random) {
        target = cluster.target();
        isRouted = cluster.isRouted();
        this.faults = faults;
        this.load = load;
        this.random = random;
    }

    /** Returns once all nodes serve reads again and {@code observationMillis} have passed since the blip ended. */
    public InjectedBlip injectBlip(Blip blip, long observationMillis)
            throws IOException, SQLException, InterruptedException {
        int nodeCount = target.endpoints().size();
        ClusterStatus before = ClusterStatus.query(target);
        int targetIndex = blip.chooseTargetIndex(before.sequencerIndex(), nodeCount, random);
        long startMillis = load.getElapsedMillis();
        long endMillis = holdFault(blip, targetIndex);
        ParallelTasks.runAll(
                nodeCount, nodeIndex -> waitForCurrentRead(nodeIndex, endMillis + RECOVERY_TIMEOUT_MILLIS));
        long recoveryMillis = load.getElapsedMillis() - endMillis;
        Thread.sleep(Math.max(0, observationMillis - recoveryMillis));
        ClusterStatus after = ClusterStatus.query(target);
        return new InjectedBlip(
                blip,
                targetIndex,
                nodeCount,
                isRouted,
                startMillis,
                endMillis,
                recoveryMillis,
                after.viewId() - before.viewId(),
                after.epoch() - before.epoch(),
                after.snapshotTransferCount() - before.snapshotTransferCount());
    }

    /** Returns the time at which the last healing began. */
    private long holdFault(Blip blip, int targetIndex) throws IOException, InterruptedException {
        long healedMillis = 0;
        long previousEndMillis = 0;
        for (Blip.Interval interval : blip.drawIntervals(random)) {
            Thread.sleep(interval.startMillis() - previousEndMillis);
            try (Closeable _ = faults.startFault(blip.fault(), targetIndex)) {
                Thread.sleep(interval.endMillis() - interval.startMillis());
                healedMillis = load.getElapsedMillis();
            }
            previousEndMillis = interval.endMillis();
        }
        return healedMillis;
    }

    /** Reads a range that the load writes all the time, so the answer shows that the node has caught up. */
    private void waitForCurrentRead(int nodeIndex, long deadlineMillis) throws SQLException {
        while (true) {
            try (Connection connection = target.openConnection(nodeIndex);
                    Statement statement = connection.createStatement()) {
                connection.setNetworkTimeout(Runnable::run, (int) RECOVERY_TIMEOUT_MILLIS);
                statement.execute("SELECT MAX(id) FROM bookings");
                return;
            } catch (SQLException refusal) {
                // A node that was evicted refuses reads until it has rejoined.
                if (load.getElapsedMillis() > deadlineMillis) {
                    throw refusal;
                }
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(PROBE_INTERVAL_MILLIS));
            }
        }
    }
}
