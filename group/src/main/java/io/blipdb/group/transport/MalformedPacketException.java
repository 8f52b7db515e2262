package io.blipdb.group.transport;

/** A neighbor sent bytes that violate the peer protocol. */
public final class MalformedPacketException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedPacketException(String message) {
        super(message);
    }
}
