package io.blipdb.sql.error;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Schedules tasks that outlast their failures. An executor would cancel all further runs, without a message. */
public final class PeriodicTasks {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeriodicTasks.class);

    private PeriodicTasks() {}

    /** Like {@link ScheduledExecutorService#scheduleWithFixedDelay}. It logs the first of consecutive failures. */
    @CanIgnoreReturnValue
    public static ScheduledFuture<?> scheduleTask(
            ScheduledExecutorService executor, Runnable task, long initialDelay, long delay, TimeUnit unit) {
        var isFailing = new AtomicBoolean();
        return executor.scheduleWithFixedDelay(
                () -> {
                    try {
                        task.run();
                        isFailing.set(false);
                    } catch (RuntimeException | Error failure) {
                        if (!isFailing.getAndSet(true)) {
                            LOGGER.error(
                                    "A periodic task has failed, and will run again", new RedactedFailure(failure));
                        }
                    }
                },
                initialDelay,
                delay,
                unit);
    }
}
