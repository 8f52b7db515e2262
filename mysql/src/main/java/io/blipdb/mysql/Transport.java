package io.blipdb.mysql;

import io.blipdb.mysql.packet.PacketWriter;
import io.blipdb.replication.CommitTag;
import io.blipdb.sql.session.Client;
import io.blipdb.sql.session.PendingCommit;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What carries the bytes of one {@link Connection}: its own socket, or a stream of a router's channel. Methods that take
 * packets remove them from the writer. Except where noted, only the event loop calls it.
 */
interface Transport {
    EventLoop getEventLoop();

    /** Returns the address of the client. */
    InetSocketAddress getAddress();

    /** See {@link Client#listFrequentObjects}. */
    default List<Object> listFrequentObjects() {
        return List.of(this);
    }

    /** Returns whether the client has read enough of the earlier output for another request to start. */
    boolean isWritable();

    /** Returns whether the connection waits for the client to read, so that net_write_timeout applies. */
    default boolean isOutputStalled() {
        return !isWritable();
    }

    /** Stops or resumes the delivery of input. */
    void setReading(boolean isReading);

    /** Announces that the exchange continues with one payload of the client, or with a whole file. */
    default void requestInput(boolean isFile) {}

    /** Sends part of an exchange, such as a challenge. */
    void sendPackets(PacketWriter packets);

    /** Sends part of a large response from any thread. The future completes once more may follow, or on a close. */
    CompletableFuture<?> flushPackets(PacketWriter packets);

    /** Sends the rest of the response, which may be empty, and ends the request. {@code isRefused} marks error 1047. */
    void finishRequest(PacketWriter packets, boolean isRefused);

    /** See {@link Client#pinSession}. */
    default CompletableFuture<?> pinSession() {
        return CompletableFuture.completedFuture(true);
    }

    /** See {@link Client#prepareCommit}. */
    default @Nullable CompletableFuture<@Nullable CommitTag> prepareCommit(PendingCommit commit) {
        return null;
    }

    /** Encrypts the connection from here on. {@code pendingInput}, which it releases, starts the TLS handshake. */
    void startTls(ByteBuf pendingInput);

    /** Returns whether {@link #startChannel} can succeed. */
    default boolean canStartChannel() {
        return false;
    }

    /** Turns the connection into the channel of a router, whose TLS handshake {@code pendingInput} starts. */
    default void startChannel(ByteBuf pendingInput, RouterAccess access) {
        pendingInput.release();
        close();
    }

    /** Sends {@code packets}, and closes the connection in a way that lets the client read them. */
    void closeAfter(PacketWriter packets);

    /** Returns false while {@link #closeForShutdown} could cross a request that no other node can be sent again. */
    default boolean canCloseForShutdown() {
        return true;
    }

    /** Ends the idle connection once its output is sent, because the node shuts down. */
    void closeForShutdown();

    /** Closes the connection from any thread, because this node cannot serve it. Another node may continue it. */
    default void abandon() {
        close();
    }

    /** Like {@link #abandon}, but a client that no other node serves is sent {@code packets} first. */
    default void abandonWithError(PacketWriter packets) {
        sendPackets(packets);
        close();
    }

    /** Closes the connection at once, from any thread. */
    void close();
}
