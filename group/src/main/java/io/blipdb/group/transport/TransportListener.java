package io.blipdb.group.transport;

import java.nio.ByteBuffer;

/** Receives the events of a {@link Transport} on the thread that hosts the protocol core. */
public interface TransportListener {
    /** Handles the remaining bytes of {@code frame}, which may be a direct buffer and is valid only during the call. */
    void onFrame(int senderId, ByteBuffer frame);

    /**
     * Reports a new connection or route to or from the member: earlier frames may be lost, so repeating a request now
     * saves a timeout. It is only a hint, since a loss at a relay is not reported.
     */
    void onPathChanged(int memberId);
}
