package io.blipdb.router.core;

import io.blipdb.router.protocol.FrameListener;
import io.blipdb.router.protocol.FrameSink;
import io.blipdb.router.protocol.NodeAddress;

/** Connects to nodes. */
public interface Dialer {
    /**
     * Starts a connection without calling {@code listener} before it returns. The result is used only to close it until
     * the first frame arrives. Every attempt ends with {@link FrameListener#onClosed}.
     */
    FrameSink dialNode(NodeAddress node, FrameListener listener);
}
