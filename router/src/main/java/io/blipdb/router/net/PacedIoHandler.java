package io.blipdb.router.net;

import io.blipdb.router.protocol.Knobs;
import io.netty.channel.*;
import java.util.concurrent.locks.LockSupport;

final class PacedIoHandler implements IoHandler {
    private final IoHandler delegate;
    private final int knob;
    private long pollNanos;

    PacedIoHandler(IoHandler delegate, int knob) { this.delegate = delegate; this.knob = knob; }

    @Override public int run(IoHandlerContext context) {
        long intervalNanos = Knobs.getValue(knob) * 1000;
        if (intervalNanos > 0 && context.canBlock()) {
            LockSupport.parkNanos(pollNanos + intervalNanos - System.nanoTime());
            pollNanos = System.nanoTime();
        }
        return delegate.run(context);
    }
    @Override public void initialize() { delegate.initialize(); }
    @Override public void prepareToDestroy() { delegate.prepareToDestroy(); }
    @Override public void destroy() { delegate.destroy(); }
    @Override public IoRegistration register(IoHandle handle) throws Exception { return delegate.register(handle); }
    @Override public void wakeup() { delegate.wakeup(); }
    @Override public boolean isCompatible(Class<? extends IoHandle> type) { return delegate.isCompatible(type); }
}
