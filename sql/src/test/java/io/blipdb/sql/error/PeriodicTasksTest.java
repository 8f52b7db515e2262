package io.blipdb.sql.error;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PeriodicTasksTest {
    @Test
    void taskRunsAgainAfterAnExceptionOrError() throws InterruptedException {
        var remainingRuns = new CountDownLatch(3);
        try (ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor()) {
            Runnable task = () -> {
                remainingRuns.countDown();
                if (remainingRuns.getCount() == 2) {
                    throw new IllegalStateException();
                }
                throw new StackOverflowError();
            };

            PeriodicTasks.scheduleTask(executor, task, 0, 1, TimeUnit.MILLISECONDS);

            assertThat(remainingRuns.await(1, TimeUnit.MINUTES)).isTrue();
        }
    }
}
