package io.blipdb.router.core;

import io.netty.buffer.ByteBuf;
import java.net.InetSocketAddress;

/** The connection of one client, as its {@link RoutedSession} uses it. No method calls back into the session. */
public interface ClientLink {
    /** Returns the address that nodes check accounts against, where loopback stands for the router's own address. */
    InetSocketAddress getAddress();

    /** Sends a copy of the readable part of {@code bytes}. */
    void writeOutput(ByteBuf bytes);

    /** Returns the output that the client has not taken. {@link RoutedSession#onOutputDrained} reports its end. */
    long getPendingBytes();

    void setReading(boolean isReading);

    /** Encrypts the connection from here on. {@code pendingInput}, which it releases, starts the TLS handshake. */
    void startTls(ByteBuf pendingInput);

    /** Closes the connection, giving the client a moment to read the pending output. */
    void close();
}
