package io.blipdb.replication.testing;

import com.google.common.base.Ticker;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** A clock and a set of serial task queues on the test's thread. A seed decides how the queues interleave. */
public final class Scheduler extends Ticker {
    private final List<Queue<Runnable>> queues = new ArrayList<>();
    private final List<BooleanSupplier> queueConditions = new ArrayList<>();
    private final Random random;
    private long nowNanos;

    public Scheduler(long seed) {
        random = new Random(seed);
    }

    public Random getRandom() {
        return random;
    }

    @Override
    public long read() {
        return nowNanos;
    }

    public void advanceClock(Duration duration) {
        nowNanos += duration.toNanos();
    }

    /** Returns a serial executor whose tasks run only while {@code runnable} is true. */
    public Executor createExecutor(BooleanSupplier runnable) {
        Queue<Runnable> queue = new ArrayDeque<>();
        queues.add(queue);
        queueConditions.add(runnable);
        return queue::add;
    }

    /** Runs one task, and returns false if there is none. */
    @CanIgnoreReturnValue
    public boolean runNextTask() {
        int startIndex = random.nextInt(queues.size());
        for (int offset = 0; offset < queues.size(); offset++) {
            int index = (startIndex + offset) % queues.size();
            if (!queues.get(index).isEmpty() && queueConditions.get(index).getAsBoolean()) {
                queues.get(index).remove().run();
                return true;
            }
        }
        return false;
    }

    public void runUntilIdle() {
        boolean ranTask = true;
        while (ranTask) {
            ranTask = runNextTask();
        }
    }
}
