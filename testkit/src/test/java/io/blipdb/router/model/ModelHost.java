package io.blipdb.router.model;

import static io.blipdb.router.model.VirtualClock.drawExponentialNanos;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** The eight cores of one node. Its threads share them, and the hypervisor withholds a varying part. */
final class ModelHost {
    private static final double CORE_COUNT = 8;
    private static final double USABLE_CORE_COUNT = 6.5;

    /** For the network, the group thread, the log and the store's background work. */
    private static final double BACKGROUND_CORE_COUNT = 2.2;

    private static final double MIN_FREE_CORE_COUNT = 0.3;
    private static final double MEAN_STEAL_INTERVAL_NANOS = 1e9;
    private static final double MEAN_STEAL_NANOS = 6e6;
    private static final double MEAN_STALL_INTERVAL_NANOS = 2e9;
    private static final double MEAN_STALL_NANOS = 15e6;
    private static final double MEAN_WAKE_UP_NANOS = 0.6e6;
    private static final long TIME_SLICE_NANOS = 1_000_000;

    private final VirtualClock clock;
    private double meanStolenCoreCount = 0.4;
    private double stealFactor = 1;
    private int runnableCount;
    private long pauseEndNanos;

    ModelHost(VirtualClock clock) {
        this.clock = clock;
        // Its own sequence gives each variant of the router the same hosts.
        SplittableRandom random = clock.getRandom().split();
        clock.repeatAction(
                () -> drawExponentialNanos(random, MEAN_STALL_INTERVAL_NANOS),
                () -> pauseFor(drawExponentialNanos(random, MEAN_STALL_NANOS)));
        clock.repeatAction(
                () -> drawExponentialNanos(random, MEAN_STEAL_INTERVAL_NANOS),
                () -> stealFactor = random.nextDouble(0.6, 1.4));
    }

    void setMeanStolenCoreCount(double count) {
        meanStolenCoreCount = count;
    }

    /** Draws how long a thread waits for a core. */
    long drawWakeUpNanos() {
        SplittableRandom random = clock.getRandom();
        return drawExponentialNanos(
                        random, MEAN_WAKE_UP_NANOS * (1 + Math.pow(runnableCount / computeFreeCoreCount(), 2)))
                + (random.nextDouble() < computeCoreSpeed() ? 0 : drawExponentialNanos(random, MEAN_STEAL_NANOS));
    }

    private double computeCoreSpeed() {
        return 1 - meanStolenCoreCount * stealFactor / CORE_COUNT;
    }

    private double computeFreeCoreCount() {
        return Math.max(MIN_FREE_CORE_COUNT, USABLE_CORE_COUNT * computeCoreSpeed() - BACKGROUND_CORE_COUNT);
    }

    void pauseFor(long durationNanos) {
        pauseEndNanos = Math.max(pauseEndNanos, clock.read() + durationNanos);
    }

    boolean isPaused() {
        return clock.read() < pauseEndNanos;
    }

    /** Runs its tasks in batches, whose results appear together, as those of an event loop do. */
    final class BatchThread {
        private List<Runnable> tasks = new ArrayList<>();
        private long queuedWorkNanos;
        private boolean isRunning;

        void addTask(long workNanos, Runnable resultHandler) {
            tasks.add(resultHandler);
            queuedWorkNanos += workNanos;
            if (!isRunning) {
                isRunning = true;
                clock.scheduleAction(drawWakeUpNanos(), () -> {
                    runnableCount++;
                    startBatch();
                });
            }
        }

        private void startBatch() {
            List<Runnable> batch = tasks;
            long workNanos = queuedWorkNanos;
            tasks = new ArrayList<>();
            queuedWorkNanos = 0;
            runTimeSlice(workNanos, batch);
        }

        private void runTimeSlice(long workNanos, List<Runnable> batch) {
            if (isPaused()) {
                clock.scheduleAction(pauseEndNanos - clock.read(), () -> runTimeSlice(workNanos, batch));
            } else if (workNanos > 0) {
                long sliceNanos = Math.min(workNanos, TIME_SLICE_NANOS);
                double speed = Math.min(computeCoreSpeed(), computeFreeCoreCount() / runnableCount);
                clock.scheduleAction((long) (sliceNanos / speed), () -> runTimeSlice(workNanos - sliceNanos, batch));
            } else {
                batch.forEach(Runnable::run);
                isRunning = !tasks.isEmpty();
                if (isRunning) {
                    startBatch();
                } else {
                    runnableCount--;
                }
            }
        }
    }
}
