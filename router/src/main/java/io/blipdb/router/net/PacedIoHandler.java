package io.blipdb.router.net;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/** Lets an event loop without pending tasks start at most one poll in each interval. */
final class PacedIoHandler implements IoHandler {
    private final IoHandler delegate;
    private final LongSupplier intervalNanos;
    private long pollStartNanos = System.nanoTime();

    PacedIoHandler(IoHandler delegate, LongSupplier intervalNanos) {
        this.delegate = delegate;
        this.intervalNanos = intervalNanos;
    }

    @Override
    public int run(IoHandlerContext context) {
        long currentIntervalNanos = intervalNanos.getAsLong();
        if (currentIntervalNanos > 0 && context.canBlock()) {
            LockSupport.parkNanos(pollStartNanos + currentIntervalNanos - System.nanoTime());
            pollStartNanos = System.nanoTime();
        }
        return delegate.run(context);
    }

    @Override
    public void initialize() {
        delegate.initialize();
    }

    @Override
    public void prepareToDestroy() {
        delegate.prepareToDestroy();
    }

    @Override
    public void destroy() {
        delegate.destroy();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return delegate.register(handle);
    }

    @Override
    public void wakeup() {
        delegate.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return delegate.isCompatible(handleType);
    }
}
