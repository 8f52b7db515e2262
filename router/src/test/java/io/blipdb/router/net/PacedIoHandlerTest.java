package io.blipdb.router.net;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PacedIoHandlerTest {
    private long intervalNanos;
    private final ManualIoEventLoop eventLoop = new ManualIoEventLoop(
            null, executor -> new PacedIoHandler(NioIoHandler.newFactory().newHandler(executor), () -> intervalNanos));

    @AfterEach
    void stopEventLoop() {
        intervalNanos = 0;
        eventLoop.shutdownGracefully(0, 0, MILLISECONDS);
        while (!eventLoop.isTerminated()) {
            eventLoop.runNow();
        }
    }

    @Test
    void idleLoopWaitsForTheIntervalBetweenPolls() {
        eventLoop.setOwningThread(Thread.currentThread());
        intervalNanos = MILLISECONDS.toNanos(20);
        long startNanos = System.nanoTime();

        for (int pollCount = 0; pollCount < 10; pollCount++) {
            eventLoop.run(1);
        }

        // A thread may wake early once, for a permit that it had before.
        assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(7 * intervalNanos);
    }

    @Test
    @Timeout(60)
    void pendingTaskDoesNotWaitForTheInterval() {
        eventLoop.setOwningThread(Thread.currentThread());
        intervalNanos = HOURS.toNanos(1);

        var task = eventLoop.submit(() -> {});
        eventLoop.run(1);

        assertThat(task.isSuccess()).isTrue();
    }
}
