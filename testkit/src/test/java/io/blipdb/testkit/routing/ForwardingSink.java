package io.blipdb.testkit.routing;

import io.blipdb.router.protocol.FrameSink;

/** The base of a sink that changes or drops frames on their way to {@code delegate}. */
abstract class ForwardingSink implements FrameSink {
    final FrameSink delegate;

    ForwardingSink(FrameSink delegate) {
        this.delegate = delegate;
    }

    @Override
    public boolean isWritable() {
        return delegate.isWritable();
    }

    @Override
    public void close() {
        delegate.close();
    }
}
