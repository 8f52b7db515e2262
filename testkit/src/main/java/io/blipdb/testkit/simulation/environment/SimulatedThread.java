package io.blipdb.testkit.simulation.environment;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** A serial executor that wakes up after a delay and then runs everything queued so far. */
public final class SimulatedThread implements Executor {
    private final Scheduler scheduler;
    private final Gate process;
    private final Gate device;
    private final LongSupplier delayNanos;
    private final Runnable afterTasks;
    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private boolean scheduled;

    /** The thread runs only while the gates of its {@code process} and of the {@code device} it blocks on are open. */
    public SimulatedThread(
            Scheduler scheduler, Gate process, Gate device, LongSupplier delayNanos, Runnable afterTasks) {
        this.scheduler = scheduler;
        this.process = process;
        this.device = device;
        this.delayNanos = delayNanos;
        this.afterTasks = afterTasks;
    }

    @Override
    public void execute(Runnable task) {
        scheduler.runOnOwnerThread(() -> enqueueTask(task));
    }

    private void enqueueTask(Runnable task) {
        tasks.add(task);
        if (!scheduled) {
            scheduled = true;
            scheduler.scheduleAfter(
                    delayNanos.getAsLong(), () -> device.runWhenOpen(() -> process.runWhenOpen(this::runTasks)));
        }
    }

    private void runTasks() {
        scheduled = false;
        for (int remainingCount = tasks.size(); remainingCount > 0; remainingCount--) {
            process.runWhenOpen(tasks.removeFirst());
        }
        process.runWhenOpen(afterTasks);
    }
}
