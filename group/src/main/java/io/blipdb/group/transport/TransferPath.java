package io.blipdb.group.transport;

import java.util.function.BiConsumer;

/** A way for the chunks of a full copy that shares no thread or connection with the protocol. It is thread-safe. */
public interface TransferPath {
    /** Never connected, so that all chunks take the {@link Transport}. */
    TransferPath NONE = new TransferPath() {
        @Override
        public void setReceiver(BiConsumer<Integer, byte[]> receiver) {}

        @Override
        public boolean trySend(int memberId, byte[] payload) {
            return false;
        }
    };

    /** Sets the receiver of each sender id and payload. It must not block. */
    void setReceiver(BiConsumer<Integer, byte[]> receiver);

    /** Sends {@code payload}, which may be lost. Returns false if there is no direct connection to the member yet. */
    boolean trySend(int memberId, byte[] payload);
}
