package io.blipdb.testkit.simulation.environment;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Ticker;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A simulated thread as a Netty event loop without sockets, whose timers run on virtual time. */
public final class SimulatedEventLoop extends AbstractScheduledEventExecutor implements EventLoop {
    private final Scheduler scheduler;
    private final Executor thread;
    private final Ticker ticker;
    private volatile @Nullable Thread runningThread;
    private long wakeUpNanos = Long.MAX_VALUE;

    public SimulatedEventLoop(Scheduler scheduler, Executor thread) {
        this.scheduler = scheduler;
        this.thread = thread;
        ticker = new VirtualTicker(scheduler);
    }

    @Override
    public void execute(Runnable task) {
        thread.execute(() -> {
            runningThread = Thread.currentThread();
            task.run();
            for (Runnable timer = pollScheduledTask(); timer != null; timer = pollScheduledTask()) {
                timer.run();
            }
            runningThread = null;
            scheduleWakeUp();
        });
    }

    @Override
    public boolean inEventLoop(Thread candidate) {
        return candidate.equals(runningThread);
    }

    @Override
    public Ticker ticker() {
        return ticker;
    }

    @Override
    public EventLoop next() {
        return this;
    }

    @Override
    public EventLoopGroup parent() {
        return this;
    }

    @Override
    public ChannelFuture register(Channel channel) {
        throw new UnsupportedOperationException("The event loop has no sockets");
    }

    @Override
    public ChannelFuture register(ChannelPromise promise) {
        return register(promise.channel());
    }

    @Deprecated
    @Override
    public ChannelFuture register(Channel channel, ChannelPromise promise) {
        throw new UnsupportedOperationException("The event loop has no sockets");
    }

    @Override
    public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
        return terminationFuture();
    }

    @Override
    public Future<?> terminationFuture() {
        throw new UnsupportedOperationException("The event loop ends with its simulated process");
    }

    @Deprecated
    @Override
    public void shutdown() {
        throw new UnsupportedOperationException("The event loop ends with its simulated process");
    }

    @Override
    public boolean isShuttingDown() {
        return false;
    }

    @Override
    public boolean isShutdown() {
        return false;
    }

    @Override
    public boolean isTerminated() {
        return false;
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) {
        return false;
    }

    private void scheduleWakeUp() {
        long deadlineNanos = nextScheduledTaskDeadlineNanos();
        if (deadlineNanos >= 0 && (deadlineNanos < wakeUpNanos || wakeUpNanos <= scheduler.getNowNanos())) {
            wakeUpNanos = deadlineNanos;
            scheduler.scheduleAfter(Math.max(0, deadlineNanos - scheduler.getNowNanos()), () -> execute(() -> {}));
        }
    }

    private record VirtualTicker(Scheduler scheduler) implements Ticker {
        @Override
        public long initialNanoTime() {
            return 0;
        }

        @Override
        public long nanoTime() {
            return scheduler.getNowNanos();
        }

        @Override
        public void sleep(long delay, TimeUnit unit) {
            throw new UnsupportedOperationException("An event loop must not sleep");
        }
    }
}
